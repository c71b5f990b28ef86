// Feeds the slow path and the client arbitrary messages under correct seals.
//
// Two relays, a pool and a node pass a few blocks around. The input is a list of edits to their
// datagrams: each waits for one of a given type, and then patches it or replaces it with any
// message. Patching keeps the tokens and nonces right, so it reaches what lies behind them.
#include <iostream>

#include "sim/forger.h"
#include "sim/world.h"

namespace {

using namespace tessera;
using namespace tessera::sim;

constexpr size_t kBlockBytes = 5000;  // enough for a sketch and several datagrams
constexpr size_t kMaxEdits = 32;

struct Edit {
  uint8_t victim_type = 0;  // with the bit that tells its direction
  uint8_t skip = 0;         // how many of them pass first
  uint8_t times = 0;
  std::optional<wire::Type> new_type;  // if set, `bytes` is the whole payload
  size_t offset = 0;
  Bytes bytes;
};

std::vector<Edit> read_edits(Reader input) {
  std::vector<Edit> edits;
  while (!input.rest().empty() && edits.size() < kMaxEdits) {
    Edit& edit = edits.emplace_back();
    edit.victim_type = input.get<uint8_t>();
    edit.skip = input.get<uint8_t>() % 16;
    edit.times = input.get<uint8_t>() % 8 + 1;
    if (const auto type = input.get<uint8_t>(); type >= 0x80)
      edit.new_type = wire::Type(type - 0x80);
    edit.offset = input.get<uint16_t>();
    const size_t size = input.get<uint16_t>() % wire::kMaxPayload;
    const ByteView bytes = input.take(std::min(size, input.rest().size()));
    edit.bytes.assign(bytes.begin(), bytes.end());
  }
  return edits;
}

void patch(const Edit& edit, Bytes& payload) {
  const size_t offset = edit.offset % (payload.size() + 1);
  payload.resize(std::min(std::max(payload.size(), offset + edit.bytes.size()), wire::kMaxPayload));
  std::copy_n(edit.bytes.begin(), std::min(edit.bytes.size(), payload.size() - offset),
              payload.data() + offset);
}

void apply(Edit& edit, Forger& forger, Packet& packet) {
  if (edit.times == 0 || packet.bytes[1] != edit.victim_type) return;
  if (edit.skip > 0) return void(--edit.skip);
  --edit.times;
  if (wire::type_of(packet.bytes) == wire::Type::data) return patch(edit, packet.bytes);
  if (edit.new_type) return void(forger.reseal(packet, *edit.new_type, edit.bytes));
  if (const auto sealed = wire::Sealed::split(packet.bytes)) {
    Bytes payload(sealed->payload.begin(), sealed->payload.end());
    patch(edit, payload);
    forger.reseal(packet, sealed->type(), payload);
  }
}

void play(World& world) {
  ClientHost& pool = world.add_client({.pool_key = 0, .knows_prefix = false});
  ClientHost& node = world.add_client({.knows_prefix = false});
  ClientHost& second_pool = world.add_client({.pool_key = 1});
  const Block& parent = world.blocks.best();
  const Block& known = world.blocks.mine({.bytes = kBlockBytes});
  const Block& rival = world.blocks.mine({.parent = parent.hash, .bytes = 1000, .variant = 1});
  const Block& invalid = world.blocks.mine({.flaw = miner::Flaw::overpay});
  std::vector<ledger::TxPtr> transactions = miner::loose_transactions(*known.block);
  transactions.pop_back();
  node.learn(transactions);

  world.start_all();
  world.run_for(2s);
  world.relay(1).back_up_disk();
  pool.send_ahead(transactions, client::Audience::everyone);
  second_pool.send_ahead(transactions, client::Audience::everyone);
  world.run_for(1500ms);
  pool.submit(invalid);
  pool.submit(known);
  node.submit(rival);
  world.run_for(500ms);
  world.relay(1).harm_disk(DiskFault::old);
  world.relay(1).start();
  world.run_for(2s);
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  std::vector<Edit> edits = read_edits(Reader({data, size}));
  World world({.relays = 2, .pool_keys = 2, .block_bytes = kBlockBytes});
  Forger forger(world);
  world.observer.expect_lies_from(~Hosts{});
  world.network.add_tap({~Hosts{}, ~Hosts{}, Harm::impairs, [&](Packet& packet) {
                           for (Edit& edit : edits) apply(edit, forger, packet);
                           return true;
                         }});
  play(world);

  // Lying relays and pools can delay or mislead each other, but cannot break these two.
  const auto& violation = world.observer.violation();
  if (violation && (violation->promise == "P5" || violation->promise == "P6")) {
    std::cerr << *violation << '\n';
    std::abort();
  }
  return 0;
}

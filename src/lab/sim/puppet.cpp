#include "sim/puppet.h"

#include "sim/forger.h"
#include "sim/world.h"
#include "transfer/packer.h"
#include "transfer/prepared_block.h"

namespace tessera::sim {
namespace {

constexpr Duration kPollPeriod = 1s;
constexpr Duration kRepeatPeriod = 200ms;

// A ticket as the relay would have issued it some time ago.
wire::Session mint_ticket(World& world, const wire::SecretKey& relay) {
  const wire::Credential ticket{
      .id = world.random.next() | 1, .admitted = 1, .epoch = relay.public_key().epoch()};
  return {ticket, wire::derive_secret(relay.master_secret(), ticket)};
}

// One chunk that may claim anything.
struct Upload {
  static constexpr wire::Type kType = wire::Type::upload;
  wire::DataHeader header;
  uint32_t offset = 0;
  uint16_t size = 0;
  ByteView bytes;
  TESSERA_FIELDS(header, offset, size, bytes)
};

}  // namespace

Goods Goods::of(Bytes body, Manner manner, Bytes sketch) {
  const wire::BlockInfo info = transfer::describe_bytes(body, sketch.size());
  return {info, std::move(body), std::move(sketch), manner};
}

Bytes mutant_of(const Block& block, miner::Mutation mutation) {
  if (auto mutant = miner::mutate(*block.block, mutation)) return std::move(*mutant);
  Bytes bytes = block.bytes;
  bytes.back() ^= 1;
  return bytes;
}

Puppet::Puppet(World& world, std::optional<size_t> pool_key)
    : world_(world),
      host_(world.network.add_host("liar", {})),
      port_(world.network, host_, {world.new_endpoint()}) {
  port_.listen([this](const wire::Path&, const Packet& packet) { receive(packet); });
  for (const wire::RosterRelay& relay : world.roster->relays) {
    const wire::SecretKey& key = world.relay_keys[relay.id];
    channels_.push_back({.outbox = &port_,
                         .path = {relay.addresses.front()},
                         .session = pool_key ? session_of_member(world.pool_keys[*pool_key], key)
                                             : mint_ticket(world, key)});
    // It sits next to the relays, so it wins every race.
    world.network.link(host_, relay.id).delay = 1ms;
  }
  world.scheduler.every(kPollPeriod, kForever, [this] {
    for (wire::Channel& channel : channels_) channel.send(wire::Poll{world_.random.next()});
  });
}

void Puppet::offer(const Goods& goods, Hosts relays, Duration duration) {
  const ledger::Hash hash = goods.info.header.hash();
  world_.trace.event("a liar offers {} in manner {}", brief(hash), static_cast<int>(goods.manner));
  goods_[hash] = goods;
  world_.scheduler.every(kRepeatPeriod, world_.now() + duration, [this, relays, info = goods.info] {
    for (size_t relay = 0; relay < channels_.size(); ++relay) {
      if (relays[relay]) channels_[relay].send(wire::Offer{info, world_.random.next()});
    }
  });
}

void Puppet::pry(const Block& block, Duration duration) {
  const auto size = std::min(static_cast<uint32_t>(block.bytes.size()), wire::kPieceBytes);
  world_.scheduler.every(kRepeatPeriod, world_.now() + duration, [this, &block, size] {
    for (wire::Channel& channel : channels_) {
      for (const wire::Type type : {wire::Type::request, wire::Type::archive_request}) {
        channel.send(wire::Request{.block = block.hash,
                                   .token = world_.random.next(),
                                   .patience_ms = 1000,
                                   .ranges = {{0, size}}},
                     type);
      }
      channel.send(wire::Describe{{block.hash}});
      channel.send(wire::GetHeaders{{block.height, 0}});
    }
  });
}

std::optional<wire::OfferStatus::State> Puppet::verdict(const ledger::Hash& block) const {
  const auto found = verdicts_.find(block);
  return found == verdicts_.end() ? std::nullopt : std::optional(found->second);
}

void Puppet::receive(const Packet& packet) {
  if (packet.from >= channels_.size()) return;
  wire::Channel& channel = channels_[packet.from];
  if (wire::type_of(packet.bytes) == wire::Type::data) ++data_received_;
  if (const auto reply = sealed_message<wire::PollReply>(packet)) channel.pass = reply->pass;
  if (const auto status = sealed_message<wire::OfferStatus>(packet)) {
    verdicts_[status->block] = status->state;
  }
  if (const auto message = sealed_message<wire::UploadRequest>(packet)) {
    serve(channel, message->request);
  }
}

void Puppet::serve(wire::Channel& channel, const wire::Request& request) {
  ++requests_received_;
  const auto found = goods_.find(request.block);
  if (found == goods_.end() || request.part > wire::Part::sketch) return;
  const Goods& goods = found->second;
  const ByteView part = request.part == wire::Part::body ? goods.body : goods.sketch;
  if (goods.manner == Goods::Manner::vandal) return vandalise(channel, request, part);

  auto limit = static_cast<uint32_t>(goods.manner == Goods::Manner::silent ? 0 : part.size());
  if (goods.manner == Goods::Manner::half) limit /= 2;
  std::vector<wire::Range> ranges;
  for (const wire::Range& asked : request.ranges) {
    if (asked.begin < limit) ranges.push_back({asked.begin, std::min(asked.end, limit)});
  }
  if (!transfer::ranges_fit(ranges, part.size())) return;
  transfer::TrainBuffer buffer;
  transfer::Packer packer({.part = request.part, .token = request.token}, part, ranges);
  while (!packer.done()) packer.send_train(channel, buffer);
}

void Puppet::vandalise(wire::Channel& channel, const wire::Request& request, ByteView part) {
  Random& random = world_.random;
  const auto end = static_cast<uint32_t>(part.size());
  for (int count = 0; count < 6; ++count) {
    Bytes bytes(random.one_of<size_t>({1, 100, wire::kPieceBytes}));
    random.fill(bytes);
    const auto size = static_cast<uint16_t>(bytes.size());
    const Upload upload{
        .header = {.part = random.chance(0.7) ? request.part : wire::Part(random.below(5)),
                   .left = static_cast<uint8_t>(random.next()),
                   .token = request.token},
        .offset = random.one_of<uint32_t>({0, 1, end - size, end - 1, end, UINT32_MAX - 10}),
        .size = random.one_of<uint16_t>({size, size, size, 0, UINT16_MAX}),
        .bytes = bytes};
    channel.send(upload);
    channel.send(upload);
  }
}

}  // namespace tessera::sim

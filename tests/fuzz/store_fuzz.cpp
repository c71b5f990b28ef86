// The input is a list of harms to a stored chain. What opens is sound, and it can be made whole.
#include "miner/miner.h"
#include "store/chain.h"
#include "store/memory_disk.h"
#include "store/signature_cache.h"

using namespace tessera;
using namespace tessera::store;

namespace {

struct Stored {
  Stored() {
    params.maturity = 2;
    miner::Miner miner(params, {.block_bytes = 1000});
    blocks = miner.prefix();
    for (size_t count = 0; count < 12; ++count) {
      const ledger::Hash parent = blocks[count == 7 ? 3 : blocks.size() - 1]->hash();
      blocks.push_back(miner.mine({.parent = parent, .bytes = 800}).block);
    }
    Chain chain(disk, params, options);
    for (const ledger::BlockPtr& block : blocks) chain.accept(block);
    digest = chain.write_snapshot(blocks.back()->hash()).digest;
  }

  ledger::ChainParams params = ledger::ChainParams::regtest();
  Options options{.signature_cache = std::make_shared<SignatureCache>(),
                  .segment_bytes = 4000,
                  .batch_bytes = 70'000,
                  .checkpoint_blocks = 6};
  std::vector<ledger::BlockPtr> blocks;
  MemoryDisk disk;
  ledger::Hash digest;
};

void harm(MemoryDisk& disk, Reader& script) {
  const std::vector<std::string> names = disk.list();
  if (names.empty()) return script.fail();
  const std::string& name = names[script.get<uint8_t>() % names.size()];
  const uint64_t offset = script.get<uint16_t>() % (disk.size(name) + 1);
  const auto size = script.get<uint8_t>();
  if (size == 0) return disk.truncate(name, offset);
  if (size == UINT8_MAX) return disk.remove(name);
  // A table's footer has no checksum, and RocksDB would allocate whatever size a forged one names.
  constexpr uint64_t kFooterBytes = 53;
  if (name.ends_with(".sst") && offset + size + kFooterBytes > disk.size(name)) return;
  disk.write(name, offset, script.take(size));
}

// A side block may need a later block that turns out to be damaged. The relay fetches that and
// tries again. Any other refusal is a fault.
void give(Chain& chain, const ledger::BlockPtr& block, std::span<const ledger::BlockPtr> all) {
  for (Outcome outcome; (outcome = chain.accept(block)).kind != Outcome::Kind::accepted;) {
    assert(outcome.kind == Outcome::Kind::unavailable);
    const std::vector<ledger::Hash> damaged = chain.damaged();
    const auto named = std::ranges::find_if(all, [&](const ledger::BlockPtr& each) {
      return each != block && std::ranges::count(damaged, each->hash()) > 0 &&
             outcome.reason.find(each->hash().hex()) != std::string::npos;
    });
    assert(named != all.end());
    assert(chain.accept(*named).kind == Outcome::Kind::accepted);
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static const Stored stored;
  ledger::Anchor::from_text({reinterpret_cast<const char*>(data), size});
  MemoryDisk disk = stored.disk;
  for (Reader script({data, size}); !script.rest().empty();) harm(disk, script);

  Chain chain(disk, stored.params, stored.options);
  for (const ledger::BlockPtr& block : stored.blocks) {
    const std::optional<ValidBlock> loaded = chain.load(block->hash());
    assert(!loaded || std::ranges::equal((*loaded)->bytes(), block->bytes()));
    give(chain, block, stored.blocks);
  }
  assert(chain.write_snapshot(stored.blocks.back()->hash()).digest == stored.digest);
  return 0;
}

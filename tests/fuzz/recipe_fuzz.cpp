// Any recipe is refused, or its pieces and slots cover each byte of the body exactly once.
#include "miner/miner.h"
#include "transfer/coding/page.h"
#include "transfer/coding/recipe.h"

namespace {

using namespace tessera;

std::array<ledger::BlockPtr, 2> make_pages() {
  miner::Miner miner(ledger::ChainParams::regtest(), {.block_bytes = 2000, .spare_bytes = 8000});
  return {transfer::make_page(miner.spare_transactions(3000)),
          transfer::make_page(miner.spare_transactions(3000))};
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static const auto kPages = make_pages();
  const std::array<const ledger::Block*, 2> pages{kPages[0].get(), kPages[1].get()};
  Reader in({data, size});
  const wire::BlockInfo info{.body_bytes = in.get<uint16_t>()};
  const auto recipe = transfer::parse_recipe(info, in.rest(), pages);
  if (!recipe) return 0;
  Bytes body(info.body_bytes);
  std::vector<int> covered(info.body_bytes);
  for (const auto& [offset, bytes] : recipe->pieces) {
    for (size_t i = 0; i < bytes.size(); ++i) {
      body.at(offset + i) = bytes[i];
      ++covered[offset + i];
    }
  }
  for (const auto& slot : recipe->slots) {
    for (size_t i = slot.range.begin; i < slot.range.end; ++i) ++covered.at(i);
  }
  assert(std::ranges::all_of(covered, [](int times) { return times == 1; }));
  return 0;
}

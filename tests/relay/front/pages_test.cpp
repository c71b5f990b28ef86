#include "front/pages.h"

#include <gtest/gtest.h>

#include "fastpath/rig.h"
#include "miner/assembly.h"
#include "transfer/coding/page.h"

namespace tessera::front {
namespace {

TEST(FrontPages, ABlockIsLocatedAnewWhenThePagesChangeDuringItsValidation) {
  const auto rig = std::make_unique<fastpath::Rig>();
  Pages pages(rig->cache);
  const ledger::BlockPtr block = fastpath::Mint().next(10'000).block();
  EXPECT_EQ(pages.locate(block).at(2), nullptr);

  const ledger::BlockPtr page = transfer::make_page(miner::loose_transactions(*block));
  pages.on_page({0, {}, page->bytes(), page->index()});
  pages.on_outlook({.current = {1, 0, 1}});
  pages.catch_up();
  ASSERT_NE(pages.locate(block).at(2), nullptr);
  EXPECT_EQ(pages.locate(block)[2]->front().position, 2U);

  pages.on_outlook({.current = {1, 1, 1}, .oldest = 1});
  pages.catch_up();
  EXPECT_EQ(pages.locate(block).at(2), nullptr);
}

}  // namespace
}  // namespace tessera::front

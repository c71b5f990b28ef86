// Pages, the stock, and recipes.
#include "transfer/coding/recipe.h"

#include <gtest/gtest.h>

#include <random>

#include "transfer/assembler.h"
#include "transfer/coding/page.h"
#include "transfer/fixtures.h"

namespace tessera::transfer {
namespace {

// Two pages hold most of the block in another order, and the mempool a few more.
class Recipes : public testing::Test {
 protected:
  Recipes() {
    std::vector<size_t> order(transactions.size());
    std::iota(order.begin(), order.end(), 0);
    std::shuffle(order.begin() + 300, order.end(), random);
    std::map<size_t, uint32_t> numbers;
    for (const uint32_t page : {0, 1}) {
      std::vector<ledger::TxPtr> held;
      for (const size_t index : std::span(order).subspan(page * 250, 250)) {
        held.push_back(transactions[index]);
        numbers[index] = page * 251 + held.size();
      }
      assembler.stock().add_page(kPages.forecast, kPages.begin + page, make_page(held));
    }
    RecipeWriter writer(block, kPages);
    for (size_t i = 0; i < transactions.size(); ++i) {
      const ledger::BlockTx& tx = block.transactions()[i + 1];
      if (numbers.contains(i)) {
        writer.refer(numbers[i]);
      } else if (i % 3 == 0) {
        writer.include(tx);
      } else {
        writer.name(tx);
        i % 3 == 1 ? void(mempool.add(transactions[i]))
                   : lacking.add({tx.offset, tx.offset + tx.size});
      }
    }
    recipe = writer.finish();
  }

  static constexpr wire::PageRange kPages{7, 40, 42};
  std::mt19937 random{5};
  const wire::BlockInfo& info = sample_prepared()->info();
  const ledger::Block& block = *sample_prepared()->block();
  const std::vector<ledger::TxPtr> transactions = miner::loose_transactions(block);
  Mempool mempool;
  Assembler assembler{&mempool};
  std::unique_ptr<PartBuffer> body = assembler.make_buffer(info, wire::Part::body);
  RangeSet lacking;
  Bytes recipe;
};

TEST_F(Recipes, LeaveExactlyWhatNeitherPagesNorMempoolHold) {
  const std::optional<RangeSet> unknown = assembler.follow(info, recipe, *body);
  ASSERT_TRUE(unknown);
  ASSERT_FALSE(lacking.empty());
  ASSERT_EQ(unknown->ranges(), lacking.ranges());
  for (const Range& range : lacking.ranges()) {
    body->write(range.begin, block.bytes().subspan(range.begin, range.size()));
  }
  EXPECT_TRUE(assembler.finish(info, *body).block);
}

TEST_F(Recipes, AreRefusedWithoutAllTheirPages) {
  assembler.stock().trim(kPages.forecast, kPages.begin + 1);
  EXPECT_FALSE(assembler.follow(info, recipe, *body));
}

TEST_F(Recipes, ThatAreDamagedAreRefusedOrStillTileTheBody) {
  const auto pages = *assembler.stock().pages(kPages);
  int refused = 0;
  for (int round = 0; round < 3000; ++round) {
    Bytes damaged = recipe;
    damaged[random() % (round % 2 == 0 ? 400 : damaged.size())] = static_cast<uint8_t>(random());
    if (round % 7 == 0) damaged.resize(random() % damaged.size());
    const std::optional<Recipe> parsed = parse_recipe(info, damaged, pages);
    refused += parsed ? 0 : 1;
    if (!parsed) continue;
    RangeSet covered;
    for (const auto& [offset, bytes] : parsed->pieces) {
      covered.add({offset, offset + static_cast<uint32_t>(bytes.size())});
    }
    for (const Sketch::Slot& slot : parsed->slots) covered.add(slot.range);
    ASSERT_EQ(covered.ranges(), RangeSet({0, info.body_bytes}).ranges());
  }
  EXPECT_GT(refused, 400);
}

TEST(Stock, KeepsToItsBoundsWhateverItIsGiven) {
  const auto transactions = miner::loose_transactions(*sample_prepared()->block());
  for (const ledger::BlockPtr& page :
       {make_page(transactions), make_page(std::span(transactions).first(1))}) {
    Stock stock;
    for (uint32_t number = 0; number < 1000; ++number) stock.add_page(1, number, page);
    const size_t held = stock.sources_for({}).size();
    EXPECT_EQ(held, std::min(Stock::kMostPages, Stock::kMostBytes / page->bytes().size()));
    EXPECT_TRUE(stock.has_page(1, 999));
  }
}

}  // namespace
}  // namespace tessera::transfer

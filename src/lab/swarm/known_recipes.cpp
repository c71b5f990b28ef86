#include "swarm/known_recipes.h"

#include "transfer/coding/recipe.h"

namespace tessera::swarm {
namespace {

using RecipePtr = CheckedRecipes::value_type;

constexpr size_t kMostRecipes = 256;

std::optional<std::vector<uint32_t>> check_recipe(const ledger::Block& block,
                                                  const transfer::Recipe& recipe) {
  for (const auto& [offset, bytes] : recipe.pieces) {
    if (!std::ranges::equal(bytes, block.bytes().subspan(offset, bytes.size())))
      return std::nullopt;
  }
  const auto transactions = std::span(block.transactions()).subspan(1);
  std::vector<uint32_t> slots;
  for (const auto& [id, range] : recipe.slots) {
    const auto tx =
        std::ranges::lower_bound(transactions, range.begin, {}, &ledger::BlockTx::offset);
    if (tx == transactions.end() || tx->offset != range.begin || tx->size != range.size() ||
        id != transfer::short_id(block.hash(), tx->wtxid)) {
      return std::nullopt;
    }
    slots.push_back(tx - transactions.begin());
  }
  return slots;
}

void keep(CheckedRecipes& checked, const RecipePtr& recipe) {
  if (checked.size() == kMostRecipes) checked.pop_back();
  checked.push_front(recipe);
}

}  // namespace

const std::vector<uint32_t>* SharedRecipes::slots_left_by(
    KnownRecipes& all, const ledger::Block& block, const wire::BlockInfo& info, ByteView recipe,
    const std::vector<const ledger::Block*>& pages) {
  const auto find_in = [&](const CheckedRecipes& checked) {
    const auto found = std::ranges::find_if(checked, [&](const RecipePtr& each) {
      return each->block == &block && each->pages == pages &&
             std::ranges::equal(each->bytes, recipe);
    });
    return found != checked.end() ? *found : nullptr;
  };
  RecipePtr its = find_in(checked_);
  if (!its) {
    // Another thread may have been put to sleep with the lock.
    if (const std::unique_lock lock{all.mutex, std::try_to_lock}) its = find_in(all.checked);
    if (!its) {
      const auto parsed = transfer::parse_recipe(info, recipe, pages);
      its = std::make_shared<CheckedRecipe>(
          CheckedRecipe{&block,
                        pages,
                        {recipe.begin(), recipe.end()},
                        parsed ? check_recipe(block, *parsed) : std::nullopt});
      if (const std::unique_lock lock{all.mutex, std::try_to_lock}) keep(all.checked, its);
    }
    keep(checked_, its);
  }
  const auto& slots = its->slots_left;
  return slots ? &*slots : nullptr;
}

}  // namespace tessera::swarm

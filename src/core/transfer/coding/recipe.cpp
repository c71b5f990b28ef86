#include "transfer/coding/recipe.h"

#include <boost/unordered/unordered_flat_map.hpp>

namespace tessera::transfer {
namespace {

enum Step : uint8_t { kRun = 1, kBytes = 3, kNamed = 5 };

// Walks the pages' transactions by their numbers.
class Numbering {
 public:
  explicit Numbering(std::span<const ledger::Block* const> pages) : pages_(pages) {
    uint64_t count = 0;
    for (const ledger::Block* page : pages) ends_.push_back(count += page->transactions().size());
  }

  // The bytes of `count` transactions from `first` on, as far as they lie in one page. Both move on
  // past them. Empty if there are none. They are added to `noted` as being at `place`.
  ByteView take(uint64_t& first, uint64_t& count, uint32_t place, ledger::Guesses& noted) const {
    const auto end = std::ranges::upper_bound(ends_, first);
    if (end == ends_.end()) return {};
    const ledger::Block& page = *pages_[end - ends_.begin()];
    const auto taken =
        std::span(page.transactions()).last(*end - first).first(std::min(count, *end - first));
    noted.add(place, page, taken);
    first += taken.size();
    count -= taken.size();
    const uint32_t offset = taken.front().offset;
    return page.bytes().subspan(offset, taken.back().offset + taken.back().size - offset);
  }

 private:
  std::span<const ledger::Block* const> pages_;
  std::vector<uint64_t> ends_;
};

}  // namespace

RecipeWriter::RecipeWriter(const ledger::Block& block, const wire::PageRange& pages)
    : block_(block) {
  append_plain(out_, pages);
  const ledger::BlockTx& coinbase = block.transactions().front();
  include(block.bytes().first(coinbase.offset + coinbase.size));
}

void RecipeWriter::end_run() {
  if (run_ > 0) append_varint(out_, uint64_t{std::exchange(run_, 0)} * 8 + kRun);
}

void RecipeWriter::refer(uint32_t number) {
  const int64_t distance = int64_t{number} - std::exchange(next_, number + 1);
  if (distance == 0) {
    ++run_;
    return;
  }
  end_run();
  append_varint(out_, 2 * (distance > 0 ? 2 * distance : -2 * distance - 1));
}

void RecipeWriter::include(ByteView bytes) {
  end_run();
  append_varint(out_, bytes.size() * 8 + kBytes);
  append(out_, bytes);
}

void RecipeWriter::include(const ledger::BlockTx& transaction) {
  include(block_.bytes(transaction));
}

void RecipeWriter::name(const ledger::BlockTx& transaction) {
  end_run();
  append_varint(out_, uint64_t{transaction.size} * 8 + kNamed);
  append_short_id(out_, short_id(block_.hash(), transaction.wtxid));
}

Bytes RecipeWriter::finish() {
  end_run();
  return std::move(out_);
}

Bytes make_recipe(const ledger::Block& block, const wire::PageRange& range,
                  std::span<const ledger::Block* const> pages, size_t most_included) {
  const auto transactions = std::span(block.transactions()).subspan(1);
  // No transaction has the number 0, which is the first page's coinbase.
  boost::unordered_flat_map<ledger::Hash, uint32_t, std::hash<ledger::Hash>> numbers;
  numbers.reserve(transactions.size());
  for (const ledger::BlockTx& transaction : transactions) numbers.emplace(transaction.wtxid, 0);
  size_t known_bytes = 0;
  for (uint32_t number = 0; const ledger::Block* page : pages) {
    for (const ledger::BlockTx& transaction : page->transactions()) {
      const auto found = numbers.find(transaction.wtxid);
      if (found != numbers.end() && std::exchange(found->second, number) == 0)
        known_bytes += transaction.size;
      ++number;
    }
  }
  if (!worth_referring(known_bytes, block.bytes().size())) return {};
  const bool includes = block.bytes().size() <= known_bytes + most_included;
  RecipeWriter writer(block, range);
  for (const ledger::BlockTx& transaction : transactions) {
    if (const uint32_t number = numbers.at(transaction.wtxid); number > 0) {
      writer.refer(number);
    } else {
      includes ? writer.include(transaction) : writer.name(transaction);
    }
  }
  return writer.finish();
}

std::optional<std::vector<const ledger::Block*>> pages_of_recipe(ByteView bytes,
                                                                 const Stock& stock) {
  return stock.pages(Reader(bytes).get<wire::PageRange>());
}

std::optional<Recipe> parse_recipe(const wire::BlockInfo& info, ByteView bytes,
                                   std::span<const ledger::Block* const> pages) {
  const Numbering numbering(pages);
  Recipe recipe;
  Reader in(bytes);
  in.get<wire::PageRange>();
  uint32_t offset = 0;
  const auto cover = [&](uint64_t size) -> wire::Range {
    if (size == 0 || size > info.body_bytes - offset) in.fail();
    return {std::exchange(offset, offset + (in.ok() ? static_cast<uint32_t>(size) : 0)), offset};
  };
  const auto put = [&](ByteView piece) {
    recipe.pieces.push_back({cover(piece.size()).begin, piece});
  };
  uint64_t next = 0;
  const auto refer = [&](uint64_t count) {
    while (count > 0 && in.ok()) put(numbering.take(next, count, offset, recipe.from_pages));
  };
  while (!in.rest().empty()) {
    const uint64_t step = read_varint(in);
    if (step % 2 == 0) {
      next += step % 4 == 0 ? step / 4 : ~(step / 4);
      refer(1);
    } else if (step % 8 == kRun) {
      refer(step / 8);
    } else if (step % 8 == kBytes) {
      put(in.take(step / 8));
    } else if (step % 8 == kNamed) {
      recipe.slots.push_back({read_short_id(in), cover(step / 8)});
    } else {
      in.fail();
    }
  }
  if (!in.ok() || offset != info.body_bytes) return std::nullopt;
  return recipe;
}

}  // namespace tessera::transfer

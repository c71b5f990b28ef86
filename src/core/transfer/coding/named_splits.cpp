#include "transfer/coding/named_splits.h"

namespace tessera::transfer {

const NamedSplits::Page* NamedSplits::find(uint64_t token, uint64_t namer, size_t offset) const {
  const auto found = std::find_if(pages_.begin(), pages_.end(), [&](const Page& page) {
    return page.token == token && page.namer == namer && page.offset == offset;
  });
  return found != pages_.end() ? &*found : nullptr;
}

bool NamedSplits::take(uint64_t namer, ByteView upload) {
  const auto page = wire::parse<wire::Split>(upload);
  if (!page || page->header.part != wire::Split::kPart) return false;
  if (!page->bits.empty() && find(page->header.token, namer, page->offset) == nullptr)
    pages_.push_back(
        {page->header.token, namer, page->offset, {page->bits.begin(), page->bits.end()}});
  return true;
}

std::optional<Split> NamedSplits::of(const ledger::Block& block,
                                     std::optional<uint64_t> only) const {
  std::vector<Split> all = all_of(block, only);
  return all.empty() ? std::nullopt : std::optional(std::move(all.front()));
}

std::vector<Split> NamedSplits::all_of(const ledger::Block& block,
                                       std::optional<uint64_t> only) const {
  const uint64_t token = Split::token_of(block.hash());
  std::vector<Split> all;
  for (const Page& first : pages_) {
    if (first.token != token || first.offset != 0 || (only && first.namer != only)) continue;
    Bytes bits;
    while (const Page* page = find(token, first.namer, bits.size())) append(bits, page->bits);
    if (bits.size() == Split::bytes_for(block)) all.emplace_back(std::move(bits));
  }
  return all;
}

}  // namespace tessera::transfer

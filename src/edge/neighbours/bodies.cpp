#include "neighbours/bodies.h"

namespace tessera::neighbours {
namespace {

uint64_t bare_size(const ledger::Block& block) {
  return (block.weight() - block.bytes().size()) / 3;
}

}  // namespace

void Bodies::on_announcement(const wire::Announcement& announcement) {
  auto& tips = signed_.try_emplace(announcement.relay, kTipsOfARelay).first->second;
  if (std::ranges::count(tips, announcement.holdings.tip) == 0)
    tips.push_back(announcement.holdings.tip);
}

bool Bodies::any_signed(const std::function<bool(const wire::BlockInfo&)>& matches) const {
  return std::ranges::any_of(signed_, [&](const auto& relay) {
    return setup_.roster->find(relay.first) != nullptr &&
           std::any_of(relay.second.rbegin(), relay.second.rend(), matches);
  });
}

bool Bodies::is_signed(const ledger::Header& header, uint64_t body_bytes) const {
  return any_signed([&](const wire::BlockInfo& info) {
    return info.body_bytes == body_bytes && info.header == header;
  });
}

bool Bodies::vouched(const transfer::Download& download) const {
  return download.described_by_relay() ||
         any_signed([&](const wire::BlockInfo& info) { return info == download.info(); });
}

bool Bodies::has_two_forms(const ledger::Block& block) const {
  return block.witnesses_in_doubt(setup_.roster->chain.witness_time);
}

bool Bodies::proven(const ledger::Block& block) const {
  return !has_two_forms(block) || is_signed(block.header(), block.bytes().size());
}

bool Bodies::admit(const transfer::Download& download, const ledger::Block& block) {
  if (!has_two_forms(block)) return true;
  const ledger::Height height = setup_.tree.find(block.hash())->height;
  if (download.described_by_relay() || proven(block)) {
    if (block.lacks_witnesses()) {
      highest_bare_ = std::max(highest_bare_.value_or(height), height);
    } else {
      lowest_with_witnesses_ = std::min(lowest_with_witnesses_.value_or(height), height);
    }
    return true;
  }
  if (block.lacks_witnesses()) return height <= highest_bare_;
  if (is_signed(block.header(), bare_size(block))) return false;
  // Between the two heights either body may be the valid one.
  return !highest_bare_ || height >= lowest_with_witnesses_.value_or(UINT32_MAX);
}

}  // namespace tessera::neighbours

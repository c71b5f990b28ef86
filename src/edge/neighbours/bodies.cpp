#include "neighbours/bodies.h"

namespace tessera::neighbours {
namespace {

uint64_t bare_size(const ledger::Block& block) {
  return (block.weight() - block.bytes().size()) / 3;
}

}  // namespace

const Bodies::Tip* Bodies::Words::find(const wire::BlockInfo& info) const {
  const auto found =
      std::find_if(tips.rbegin(), tips.rend(), [&](const Tip& tip) { return *tip == info; });
  return found != tips.rend() ? &*found : nullptr;
}

void Bodies::on_announcement(const wire::Announcement& announcement) {
  const wire::BlockInfo& info = announcement.holdings.tip;
  Words& its = signed_[announcement.relay];
  if (its.find(info) != nullptr) return;
  for (const auto& [relay, words] : signed_) {
    if (const Tip* same = words.find(info)) return its.tips.push_back(*same);
  }
  its.tips.push_back(std::make_shared<const wire::BlockInfo>(info));
}

void Bodies::on_sizes(const wire::BodySizes& sizes) {
  for (const wire::BodySizes::Body& body : sizes.bodies) signed_[sizes.relay].sizes.push_back(body);
}

bool Bodies::any_relay(const std::function<bool(const Words&)>& has_said) const {
  return std::ranges::any_of(signed_, [&](const auto& relay) {
    return setup_.roster->find(relay.first) != nullptr && has_said(relay.second);
  });
}

bool Bodies::is_signed(const ledger::Block& block, uint64_t body_bytes) const {
  const wire::BodySizes::Body body{block.hash(), static_cast<uint32_t>(body_bytes)};
  const auto describes = [&](const Tip& info) {
    return info->body_bytes == body.bytes && info->header == block.header();
  };
  return any_relay([&](const Words& words) {
    return std::ranges::any_of(words.tips, describes) || std::ranges::count(words.sizes, body) > 0;
  });
}

bool Bodies::vouched(const transfer::Download& download) const {
  return download.described_by_relay() ||
         any_relay([&](const Words& words) { return words.find(download.info()) != nullptr; });
}

bool Bodies::has_two_forms(const ledger::Block& block) const {
  return block.witnesses_in_doubt(setup_.roster->chain.witness_time);
}

bool Bodies::proven(const ledger::Block& block) const {
  return !has_two_forms(block) || is_signed(block, block.bytes().size());
}

bool Bodies::is_implied(const ledger::Entry& entry, bool bare) const {
  const ledger::Entry* known = setup_.tree.find(marks[bare ? 0 : 1]);
  if (known == nullptr) return false;
  const auto [low, high] = bare ? std::pair(&entry, known) : std::pair(known, &entry);
  return ledger::HeaderTree::ancestor(high, low->height) == low;
}

bool Bodies::admit(const transfer::Download& download, const ledger::Block& block) {
  if (!has_two_forms(block)) return true;
  const ledger::Entry& entry = *setup_.tree.find(block.hash());
  const bool bare = block.lacks_witnesses();
  const bool implied = is_implied(entry, bare);
  if (download.described_by_relay() || proven(block)) {
    if (!implied) marks[bare ? 0 : 1] = entry.hash;
    return true;
  }
  if (implied && (bare || !is_signed(block, bare_size(block)))) return true;
  doubts_.push_back({entry.hash, entry.height, bare});
  return false;
}

}  // namespace tessera::neighbours

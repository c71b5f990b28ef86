#include "slowpath/intake/body_votes.h"

namespace tessera::slowpath {
namespace {

constexpr Duration kRound = 250ms;
// Each peer answers with a datagram for each.
constexpr size_t kBlocksAhead = 128;

}  // namespace

void BodyVotes::ask_about(const Quarantine::Item& item) {
  const Quarantine::Item* next = &item;
  for (size_t ahead = 0; next != nullptr && ahead < kBlocksAhead; ++ahead) {
    const ledger::Block& block = *next->arrival.prepared->block();
    if (!next->vouched && block.witnesses_in_doubt(context_.roster().chain.witness_time) &&
        open_.try_emplace(block.hash()).second)
      round_at_ = kLongAgo;
    const auto children = quarantine_.children_of(block.hash());
    next = children.empty() ? nullptr : children.front();
  }
}

void BodyVotes::on_description(wire::RelayId peer, const wire::Description& description) {
  const auto votes = open_.find(description.block);
  const Quarantine::Item* item = quarantine_.find(description.block);
  if (votes == open_.end() || item == nullptr) return;
  const ledger::Block& block = *item->arrival.prepared->block();
  const bool held = description.held && description.info.header == block.header() &&
                    transfer::plausible(description.info, context_.roster().chain);
  votes->second[peer] = held ? std::optional(description.info) : std::nullopt;
  if (!are_for(votes->second, *item)) return;
  quarantine_.vouch_for(block.hash());
  open_.erase(votes);
}

BodyVotes::Count BodyVotes::count(const Votes& votes, size_t body_bytes) const {
  Count count;
  for (const auto& [id, peer] : mesh_.peers()) {
    const auto vote = votes.find(id);
    if (vote == votes.end()) {
      ++(peer.heard() ? count.awaited : count.absent);
    } else if (vote->second) {
      ++(vote->second->body_bytes == body_bytes ? count.same : count.other);
    }
  }
  return count;
}

bool BodyVotes::are_for(const Votes& votes, const Quarantine::Item& item) const {
  const ledger::Block& block = *item.arrival.prepared->block();
  const auto [same, other, awaited, absent] = count(votes, block.bytes().size());
  if (same == 0 || (same == 1 && awaited + absent > 0)) return false;
  if (same + other == 1) return context_.trust_only_holder;
  return same > other + awaited ||
         (same == other + awaited && store::has_witnesses_of_spends(block));
}

// In a tie, the longer body may turn out to have witnesses of spends.
void BodyVotes::fetch_rival(const Votes& votes, const ledger::Block& block, Instant now) {
  const auto rank = [&](size_t bytes) { return std::pair(count(votes, bytes).same, bytes); };
  for (const auto& [id, peer] : mesh_.peers()) {
    const auto vote = votes.find(id);
    if (!peer.heard() || vote == votes.end() || !vote->second) continue;
    if (rank(vote->second->body_bytes) <= rank(block.bytes().size())) continue;
    fetcher_.fetch_from_relay(*vote->second, block.hash(), peer.source,
                              {.archive = true, .describer = id}, false, now);
  }
}

// While the validator waits for a block, a peer that lacked it may get it.
void BodyVotes::ask(const Peer& peer) const {
  wire::Describe question;
  for (const auto& [block, votes] : open_) {
    if (votes.contains(peer.id) && !quarantine_.find(block)->body_unknown) continue;
    question.blocks.push_back(block);
    if (question.blocks.size() == question.blocks.capacity())
      peer.channel().send(std::exchange(question, {}));
  }
  if (!question.blocks.empty()) peer.channel().send(question);
}

Instant BodyVotes::advance(Instant now) {
  if (now < round_at_) return round_at_;
  std::erase_if(open_, [&](const auto& entry) {
    const auto& [hash, votes] = entry;
    const Quarantine::Item* item = quarantine_.find(hash);
    if (item != nullptr) fetch_rival(votes, *item->arrival.prepared->block(), now);
    return item == nullptr;
  });
  for (const auto& [id, peer] : mesh_.peers()) {
    if (peer.heard()) ask(peer);
  }
  return round_at_ = open_.empty() ? kNever : now + kRound;
}

}  // namespace tessera::slowpath

#include "slowpath/forecast/namings.h"

namespace tessera::slowpath {
namespace {

// A trickle then costs each peer ten datagrams a second, and most second namings share the first's.
constexpr Duration kGatherTime = 100ms;

}  // namespace

bool Namings::add(uint64_t id, wire::PoolId pool, Sender sender, Instant now) {
  if (named_.size() >= kMost) make_room();
  Named& named = named_.try_emplace(id, Named{sender.account}).first->second;
  if (pool != wire::kUnknownPool && named.by != pool && named.by != wire::kSeveralPools) {
    named.by = named.by == wire::kUnknownPool ? pool : wire::kSeveralPools;
    if (!sender.is_peer && named.news == News::none) named.news = News::waits_for_transaction;
  }
  if (pool == wire::kSeveralPools) named.news = News::none;  // The peer has told them all.
  if (named.news == News::waits_for_transaction && mempool_.mark_of(id).is_public) {
    named.news = News::queued;
    queued_.push_back(id);
    news_due_ = std::min(news_due_, now + kGatherTime);
  }
  return named.by == wire::kSeveralPools;
}

void Namings::remove_mined(const ledger::Block& block) {
  for (const ledger::BlockTx& tx : block.transactions()) named_.erase(transfer::brief_id(tx.wtxid));
}

// Those with under half of the mean have under half of all, so this frees tens of thousands.
void Namings::make_room() {
  boost::unordered_flat_map<uint64_t, size_t> absent_of;
  size_t absent = 0;
  for (const auto& [id, named] : named_) {
    if (mempool_.find(id)) continue;
    ++absent_of[named.account];
    ++absent;
  }
  boost::unordered::erase_if(named_, [&](const auto& entry) {
    return !mempool_.find(entry.first) &&
           2 * absent_of.at(entry.second.account) * absent_of.size() >= absent;
  });
}

std::vector<wire::Namings> Namings::take_news(Instant now) {
  if (now < news_due_) return {};
  news_due_ = kNever;
  std::vector<wire::Namings> messages;
  for (const uint64_t id : std::exchange(queued_, {})) {
    const auto found = named_.find(id);
    if (found == named_.end() || std::exchange(found->second.news, News::none) == News::none)
      continue;
    if (messages.empty() || messages.back().full()) messages.emplace_back();
    if (found->second.by == wire::kSeveralPools) {
      messages.back().by_several.push_back(id);
    } else {
      messages.back().by_one.push_back({id, found->second.by});
    }
  }
  return messages;
}

}  // namespace tessera::slowpath

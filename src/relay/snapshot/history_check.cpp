#include "snapshot/history_check.h"

namespace tessera::snapshot {

void HistoryCheck::observe(Situation situation, Instant now, const Ask& ask) {
  if (situation.tip != situation_.tip || situation.accepted != situation_.accepted ||
      situation_.peers_ahead.empty()) {
    ++nonce_;
    answers_.clear();
    ask_at_ = now + kPeriod;
  }
  situation_ = std::move(situation);
  if (now < ask_at_) return;
  ask_at_ = now + kPeriod;
  for (const wire::RelayId peer : situation_.peers_ahead) {
    ask(peer, nonce_for(lowest_blocks_[peer]), lowest_blocks_[peer]);
  }
}

void HistoryCheck::receive(wire::RelayId peer, const History& answer) {
  if (answer.nonce == nonce_for(answer.lowest_block)) {
    answers_[peer] = answer;
  } else if (answer.nonce == nonce_for(lowest_blocks_[peer])) {
    lowest_blocks_[peer] = answer.lowest_block;
    answers_.erase(peer);
    ask_at_ = kLongAgo;
  }
}

std::optional<HistoryCheck::Stranded> HistoryCheck::stranded() const {
  if (situation_.peers_ahead.empty()) return std::nullopt;
  Stranded stranded{.lowest_block = UINT32_MAX};
  for (const wire::RelayId peer : situation_.peers_ahead) {
    const auto answer = answers_.find(peer);
    if (answer == answers_.end() || answer->second.continues) return std::nullopt;
    stranded.lowest_block = std::min(stranded.lowest_block, answer->second.lowest_block);
  }
  return stranded;
}

}  // namespace tessera::snapshot

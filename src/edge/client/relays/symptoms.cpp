#include "client/relays/symptoms.h"

namespace tessera::client {
namespace {

// An ignored client says hello every 3 s at least, so one may be lost.
constexpr Duration kHintLife = 7s;

}  // namespace

void Symptoms::on_full_answer(const wire::PollReply& reply) {
  using State = wire::PollReply::State;
  short_answers_.fill(kLongAgo);
  unknown_key_at_ = other_version_at_ = kLongAgo;
  // A new announcement leaves no room for the peers' height.
  if (reply.state == State::changed && reply.overdue && peers_height_) return;
  const auto behind =
      reply.state == State::unchanged ? wire::parse<wire::Behind>(reply.rest) : std::nullopt;
  peers_height_ = behind ? std::optional(behind->peers_height) : std::nullopt;
  said_ = behind                                          ? Reason::relay_behind
          : reply.overdue || reply.state == State::silent ? Reason::relay_not_ready
                                                          : Reason::none;
}

void Symptoms::on_short_answer(Instant now) { short_answers_ = {short_answers_[1], now}; }

Reason Symptoms::reason(bool reachable, Instant now) const {
  if (reachable) return said_;
  if (now < unknown_key_at_ + kHintLife) return Reason::wrong_keys;
  if (short_answers_[0] != kLongAgo && now < short_answers_[1] + kHintLife)
    return Reason::small_datagrams_only;
  return now < other_version_at_ + kHintLife ? Reason::other_version : Reason::no_answer;
}

}  // namespace tessera::client

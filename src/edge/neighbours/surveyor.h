// Asks the relays who is for their blocks, for this client and for those that it serves.
// wire/survey.h has the messages.
//
// 1. It has no timer. Every client that follows asks each kPeriod, so that a pool's hidden address
//    does not stand out. With a relay in reach the question rides on a poll.
// 2. A question was not *in vain* if no one relay can have spoilt the answer: three have signed, or
//    all on the roster, or two that agree. A fork counts as far as two of them name it.
// 3. A relay or a neighbour can only withhold it. So after two questions in vain, each also goes by
//    a second way for a while. A second way that has not helped is left.
// 4. Blocks need the packets more. While one is being fetched, or the relay is crowded, the period
//    is kBusyPeriod, and a second way is taken only when nothing is known any more.
#pragma once

#include "neighbours/chain.h"
#include "transfer/roll_call.h"

namespace tessera::neighbours {

class Surveyor {
 public:
  // Every second poll.
  static constexpr Duration kPeriod = 1700ms;
  // With 20 s until a pool is dark, a client still knows that within 30 s.
  static constexpr Duration kBusyPeriod = 6700ms;
  // A conclusion outlasts four lost questions, or one of a busy client.
  static constexpr Duration kLife = 9s;
  static constexpr Duration kBusyLife = 2 * kBusyPeriod + 2s;

  Surveyor(const Setup& setup, const Neighbourhood& neighbourhood, const Chain& chain)
      : setup_(setup), neighbourhood_(neighbourhood), chain_(chain) {}

  // It answers as many askers as a quarter of the port's cap allows.
  void on_ask(const wire::Channel& asker, const wire::AskSurvey& ask, double port_bytes_per_s,
              Instant now);
  void on_survey(const wire::Survey& survey);
  // A question for a poll that is about to go straight to a relay.
  std::optional<wire::AskSurvey> take_rider(bool crowded, Instant now);
  // `asks`: the client wants the answers itself.
  Instant advance(bool asks, bool direct, Instant now);

  // Some relay has answered. One that does not know surveys drops a poll on which they ride.
  bool is_known() const { return is_known_; }
  // The newest, while it lasts.
  std::optional<wire::Conclusion> conclusion(Instant now) const;

 private:
  bool is_busy() const { return crowded_ || !setup_.fetcher.jobs().empty(); }
  Instant round_at() const { return asked_ + (is_busy() ? kBusyPeriod : kPeriod); }
  bool doubts(Instant now) const {
    return now < doubts_until_ && !(is_busy() && now < lasts_until_);
  }
  void begin_round(Instant now);
  std::vector<transfer::Source*> ways(bool direct, Instant now) const;

  const Setup& setup_;
  const Neighbourhood& neighbourhood_;
  const Chain& chain_;
  transfer::RollCall roll_{[this] { return setup_.entropy.word(); }};
  bool is_known_ = false;
  std::optional<wire::Conclusion> conclusion_;
  Instant lasts_until_ = kLongAgo;
  Instant asked_ = kLongAgo;
  Instant answered_ = kLongAgo;  // when it last asked, and not in vain
  uint32_t in_vain_ = 0;         // rounds in a row
  bool crowded_ = false;         // the relay that was last polled
  uint32_t second_way_ = 0;
  Instant doubts_until_ = kLongAgo;
};

}  // namespace tessera::neighbours

// A client's session with one serving port, and the polls that keep it ready.
//
// A neighbour that is watched is polled after 20 s without a Have, which also keeps a NAT's
// mapping, and every 40 s in any case. One in reserve is only greeted before its secret runs out.
#pragma once

#include "neighbours/setup.h"
#include "wire/stamps.h"

namespace tessera::neighbours {

using Interest = wire::Watch::Interest;

// How a neighbour came to be known.
struct Origin {
  enum class Kind : uint8_t { named, near, far };
  Kind kind = Kind::named;
  wire::RelayId relay = 0;  // that listed it
};

class Neighbour {
 public:
  // `place` is unique among the client's neighbours, and its sealed replies name it.
  Neighbour(const wire::Path& path, uint8_t place, Origin origin, const Setup& setup, Instant now);

  static uint8_t place_in(const wire::Sealed& sealed) {
    return static_cast<uint8_t>(sealed.envelope.id);
  }
  const wire::Endpoint& address() const { return source->channel.path.remote; }
  transfer::HolderId holder() const {
    return wire::kMaxRelays + static_cast<uint8_t>(source->channel.session.credential.id);
  }
  uint16_t line() const { return source->channel.path.local; }
  uint16_t tried_line() const { return tried_line_; }
  Instant moved() const { return moved_; }  // to its line
  bool answers() const { return source->usable; }
  bool has_session(Instant now) const { return now < greeted_ + wire::kGreetingLife; }
  // It has had its chance to answer. In a hijack, whole lists never do.
  bool given_up() const { return unanswered_ > (greeted_ == kLongAgo ? 1 : kQuickPolls); }
  bool discredited() const { return source->lied || source->backoff.failing; }
  // When it last brought a block's bytes, a new tip or an attestation.
  Instant last_of_use() const { return std::max(source->delivered, attested); }
  Interest interest() const { return interest_; }
  // When a new session last began. What was sent before may have been lost.
  Instant renewed() const { return renewed_; }

  bool authenticates(const wire::Sealed& sealed) const;
  // False if it answers no greeting of this session.
  bool on_greeting(const wire::Greeting& greeting, uint16_t local, Instant arrived);
  void on_watching(const wire::Watching& watching, Instant arrived);
  // It shows that the watch stands.
  void on_have(Instant arrived);
  // Whether one more signature from it may be checked now. It must not keep the client busy.
  bool may_have_checked(Instant now);

  void set_interest(Interest interest);
  // Polls within this long of the last time, if that is sooner than planned.
  void poll_within(Duration gap) { poll_at_ = std::min(poll_at_, polled_ + gap); }
  // The next poll greets it too.
  void doubt_session() { doubted_ = true; }
  // Greets it by another line. It moves there if it answers.
  void try_line(uint16_t local, Instant now);
  // Nothing is sent to it any more, as to a stand-in whose connection has ended.
  void end();
  bool ended() const { return ended_; }
  Instant polled() const { return polled_; }
  Instant poll_at() const { return ended_ ? kNever : poll_at_; }
  // `watch` has its work and marks set.
  void poll(wire::Watch watch, Instant now);

  const transfer::SourcePtr source;
  const Origin origin;
  const uint8_t stripe;  // that it owns
  const Instant joined;
  Instant attested = kLongAgo;            // when it last passed on an attestation
  std::optional<wire::RelayId> attester;  // of that
  ledger::Work told_work{};               // the most in the announcements that it has passed on
  wire::Ways ways{};
  Instant ways_told = kLongAgo;
  Instant shown_a_height = kLongAgo;  // of an old block that it had denied
  bool told_of_unnamed_sides = false;
  bool close = false;  // It is among the few that are watched in any case.

 private:
  static constexpr uint32_t kQuickPolls = 3;

  bool on_answer(uint64_t nonce, Instant arrived);
  bool owes_a_watch() const {
    return watch_owed_ || interest_ != Interest::none || stated_ != Interest::none;
  }

  wire::Stamps stamps_;
  wire::Secret former_secret_{};  // Answers under it may be on their way down a long chain.
  Interest interest_ = Interest::none;
  Interest stated_ = Interest::none;  // in the last poll
  bool watch_owed_ = false;           // It may not know that.
  bool doubted_ = false;
  bool ended_ = false;
  uint16_t tried_line_ = line();
  Instant moved_ = kLongAgo;
  Instant greeted_ = kLongAgo;
  Instant renewed_ = kLongAgo;
  Instant polled_ = kLongAgo;
  Instant answered_ = kLongAgo;  // when the last poll that got an answer was sent
  Instant watched_ = kLongAgo;   // and the last that got a sealed one
  Instant poll_at_;
  uint32_t unanswered_ = 0;
  transfer::Pacer checks_{100};  // a second: under 1% of a core
};

}  // namespace tessera::neighbours

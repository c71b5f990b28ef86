// What seems wrong with one relay. It is only ever shown: nothing that a client does depends on it,
// so it may use datagrams that are not authenticated. Those count only while the relay gives no
// sealed answer, and only for a few seconds.
#pragma once

#include "client/status.h"
#include "wire/messages.h"

namespace tessera::client {

class Symptoms {
 public:
  // Sealed by the relay.
  void on_full_answer(const wire::PollReply& reply);
  void on_bad_announcement(Reason reason) { said_ = reason; }
  // A cookie, a welcome, or a new pass: all shorter than an announcement.
  void on_short_answer(Instant now);
  // Not authenticated.
  void on_unknown_key(Instant now) { unknown_key_at_ = now; }
  void on_other_version(Instant now) { other_version_at_ = now; }

  // `reachable`: it has lately answered a poll in full.
  Reason reason(bool reachable, Instant now) const;
  // While it is behind.
  std::optional<uint32_t> peers_height() const { return peers_height_; }

 private:
  Reason said_ = Reason::none;
  std::optional<uint32_t> peers_height_;
  // The last two since a full answer. One alone may be the end of a cut.
  std::array<Instant, 2> short_answers_{kLongAgo, kLongAgo};
  Instant unknown_key_at_ = kLongAgo;
  Instant other_version_at_ = kLongAgo;
};

}  // namespace tessera::client

// As whom a client speaks to one relay: as its pool if the relay takes that key, else as a node.
//
// A relay says nothing to a key that it lacks, so that looks like a cut. A pool that is ignored
// therefore also gets a ticket, and from then on polls in both sessions at once. It becomes a node
// there only if the relay answers the ticket several times and the key never, and is a pool again
// with the first answer to the key. Only sealed answers to recent polls count, so a stranger cannot
// move it either way. See journal/reasons.md.
#pragma once

#include "client/relays/admission.h"

namespace tessera::client {

class Identity {
 public:
  enum class Answer : uint8_t {
    in_use,    // It is in the session that is in use.
    switched,  // Likewise, since this answer.
    aside,     // It only counts toward giving up the key.
  };

  Identity(const wire::RosterRelay& relay, const std::optional<wire::SecretKey>& pool_key,
           const std::optional<wire::Session>& ticket, wire::Entropy& entropy);

  bool is_pool() const { return pool_ && !key_refused_; }
  bool key_refused() const { return key_refused_; }
  // It is refused, or is on the way there.
  bool key_in_doubt() const { return refusals_ > 0; }
  const std::optional<wire::Session>& session() const { return in_use().session(); }
  const std::optional<wire::Session>& ticket() const { return node_.session(); }
  const std::optional<wire::Session>& ticket_to_keep() const { return node_.worth_keeping(); }
  // A pool's session with the relay's other key, while the roster has two.
  std::optional<wire::Session> other_session() const {
    return is_pool() ? pool_->other_session() : std::nullopt;
  }
  // The sessions in which a poll is to be sent as well, with no pass, so that all get an answer of
  // one size. `missed`: two polls have been lost. `ignored`: so have all quick repeats.
  wire::List<wire::Session, 3> trials(bool missed, bool ignored) const;

  // Drops whatever came from a key that is not among these. False if the session in use did.
  bool set_keys(const wire::KeyPair& keys, const std::optional<wire::SecretKey>& pool_key);

  bool authenticates(const wire::Sealed& sealed) const;
  // For an answer to a recent poll, which was sent at `sent`.
  Answer on_answer(const wire::Sealed& sealed, Instant sent);

  // These are Admission's, for the ticket.
  bool is_outdated() const { return node_.is_outdated(); }
  bool on_cookie(const wire::Cookie& cookie, Instant now) { return node_.on_cookie(cookie, now); }
  Duration rtt() const { return node_.rtt(); }
  bool on_welcome(const wire::Sealed& sealed, const wire::Welcome& welcome, Instant now) {
    return node_.on_welcome(sealed, welcome, now);
  }
  void join_early(wire::Outbox& outbox, std::span<const wire::Path> paths, Instant now) {
    if (!is_pool()) node_.join_early(outbox, paths, now);
  }
  Instant advance(wire::Outbox& outbox, std::span<const wire::Path> paths, size_t urgent,
                  Instant now) {
    return node_.advance(outbox, paths, is_pool() ? 0 : urgent, now);
  }

 private:
  const Admission& in_use() const { return is_pool() ? *pool_ : node_; }

  Admission node_;
  std::optional<Admission> pool_;
  bool key_refused_ = false;
  uint32_t refusals_ = 0;  // polls in a row that were answered for the ticket alone
  // When the latest answered polls were sent.
  Instant key_answered_ = kLongAgo;
  Instant ticket_answered_ = kLongAgo;
};

}  // namespace tessera::client

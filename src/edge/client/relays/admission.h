// Gets and keeps the session with one relay.
//
// A pool's session follows from its key. Anyone else says hello, joins with the cookie, and is
// given a ticket. Only a join with a key gives a ticket of that key: whatever is said in the
// session of an earlier one can be read and forged by that key's thief. So when the relay has
// changed its key, the client joins again, and shows its former ticket for its age. It uses that
// one meanwhile, unless its key has left the roster.
#pragma once

#include "wire/entropy.h"
#include "wire/roster.h"

namespace tessera::client {

class Admission {
 public:
  Admission(const wire::RosterRelay& relay, const std::optional<wire::SecretKey>& pool_key,
            const std::optional<wire::Session>& ticket, wire::Entropy& entropy);

  const std::optional<wire::Session>& session() const { return session_; }
  // The session, or else a ticket from a former key.
  const std::optional<wire::Session>& worth_keeping() const {
    return session_ ? session_ : former_;
  }
  // A pool's session with the relay's other key, which the relay may have moved to.
  const std::optional<wire::Session>& other_session() const { return other_; }

  // Drops whatever came from a key that is not among these. False if the session did, unless
  // a pool has had one with the next key all along.
  bool set_keys(const wire::KeyPair& keys, const std::optional<wire::SecretKey>& pool_key);

  // Whether the datagram was sealed for this client by this relay.
  bool authenticates(const wire::Sealed& sealed) const;
  // The relay answered a poll in this session.
  void on_answered(const wire::Sealed& sealed);

  // The rest is not for a pool's session.

  // False if the cookie answers no hello of ours.
  bool on_cookie(const wire::Cookie& cookie, Instant now);
  // Of the last hello that was answered; 0 before that.
  Duration rtt() const { return rtt_; }
  // True if the session changed.
  bool on_welcome(const wire::Sealed& sealed, const wire::Welcome& welcome, Instant now);

  // The relay has said that it has a newer key than the ticket's.
  bool is_outdated() const { return is_outdated_; }

  // Joins without a cookie, once, which saves a round trip. A relay takes few of those, so it is
  // for a client whose block waits. The hellos go on beside it.
  void join_early(wire::Outbox& outbox, std::span<const wire::Path> paths, Instant now);
  // Call while there is no session, or it is outdated or goes unanswered. `urgent`: how many relays
  // are being tried if none answers, and otherwise 0.
  Instant advance(wire::Outbox& outbox, std::span<const wire::Path> paths, size_t urgent,
                  Instant now);

 private:
  struct Joining {
    wire::JoinSecret secret;
    wire::Join message;
    size_t path = 0;
    uint32_t tries = 0;
  };

  bool begin_join(const wire::PublicKey& key, const wire::Cookie& cookie);
  bool awaits_cookie() const { return joining_ && joining_->message.cookie == 0; }
  size_t next_path(size_t paths) const;

  wire::KeyPair keys_;  // the relay's
  wire::Entropy& entropy_;
  bool is_pool_;
  bool is_outdated_ = false;
  std::optional<wire::Session> session_;
  std::optional<wire::Session> other_;
  std::optional<wire::Session> former_;
  std::unique_ptr<Joining> joining_;
  uint64_t hello_nonce_;
  Duration rtt_{};
  uint32_t hellos_ = 0;
  uint32_t quick_joins_ = 0;
  uint32_t doubts_ = 0;  // cookies that named another key since the ticket last worked
  Instant joined_early_ = kNever;
  Instant send_at_ = kLongAgo;
};

}  // namespace tessera::client

// Long-term keys. One Ed25519 key both signs and, in its X25519 form, agrees session secrets.
#pragma once

#include "base/bytes.h"
#include "wire/envelope.h"

namespace tessera::wire {

using Seed = std::array<uint8_t, 32>;
using Signature = std::array<uint8_t, 64>;

struct PublicKey {
  std::array<uint8_t, 32> bytes{};

  auto operator<=>(const PublicKey&) const = default;
  // The epoch of the tickets that this key issues. Never 0.
  uint16_t epoch() const;
  bool verify(ByteView message, const Signature& signature) const;
};

class SecretKey {
 public:
  SecretKey() = default;
  explicit SecretKey(const Seed& seed);
  static Seed random_seed();

  const PublicKey& public_key() const { return public_; }
  Signature sign(ByteView message) const;
  // The secret from which this key's tickets derive theirs.
  Secret master_secret() const;
  // The X25519 secret shared with `other`; nothing if `other` is not a sound key.
  std::optional<Seed> agree(const PublicKey& other) const;
  // The same with the one-time key of a join.
  std::optional<Seed> agree_once(const Seed& one_time_public) const;

 private:
  std::array<uint8_t, 64> signing_{};
  Seed agreeing_{};
  PublicKey public_;
};

// A credential with its secret: all that sealing and opening need.
struct Session {
  Credential credential{};
  Secret secret{};
};

// The session in which the roster member `sender` speaks to the relay key `receiver`, from the
// secret that they share. It needs no handshake.
Session member_session(const Seed& shared, const PublicKey& sender, const PublicKey& receiver);

// The session that seals the welcome which answers a join.
Session join_session(const Seed& shared, const Seed& one_time_public);

// A client's side of a join.
struct JoinSecret {
  Seed one_time_public{};
  Session session;
};
std::optional<JoinSecret> start_join(const Seed& randomness, const PublicKey& relay);

}  // namespace tessera::wire

// Authenticates and encrypts a feed between two machines.
//
// 1. The two ends share a secret, which follows from the key of each and the other's public key.
// 2. The front sends a one-time X25519 key under a MAC by that secret, and so does the slow path in
//    answer. A stranger costs the slow path one MAC for each listed front, and gets no byte.
// 3. Each direction's key follows from the secret and from both one-time keys. So a replayed
//    greeting leads nowhere, and a key that is stolen later opens no recorded feed.
// 4. The rest are records of ChaCha20-Poly1305, numbered from 0.
#pragma once

#include "feed/stream.h"

namespace tessera::feed {

class Cipher {
 public:
  enum class End : uint8_t { front, slow_path };
  enum class Fault : uint8_t { none, no_feed, other_version, unknown_key, forged };
  static constexpr size_t kRecordBytes = 60'000;

  // A front has one secret, and a slow path one for each front.
  Cipher(End end, std::vector<wire::Seed> secrets);

  // Takes what it can from `raw`. After a fault the connection must end.
  Fault open(Stream& raw, Stream& plain);
  // Adds the greeting or one record to `raw`, if there is one to send.
  void seal(Stream& plain, Stream& raw);
  // Until then, what is plain must wait.
  bool seals() const { return was_greeted_; }
  // Which of the secrets the other end has, once a record has proven that.
  std::optional<wire::Seed> proven() const;

 private:
  struct Greeting {
    std::array<char, 12> magic{};
    uint32_t version = 0;
    wire::Seed one_time_public{};
    wire::Seed mac{};
  };
  struct Direction {
    wire::Seed key{};
    uint64_t records = 0;
  };
  static Greeting greeting(End from, const wire::Seed& secret, const wire::Seed& one_time_public);
  Fault on_greeting(const Greeting& theirs);

  End end_;
  std::vector<wire::Seed> secrets_;
  wire::Seed one_time_secret_{};
  wire::Seed one_time_public_{};
  bool has_greeted_ = false;
  bool was_greeted_ = false;
  Direction in_;
  Direction out_;
};

std::string_view to_string(Cipher::Fault fault);

}  // namespace tessera::feed

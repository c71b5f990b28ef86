// Whether a client is up to date, and if not, why. docs/clients.md says what to do in each case.
#pragma once

#include <cstdint>
#include <string>

#include "base/time.h"

namespace tessera::client {

enum class Status : uint8_t {
  fresh,     // a relay that hears half of the roster answers, and no block is overdue
  isolated,  // only relays that hear less answer
  stale,
};
std::string_view to_string(Status status);

// Where relays differ, the client gives the latest of these that applies to one: it says the most.
// Some rest on datagrams that anyone on the path could forge, so a reason is for people to read.
enum class Reason : uint8_t {
  none,
  no_answer,
  other_version,
  wrong_keys,
  unknown_pool_key,  // The client follows as a node, so this is also given while it is fresh.
  other_chain,
  relay_not_ready,
  relay_behind,
  relay_isolated,
  small_datagrams_only,
  block_overdue,
  claimed_by_one_relay,  // It may withhold the block or have lost it, so nobody can tell.
  clock_behind,
  slow_disk,  // or a slow listener; only a runner::Runner gives this
};
inline constexpr size_t kReasons = static_cast<size_t>(Reason::slow_disk) + 1;
// The enumerator's name.
std::string_view to_string(Reason reason);
// The same in plain words.
std::string_view explain(Reason reason);

struct Diagnosis {
  Status status = Status::stale;
  Reason reason = Reason::none;  // never `none` unless the status is fresh
  std::string detail;            // a sentence, which names the relays
  // From then on the client is stale, unless it has heard more. It is no part of a comparison.
  Instant proven_until = kNever;

  bool operator==(const Diagnosis& other) const {
    return status == other.status && reason == other.reason && detail == other.detail;
  }
};
// "stale (no_answer): relays 0, 1: no answer"
std::string to_string(const Diagnosis& diagnosis);

}  // namespace tessera::client

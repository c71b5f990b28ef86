// One path to someone who may have blocks, and what has been learned about it.
#pragma once

#include <memory>

#include "transfer/coding/segments.h"
#include "transfer/fetch/path_estimator.h"
#include "transfer/fetch/window.h"
#include "wire/channel.h"

namespace tessera::transfer {

struct Source {
  static constexpr uint8_t kStrikesOfAFailure = 2;  // A refusal is one.
  static constexpr uint8_t kStrikesOut = 2 * kStrikesOfAFailure;
  static constexpr uint8_t kMostStrikes = 2 * kStrikesOut;

  wire::Channel channel;
  std::shared_ptr<Link> link;
  bool usable = false;  // Its owner says that it can be asked now.
  PathEstimator path;
  Duration handicap{};  // Its owner would rather it were spared.
  Duration wait{};      // of its queue, as it last told
  Instant reported = kLongAgo;
  Instant delivered = kLongAgo;  // most of a reply
  // Requests for any block that it has left unanswered since its last data, and when the latest.
  // Answers to polls mend `path`, and say nothing of this.
  uint32_t ignored = 0;
  Instant ignored_at = kLongAgo;

  // Of its last replies, in bytes. Polls and a block's short last piece hardly mend this.
  double asked = 0;
  double brought = 0;
  Instant replied = kLongAgo;

  // Another client. It holds only what it claims, and its uplink may be the bottleneck.
  bool neighbour = false;
  bool guide = false;   // With no relay in reach, it is the way to one.
  Segments stripe = 0;  // that it owns and is fit to be asked for
  uint8_t strikes = 0;  // Each delivery halves them.
  bool lied = false;    // It alone supplied a bad segment.

  void strike(uint8_t count) {
    if (neighbour) strikes = std::min<uint8_t>(strikes + count, kMostStrikes);
  }
  bool delivers(Instant now) const { return now < delivered + 1500ms; }
  // Its last requests have brought next to nothing.
  bool barren(Instant now) const { return !delivers(now) && path.delivery() < 0.25; }
  void note_reply(uint32_t bytes, uint32_t lacking, Instant now) {
    constexpr double kMemory = 15.0 / 16;
    asked = asked * kMemory + bytes;
    brought = brought * kMemory + (bytes - lacking);
    replied = now;
  }
  // It answers, but with no more than half, which the promises call no path.
  bool stints() const { return asked > 0 && 2 * brought <= asked; }
  void note_wait(Duration told, Instant now) { std::tie(wait, reported) = std::pair(told, now); }
  // How long a request would queue there, if nobody has added to the queue since it last said.
  Duration expected_wait(Instant now) const {
    return std::max(reported + std::min(wait, wire::kRequestLife) - now, Duration{});
  }
  // How long its own uplink needs for so many bytes.
  Duration time_for(uint32_t bytes) const { return from_seconds(bytes / path.rate()); }
  // When it should answer.
  Duration cost(Instant now) const { return path.expected_time() + handicap + expected_wait(now); }
};
using SourcePtr = std::shared_ptr<Source>;

// The usable path that should answer soonest; null if none is usable.
inline Source* best_path(std::span<const SourcePtr> paths, Instant now) {
  Source* best = nullptr;
  for (const SourcePtr& path : paths) {
    if (path->usable && (best == nullptr || path->cost(now) < best->cost(now))) best = path.get();
  }
  return best;
}

// A token's low 16 bits number the request. The rest is secret from anyone off the path.
inline constexpr uint64_t kRequestNumberMask = 0xffff;

// The token of data that is sent unasked, from the session in which its sender speaks.
inline uint64_t push_token(const wire::Session& session, const ledger::Hash& block) {
  return wire::siphash(session.secret, block.bytes) | kRequestNumberMask;
}
inline bool is_push_token(uint64_t token) { return (~token & kRequestNumberMask) == 0; }

}  // namespace tessera::transfer

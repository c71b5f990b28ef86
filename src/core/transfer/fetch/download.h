// Getting one block, as one BlockInfo describes it, from any number of sources.
//
// With known transactions it fetches the sketch first, and then only the ranges that are left. Each
// request goes to the source that should answer soonest, by its path's estimator and its queue. A
// request ends with its last datagram or at its deadline, and what it did not bring is asked for
// again. A neighbour is asked only for the segments that it has claimed.
//
// If the finished body is not the header's, the segments that match their digests are kept, and the
// rest comes from one source at a time, with no sketch. A source that alone supplied a bad segment
// has lied, and is dropped. So a tampered path, a lying source or a short-id collision costs a
// round trip or two, and nothing is ever held against the block's hash.
#pragma once

#include "transfer/coding/partial_part.h"
#include "transfer/coding/segments.h"
#include "transfer/counters.h"
#include "transfer/fetch/source.h"
#include "transfer/fetch/sparing.h"

namespace tessera::transfer {

// A source's word that it holds the block as described.
struct Claim {
  uint64_t push_token = 0;  // If not 0, it is sending some unasked, under this token.
  uint32_t tail_bytes = 0;  // If not 0, that is just this much of the end of the body.
  Segments segments = kAllSegments;
  bool archive = false;       // The block is too old for a relay's cache.
  uint32_t recipe_bytes = 0;  // If not 0, what it sends unasked is a recipe of this size.
};

// How a receiver goes about all its downloads.
struct FetchStyle {
  // It asks for all that the link can carry at once. A pool's requests never queue for long.
  bool eager = false;
  // It serves neighbours, so it checks each segment as soon as that is whole.
  bool passes_on = false;
  // Above 0, its neighbours can carry a herd, for which the relays need this long for each byte.
  double herd_seconds_per_byte = 0;
  // A loss may cost it a round trip, so it asks for nothing twice, and for no repair data.
  bool unhurried = false;
};

class Download {
 public:
  enum class State : uint8_t { running, done, failed };

  Download(const wire::BlockInfo& info, const ledger::Hash& hash, Assembler& assembler,
           FetchCounters& counters, const FetchStyle& style, Instant now);
  Download(const Download&) = delete;
  ~Download();

  // A source that may hold the block.
  void add_source(const SourcePtr& source);
  void add_claim(const SourcePtr& source, Claim claim, Instant now);
  // A relay should start a push by then, which would cross any request.
  void await_push(Instant until) { push_due_ = until; }
  // The only source is now at this address.
  void move_source(const SourcePtr& source, Instant now);
  // The loser of a race takes only what the relays' ports have to spare, until it is nearly due.
  void set_yielding(bool yielding) { yielding_ = yielding; }
  bool yielding() const { return yielding_; }

  // Whether this download takes data with that token as a neighbour's.
  bool is_neighbours(uint64_t token) const;
  // Both return false if the token is not this download's.
  bool on_data(const wire::DataHeader& header, Reader chunks, Instant arrived);
  bool on_status(const wire::RequestStatus& status, Instant arrived);
  // It asks for nothing before `hold_until`.
  Instant advance(Instant now, Instant hold_until = kLongAgo);
  // The assembler knows more transactions than it did, so a sketch may pay now.
  void reconsider_sketch();
  // Neither a sketch nor a recipe is of use to it.
  bool needs_whole_body() const { return !sketch_ && !recipe_ && !filled_; }

  State state() const { return state_; }
  const wire::BlockInfo& info() const { return info_; }
  const ledger::Hash& hash() const { return hash_; }
  Instant started() const { return started_; }
  Instant last_progress() const { return last_progress_; }
  uint32_t bytes_received() const { return bytes_received_; }
  // A relay has said that it holds no such bytes, so the description may be false.
  bool contradicted() const { return contradicted_; }
  // Its last requests have brought nothing, not even word of a queue.
  bool unanswered() const { return futile_requests_ > 1; }
  // It leaves the relays to others for now, so its standing still says nothing of its description.
  bool spares_relays(Instant now) const { return now < sparing_until_; }
  // While running: the body so far, and what it lacks.
  ByteView body() { return body_.buffer().bytes(); }
  const RangeSet& missing() const { return body_.missing(); }
  // With FetchStyle::passes_on, the segments of body() that match their digests. Only a
  // false sketch can take one away again.
  Segments checked() const { return checked_; }

  // When done: the block, and the part of it that known transactions did not give.
  const ledger::BlockPtr& block() const { return block_; }
  const RangeSet& novel() const { return novel_; }
  // When failed: what was wrong with the last body.
  ledger::BodyFault fault() const { return fault_; }

 private:
  using Answer = wire::RequestStatus::State;

  // A source's part in this download.
  struct Feed {
    SourcePtr source;
    uint64_t token = 0;
    uint64_t push_token = 0;
    Instant not_before = kLongAgo;
    Instant reported = kLongAgo;  // when it last told its queue
    // The first of its flights that the latest stall ended, and when that was due, without
    // the margin. If the answer comes after all, the path is slower than was thought.
    uint64_t expired_token = 0;
    Instant expired_due;
    uint32_t bytes_due = 0;
    Segments holds = kAllSegments;
    Segments wrote = 0;  // of the body as it now stands
    // Each halves the chance that it has the right bytes: a denial, or a part in a bad segment.
    uint8_t doubts = 0;
    uint8_t lot = 0;  // differs between receivers, sources and blocks
    bool claimed = false;
    bool archive = false;
    bool lied = false;
  };

  // A request that is outstanding, or a push that is under way.
  struct Flight {
    uint32_t feed = 0;
    uint64_t token = 0;
    wire::Part part = wire::Part::body;
    std::vector<Range> ranges;  // none for a push of unknown content
    bool pushed = false;
    bool acknowledged = false;  // by a status
    bool overtaken = false;     // by the answer to a later one
    uint32_t bytes = 0;
    uint32_t bytes_due = 0;
    uint32_t datagrams = 0;
    Instant sent;
    Instant deadline;
    Instant limit = kNever;  // A trickle of data does not move the deadline past this.
    Duration patience{};
    Link::Train train;
  };

  // What a feed may be asked for now.
  struct Choice {
    Feed* feed = nullptr;
    Segments segments = 0;
  };

  Feed& feed_of(const SourcePtr& source);
  uint32_t index_of(const Feed& feed) const { return static_cast<uint32_t>(&feed - feeds_.data()); }
  void expect_at_most(Flight& flight, uint32_t bytes);
  void take_chunks(Feed& feed, wire::Part part, Reader chunks, Instant arrived);
  static bool has_token(const Feed& feed, uint64_t token);
  Feed* on_late_answer(uint64_t token, Instant arrived);
  void measure_late_data(const Feed& feed, const wire::DataHeader& header, Instant arrived);
  void note_wait(Feed& feed, Duration wait, Instant arrived);
  void on_refusal(Feed& feed, Answer answer, Duration wait, Instant arrived);
  void on_first_data(Flight& flight, Duration wait, Instant arrived);
  void end_flight(size_t index, Instant now);
  void end_all_flights(Instant now);
  void on_timeout(const Flight& flight, Instant now);
  void note_lateness(const Source& source, Duration late);
  bool nearly_done(const Flight& flight) const;
  Instant expiry_of(const Flight& flight) const;
  void expire_flights(Instant now);

  PartialPart* partial_of(wire::Part part);
  void on_filled(RangeSet unknown, Instant now);
  void follow_recipe(Instant now);
  void assemble(Instant now);
  Segments written_by_neighbours() const;
  Segments check_segments();
  void check_body(Instant now);
  void blame(Segments bad);
  void recover_from_bad_body(Segments bad, Instant now);
  Instant forgive(Instant now);

  Instant request_more(Instant now);
  Duration cost_of(const Feed& feed, Instant now) const;
  Segments left_to_relays(Segments lacking, Instant now);
  Choice choose(Instant now, Instant& retry_at, const Feed* except = nullptr);
  uint32_t most_in_flight(const Source& source) const;
  bool in_herd() const { return sparing_ && sparing_->herd(); }
  bool getting_late(Instant now) const;
  bool overdue(Instant now) const;
  bool yields(Instant now) const;
  Duration patience(const Source& source, Instant now) const;
  wire::Haste haste(const Source& source, Instant now) const;
  void note_urgency(const Link& link, uint32_t missing_bytes, Instant now);
  void send_request(Feed& feed, wire::Part part, std::vector<Range> ranges, Instant now);
  void request_repair(Feed& feed, Instant now);

  wire::BlockInfo info_;
  ledger::Hash hash_;
  Assembler& assembler_;
  FetchCounters& counters_;
  FetchStyle style_;
  Instant started_;
  Instant last_progress_;
  uint32_t bytes_received_ = 0;

  std::optional<PartialPart> sketch_;  // until it has been used
  std::optional<PartialPart> recipe_;  // likewise
  PartialPart body_;
  bool filled_ = false;  // The body as it stands owes something to a sketch.
  RangeSet novel_;
  Segments examined_ = 0;
  Segments checked_ = 0;

  std::vector<Feed> feeds_;
  std::vector<Flight> flights_;
  uint64_t late_token_ = 0;
  Link::Train late_train_;
  RangeSet unasked_;
  bool unasked_is_stale_ = true;
  bool contradicted_ = false;
  bool yielding_ = false;
  bool lost_some_ = false;
  bool slow_link_ = false;
  bool early_ = false;
  bool lone_ = false;
  Duration nearest_{};                 // round trip
  std::optional<Duration> last_wait_;  // that any relay reported
  std::optional<Sparing> sparing_;     // once it knows how much it lacks
  Instant sparing_until_ = kLongAgo;
  uint64_t neighbour_bytes_before_;
  Instant push_due_ = kLongAgo;
  Duration leeway_{};  // for neighbours, beyond their paths' margins
  uint8_t first_segment_ = 0;
  bool repair_asked_ = false;
  uint32_t futile_requests_ = 0;  // since the last new byte
  uint16_t next_request_ = 0;

  bool careful_ = false;
  uint8_t sketch_retries_ = 0;
  std::optional<uint32_t> sole_feed_;  // when careful

  State state_ = State::running;
  ledger::BlockPtr block_;
  ledger::BodyFault fault_ = ledger::BodyFault::none;
};

}  // namespace tessera::transfer

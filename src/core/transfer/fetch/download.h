// Getting one block, as one BlockInfo describes it. Each byte of it is wanted, asked or held, and
// this decides of whom to ask what is wanted. Assembly has the bytes and the checks.
//
// 1. A request stands until it is served. Silence, or a promise that has run out, repeats it, which
//    keeps its place. Waits double by Retry.
// 2. It moves only to a supplier that should be twice as quick, and is then withdrawn. A promise
//    that has been broken twice counts as being as far from its end as from its start. A
//    neighbour's failures count against it in later blocks too.
// 3. Upstream is the relay that should answer soonest, a neighbour that has claimed the bytes, or
//    the guide. Until a relay has told its queue few requests are in flight, and behind one fewer.
// 4. In a herd, or with no relay, a node that lacks more than a stripe asks each stripe of one
//    owner, who holds the request until it has the bytes. After two failures the stripe goes
//    upstream. So do a server's own, and any that it is asked for. An owner's long queue moves
//    the stripe to another, twice at most, and counts as half a failure. Once two more owners
//    have failed in silence than have been heard, all stripes go upstream. Wrong bytes count as a
//    failure of the stripe only once they have cost as much time.
// 5. A segment that failed its check has one supplier at a time, so that a second failure names
//    the liar. A liar is asked again only when all others would take a second longer.
// 6. What a supplier has lost of a reply is asked of it again, and reported as lost. The last
//    request to an idle relay has a spare, which hardly queues and is not kept track of.
// 7. A request whose hold has run out takes none of the link's window, since the block may be a
//    lie. Its neighbour is asked for no more until that has the bytes.
// 8. While nothing comes, every other request goes to the sources by turns, whatever they cost.
//    One that has ignored many requests in a row, for any blocks, costs a second more.
//
// Invariants: no byte is in two flights; a feed's and a link's bytes in flight are the sums
// over the flights. requests.cpp has rules 2 to 4, and replies.cpp the others.
#pragma once

#include "transfer/counters.h"
#include "transfer/fetch/assembly.h"
#include "transfer/fetch/suppliers.h"
#include "transfer/tracking/retry.h"

namespace tessera::transfer {

// A source's word that it holds the block as described.
struct Claim {
  uint64_t push_token = 0;  // If not 0, it is sending some unasked, under this token.
  uint32_t tail_bytes = 0;  // If not 0, that is just this much of the end of the body.
  Segments segments = kAllSegments;
  bool archive = false;       // The block is too old for a relay's cache.
  uint32_t recipe_bytes = 0;  // If not 0, what it sends unasked is a recipe of this size.
  std::optional<wire::RelayId> describer;  // The relay that sent or signed the description.
};

class Download {
 public:
  enum class State : uint8_t { running, done, failed };
  // The links that an earlier download is waiting for.
  using FullLinks = std::vector<const Link*>;

  // `suppliers` must outlive it.
  Download(const wire::BlockInfo& info, const ledger::Hash& hash, Assembler& assembler,
           FetchCounters& counters, const Suppliers& suppliers, Instant now);
  Download(const Download&) = delete;
  ~Download();

  // A source that may hold the block.
  void add_source(const SourcePtr& source) { feed_of(source); }
  void add_claim(const SourcePtr& source, Claim claim, Instant now);
  // A relay should start a push by then, which would cross any request.
  void await_push(Instant until);
  void take_checked(wire::Part part, uint32_t offset, ByteView bytes, Instant now) {
    if (assembly_.write(0, false, part, offset, bytes) > 0) last_progress_ = last_headway_ = now;
    unasked_as_of_.reset();
  }
  bool wants_sketch() const { return assembly_.wanted() == wire::Part::sketch; }
  // The only source is now at this address.
  void move_source(const SourcePtr& source, Instant now);
  // Someone waits for these, who may be their owner. Returns whether that is news.
  bool pull(Segments segments, Instant now);
  // Takes back all that stands. The bytes are kept.
  void withdraw_all(Instant now);
  // The assembler knows more transactions than it did, so a sketch may pay now.
  void reconsider_sketch() { assembly_.reconsider_sketch(); }

  // Of its requests that stand in a neighbour's queue, which they may do for seconds.
  uint32_t parked_bytes() const;
  // It may keep one request going, although the link is full with so many bytes of others'.
  void pass_parked(uint32_t bytes) { passes_bytes_ = bytes; }

  // Whether this download takes data with that token as a neighbour's.
  bool is_neighbours(uint64_t token) const;
  // Both return false if the token is not this download's.
  bool on_data(const wire::DataHeader& header, Reader chunks, Instant arrived);
  bool on_status(const wire::RequestStatus& status, Instant arrived);
  // Makes what it can of the data that has come, which may end it.
  void assemble(Instant now);
  // It is made to wait for others, which is not its suppliers' fault.
  void excuse(Instant now) { excused_until_ = std::max(excused_until_, now + kRetryLimit); }
  // While it is running. If it `waits`, it asks for nothing new.
  Instant advance(Instant now, FullLinks& full, bool waits = false);

  State state() const { return state_; }
  const wire::BlockInfo& info() const { return info_; }
  const ledger::Hash& hash() const { return hash_; }
  Instant started() const { return started_; }
  Instant last_progress() const { return last_progress_; }
  // When it last got several datagrams' worth in a short time. A trickle does not count.
  Instant last_headway() const { return last_headway_; }
  // Until then it has a reason to stand still: a supplier's promise, or a full link.
  Instant excused_until() const { return excused_until_; }
  uint32_t bytes_received() const { return bytes_received_; }
  // A relay has said that it holds no such bytes, so the description may be false.
  bool contradicted() const { return contradicted_; }
  // It has taken its bytes over and over, as one of false digests does for as long as it runs. A
  // body with its sketch and its repair data is less than twice the size.
  bool goes_round() const { return bytes_received_ / 3 > info_.body_bytes; }
  // Its last requests have brought nothing, not even word of a queue.
  bool unanswered() const { return futile_requests_ > 1; }
  // Or all who have claimed it have lied, sent next to nothing, or let a hold run out. Or its block
  // is not admitted.
  bool in_doubt() const;
  // A relay has itself claimed the block as described.
  bool described_by_relay() const;

  bool needs_whole_body() const { return assembly_.needs_whole_body(); }
  bool followed_recipe() const { return assembly_.followed_recipe(); }
  ByteView body() { return assembly_.body(); }
  const RangeSet& missing() const { return assembly_.missing(wire::Part::body); }
  Segments checked() const { return assembly_.checked(); }
  // Null until it is done.
  const ledger::BlockPtr& block() const { return block_; }
  const RangeSet& novel() const { return assembly_.novel(); }
  ledger::BodyFault fault() const { return assembly_.fault(); }

 private:
  using Answer = wire::RequestStatus::State;
  using FeedId = uint32_t;
  static constexpr uint8_t kMostDoubts = 5;

  // A source's part in this download.
  struct Feed {
    SourcePtr source;
    uint64_t token = 0;
    uint64_t push_token = 0;
    Instant not_before = kLongAgo;
    Instant asked = kLongAgo;
    Instant last_claim = kLongAgo;  // of more than it had claimed before
    uint32_t bytes_due = 0;
    uint32_t lost = 0;  // datagrams, not yet reported
    Segments holds = 0;
    Segments bound = 0;   // These are asked of it alone.
    Segments failed = 0;  // as their owner
    // Each halves the chance that it has the right bytes: a denial, a silence, a reply that
    // lacks most, or a part in a bad segment.
    uint8_t doubts = 0;
    uint8_t lot = 0;  // differs between receivers, sources and blocks
    bool claimed = false;
    bool archive = false;
    bool lied = false;
    bool owes_sketch = false;  // It has lost some of one.

    void doubt() { doubts = std::min<uint8_t>(doubts + 1, kMostDoubts); }
    bool has_token(uint64_t other) const {
      return is_push_token(other) ? other == push_token
                                  : token != 0 && (other & ~kRequestNumberMask) == token;
    }
  };

  // A request that stands, or a push that is under way or due.
  struct Flight {
    FeedId feed = 0;
    uint64_t token = 0;  // none for a push that is due
    wire::Part part = wire::Part::body;
    std::vector<Range> ranges;  // none for a push of unknown content
    Segments segments = kAllSegments;
    bool pushed = false;
    bool of_owner = false;
    bool answered = false;  // since it was last sent
    bool overdue = false;   // A hold of it has run out.
    uint32_t bytes = 0;
    uint32_t bytes_due = 0;
    uint32_t datagrams = 0;
    uint32_t lost = 0;  // of those, that it reports
    Retry retry;
    Instant began;
    Instant sent;
    Instant acknowledged = kNever;
    Instant promised = kLongAgo;
    Instant deadline;
    Instant limit = kNever;  // Nothing moves the deadline past this.
    Link::Train train;

    bool promise_broken() const { return acknowledged != kNever && retry.times() > 2; }
  };

  struct Rest {
    uint32_t bytes = 0;
    Segments segments = 0;
  };
  // What to ask next, and of whom.
  struct Choice {
    Feed* feed = nullptr;
    Segments segments = 0;
    bool of_owner = false;
    bool by_turn = false;
  };

  Feed& feed_of(const SourcePtr& source);
  FeedId id_of(const Feed& feed) const { return static_cast<FeedId>(&feed - feeds_.data()); }
  void take_hope(Feed& feed, Instant now);
  void on_failure(const Assembly::Failure& failure, Instant now);
  void on_done();

  void expect_at_most(Flight& flight, uint32_t bytes);
  void take_chunks(Feed& feed, wire::Part part, Reader chunks, Instant arrived);
  void note_headway(Instant arrived);
  void on_answer(Flight& flight, Duration wait, Instant arrived);
  void on_first_data(Flight& flight, Duration wait, Instant arrived);
  void on_promise(Flight& flight, Duration wait, Instant arrived);
  void on_refusal(const Flight& flight, Answer answer, Duration wait, Instant arrived);
  Rest undelivered(const Flight& flight) const;
  void leave(const Flight& flight, uint8_t strikes);
  void end_flight(size_t index, Instant now);
  void withdraw(size_t index, Instant now);
  void on_deadline(size_t index, Instant now);
  void review_flights(Instant now);

  std::optional<Duration> last_wait() const;
  Duration cost_of(const Feed& feed, Duration guess, Instant since, Instant now) const;
  Instant ready_at(const Feed& feed) const;
  Segments offered_by(const Feed& feed) const;
  bool is_held(const Flight& flight) const;
  bool is_stuck_at(const Feed& feed) const;
  const Feed* next_in_turn(Segments segments, Instant now) const;
  bool should_move(const Flight& flight, Instant now) const;
  Duration hold_time() const;
  // As long as two of them may take to fail.
  bool owners_have_time(Instant now) const { return now < started_ + 2 * hold_time(); }
  const SourcePtr* owner_of(Segments stripe, Instant now, const Source* but = nullptr) const;
  bool has_quicker_owner(const Flight& flight, Instant now) const;
  Duration owners_wait() const;
  Choice choose_upstream(Segments segments, Instant now, Instant& retry_at);
  Choice choose(Instant now, Instant& retry_at);
  uint32_t most_in_flight(const Source& source) const;
  void send_spare(const Flight& flight, wire::Request request, Instant now);
  void send(Flight& flight, Instant now);
  void start_flight(const Choice& choice, uint32_t bytes, Instant now);
  void update_unasked();
  Instant request_more(Instant now, FullLinks& full);

  wire::BlockInfo info_;
  ledger::Hash hash_;
  FetchCounters& counters_;
  const Suppliers& suppliers_;
  Assembly assembly_;
  State state_ = State::running;
  ledger::BlockPtr block_;
  Instant started_;
  Instant last_progress_;
  Instant last_headway_ = kLongAgo;
  Instant stride_began_ = kLongAgo;
  uint32_t stride_datagrams_ = 0;
  Instant excused_until_ = kLongAgo;
  uint32_t passes_bytes_ = 0;
  uint32_t bytes_received_ = 0;
  uint32_t futile_requests_ = 0;  // since the last new byte
  bool contradicted_ = false;
  bool lost_some_ = false;
  bool repair_asked_ = false;
  bool answered_ = false;      // Data or a promise has come.
  bool went_by_turn_ = false;  // The last request did.
  uint32_t failed_checks_ = 0;
  uint32_t moves_ = 0;  // from one queue to another

  std::vector<Feed> feeds_;
  std::vector<Flight> flights_;
  uint16_t next_request_ = 0;
  RangeSet unasked_;
  std::optional<uint32_t> unasked_as_of_;  // the assembly's revision

  bool striped_ = false;
  Segments pulled_;                           // They come from upstream.
  std::array<uint8_t, kStripes> failures_{};  // of owners, in strikes
  Segments suspect_ = 0;                      // They have failed a check.
};

}  // namespace tessera::transfer

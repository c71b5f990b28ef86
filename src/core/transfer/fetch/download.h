// Getting one block, as one BlockInfo describes it: whatever no push has brought. Each byte is
// wanted, asked or held. Assembly has the bytes and the checks, and Feeds the suppliers.
//
// 1. What is wanted is asked of the supplier that should answer soonest. Until a relay has told its
//    queue few requests are in flight, and behind one fewer. While nothing comes, one is.
// 2. A request stands until it is served. Silence, or a promise that has run out, repeats it, which
//    keeps its place. It moves only to a supplier that should be much quicker, and is withdrawn.
// 3. What a supplier has lost of a reply is asked of it again, and reported as lost. Near the end,
//    what is far or late is hedged: see hedges.cpp.
// 4. After a failed check it asks one supplier at a time, so that the next names the liar. What it
//    has already asked of those who had no part in the failure still counts.
//
// Invariants: no byte is in two requests; a source's and a link's bytes in flight are the sums over
// the flights. requests.cpp sends, replies.cpp takes the answers, and hedges.cpp covers mishaps.
#pragma once

#include "transfer/counters.h"
#include "transfer/fetch/assembly.h"
#include "transfer/fetch/feeds.h"
#include "transfer/fetch/suppliers.h"

namespace tessera::transfer {

// A source's word that it holds the block as described.
struct Claim {
  uint64_t push_token = 0;           // If not 0, it is sending some unasked, under this token.
  uint32_t tail_bytes = 0;           // If not 0, that is just this much of the end of the body.
  Segments segments = kAllSegments;  // With fewer it only tells of the block.
  bool archive = false;              // The block is too old for a relay's cache.
  uint32_t recipe_bytes = 0;         // If not 0, what it sends unasked is a recipe of this size.
  std::optional<wire::RelayId> describer;  // The relay that sent or signed the description.
};

class Download {
 public:
  enum class State : uint8_t { running, done, failed };
  // The links that an earlier download is waiting for.
  using FullLinks = std::vector<const Line*>;

  // `suppliers` must outlive it. An `urgent` one, of a new tip, spends bytes to save round trips.
  Download(const wire::BlockInfo& info, const ledger::Hash& hash, Assembler& assembler,
           FetchCounters& counters, const Suppliers& suppliers, Instant now, bool urgent = true);
  Download(const Download&) = delete;
  ~Download();

  // A source that may hold the block.
  void add_source(const SourcePtr& source) { feeds_.of(source); }
  void add_claim(const SourcePtr& source, Claim claim, Instant now);
  // A relay should start a push by then, which would cross any request.
  void await_push(Instant until) { push_due_ = until; }
  void await_no_push_after(Instant last) { push_due_ = std::min(push_due_, last); }
  // See Feeds::in_herd. A liar ends that.
  void note_herd() { feeds_.in_herd = failed_checks_ == 0; }
  // These have matched a signed digest.
  void take_checked(wire::Part part, uint32_t offset, ByteView bytes, Instant now);
  // The only source is now at this address.
  void move_source(const SourcePtr& source, Instant now);
  // Takes back all that stands. The bytes are kept.
  void withdraw_all(Instant now);
  // The assembler knows more transactions than it did, so a sketch may pay now.
  void reconsider_sketch() { assembly_.reconsider_sketch(); }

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
  void check() const;

  State state() const { return state_; }
  const wire::BlockInfo& info() const { return info_; }
  const ledger::Hash& hash() const { return hash_; }
  const Feeds& feeds() const { return feeds_; }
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
  // Or all who have claimed it have denied it, lied or failed. Or its block is not admitted.
  bool in_doubt() const;
  bool met_a_liar() const { return failed_checks_ > 0; }
  // A relay has itself claimed the block as described.
  bool described_by_relay() const { return described_by_relay_; }

  bool wants_sketch() const { return assembly_.wanted() == wire::Part::sketch; }
  bool needs_whole_body() const { return assembly_.needs_whole_body(); }
  bool followed_recipe() const { return assembly_.followed_recipe(); }
  ByteView body() { return assembly_.body(); }
  const RangeSet& missing() const { return assembly_.missing(wire::Part::body); }
  // Null until it is done.
  const ledger::BlockPtr& block() const { return block_; }
  const RangeSet& novel() const { return assembly_.novel(); }
  ledger::BodyFault fault() const { return assembly_.fault(); }

 private:
  using Answer = wire::RequestStatus::State;

  // A shorter queue is no herd.
  static constexpr Duration kShortQueue = 50ms;

  // A request that stands, or a push that is under way.
  struct Flight {
    uint32_t feed = 0;
    uint64_t token = 0;
    wire::Part part = wire::Part::body;
    std::vector<Range> ranges;  // none for a push of unknown content
    bool answered = false;      // since it was last sent
    bool archive = false;       // as its feed was at first
    uint32_t bytes = 0;
    uint32_t bytes_due = 0;
    uint32_t datagrams = 0;
    uint32_t lost = 0;  // of those, that it reports
    Retry retry;
    uint32_t promises = 0;
    Instant began;
    Instant sent;
    Instant acknowledged = kNever;
    Instant promised = kLongAgo;
    Instant deadline;
    Instant limit = kNever;  // Nothing moves the deadline past this.
    Line::Train train;

    bool pushed() const { return is_push_token(token); }
    bool waits() const { return !pushed() && train.received == 0; }
    bool promise_broken() const { return acknowledged != kNever && retry.times() > 2; }
  };

  void take_chunks(const Feed& feed, wire::Part part, Reader chunks, Instant arrived);
  bool takes(const Feed& feed, wire::Part part, Range range) const;
  void withdraw_if(const std::function<bool(const Flight&)>& is_void, Instant now);
  Segments segments_in(const Flight& flight) const;
  void on_failure(const Assembly::Failure& failure, Instant now);

  void expect_at_most(Flight& flight, uint32_t bytes);
  void settle(Flight& flight);
  void on_answer(Flight& flight, Duration wait, Instant arrived);
  void on_first_data(Flight& flight, Duration wait, Instant arrived);
  void on_promise(Flight& flight, Duration wait, Instant arrived);
  void on_refusal(const Flight& flight, Answer answer, Duration wait, Instant arrived);
  uint32_t undelivered(const Flight& flight) const;
  void end_flight(size_t index, Instant now);
  void on_deadline(size_t index, Instant now);

  bool in_backlog() const { return !urgent_ && !suppliers_.first_in_line; }
  bool is_needless(const Flight& flight, bool due) const;
  // It may not have got there, and would get to another supplier.
  bool is_misplaced(const Flight& flight) const;
  bool move_if_better(size_t index, Instant now);
  void withdraw(size_t index, Instant now);
  bool would_collide(const Source& source, uint32_t bytes, Instant now) const;
  bool has_room(const Feed& feed, uint32_t bytes, Instant now) const;
  bool has_had_its_share(const Feed& relay, uint32_t bytes, Instant now) const;
  void send(Flight& flight, Instant now);
  void start_flight(Feed& feed, uint32_t bytes, Instant now);
  const RangeSet& unasked();
  Instant request_more(Instant now, FullLinks& full);

  static bool loses_by_chance(const Source& source, Instant now);
  std::optional<wire::Request> spare_for(const Flight& flight, wire::Request request, Instant now);
  bool asks_ahead() const;
  bool goes_twice(const Flight& flight, bool is_spared) const;
  Instant hedge_at(const Flight& flight, Instant now);
  Instant hedge(Instant now);

  wire::BlockInfo info_;
  ledger::Hash hash_;
  FetchCounters& counters_;
  const Suppliers& suppliers_;
  bool urgent_;
  bool expects_most_;  // of the block, from a mempool or from pages
  Assembly assembly_;
  State state_ = State::running;
  ledger::BlockPtr block_;
  Instant started_;
  Instant last_progress_;
  Instant last_headway_ = kLongAgo;
  Instant stride_began_ = kLongAgo;
  uint32_t stride_datagrams_ = 0;
  Instant excused_until_ = kLongAgo;
  Instant push_due_ = kLongAgo;
  uint32_t bytes_received_ = 0;
  uint32_t futile_requests_ = 0;  // since the last new byte
  bool described_by_relay_ = false;
  bool contradicted_ = false;
  bool lost_some_ = false;
  bool late_data_ = false;  // Some has come since the last advance(), for no flight.
  bool repair_asked_ = false;
  bool answered_ = false;  // Data or a promise has come.
  uint32_t failed_checks_ = 0;
  uint32_t hedges_ = 0;
  uint32_t moves_ = 0;  // from one queue to another

  Feeds feeds_;
  std::optional<uint32_t> sole_;  // the feed of rule 4
  Segments suspect_ = 0;          // They have failed a check.
  std::vector<Flight> flights_;
  RangeSet unasked_;
  wire::Part unasked_part_ = wire::Part::body;
  std::optional<uint32_t> unasked_as_of_;  // the assembly's revision
};

}  // namespace tessera::transfer

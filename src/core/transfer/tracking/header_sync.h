// Connects the tips and side blocks of signed holdings to a header tree.
//
// If a tip's parent is unknown, the holder's headers are read, from further back each time, until
// it connects. Holders mostly announce the same blocks, so one is asked at first, more after each
// timeout (retry.h), and no others while one extends the chain at full speed.
//
// A neighbour passes on the holdings of several relays, in any order. So the unknown blocks that it
// has named stay sought when other holdings come, until some come after kSilenceLimit. For as long,
// holdings that cannot beat the tree hide no claim that can.
//
// A scan, which the owner orders, may be of a whole chain. It pauses while the holder is read for
// its holdings, and nothing else cuts it short.
//
// Headers off the best chain may be cheap to mine. Each holder may add only so many, and earns more
// as the best chain grows. A header that makes a new best is always taken.
#pragma once

#include "transfer/tracking/header_reader.h"
#include "transfer/tracking/questions.h"

namespace tessera::transfer {

class HeaderSync {
 public:
  class Owner {
   public:
    virtual ~Owner() = default;
    virtual void on_header(const ledger::Entry& entry) = 0;
    // These two come from signed holdings, perhaps more than once.
    virtual void on_tip(HolderId holder, const ledger::Entry& entry, const wire::BlockInfo& info,
                        Instant now) = 0;
    virtual void on_side(HolderId holder, const ledger::Entry& entry) = 0;
    // It was among the holder's headers, which nobody has signed.
    virtual void on_listed(HolderId holder, const ledger::Entry& entry) = 0;
    // A tip this high is better reached from a checkpoint.
    virtual bool is_far(ledger::Height height) const = 0;
    // The tip is far or, if `stranded`, connects nowhere. This is repeated, with backoff.
    virtual void on_unexplained(HolderId holder, const wire::Holdings& holdings, bool stranded,
                                Instant now) = 0;
    // Meanwhile a far holder's headers are not read.
    virtual bool awaits_checkpoint(HolderId holder) const = 0;
    virtual void on_refused(ledger::HeaderVerdict verdict) = 0;
    // Of the best block that is held.
    virtual ledger::Height held_height() const = 0;
  };

  // 450 KB of tree. A branch that is longer before it overtakes the best is unexplained.
  static constexpr uint32_t kMostSideHeaders = 2048;

  // `rationed`: false among relays, which must hold all that their peers do.
  HeaderSync(ledger::HeaderTree& tree, Questions& questions, Owner& owner, bool rationed)
      : tree_(tree), questions_(questions), owner_(owner), rationed_(rationed) {}

  // Returns false if they are the same as the holder's last.
  bool on_holdings(HolderId id, const wire::Holdings& holdings, Instant now);
  void on_headers(HolderId id, const wire::Headers& page, Instant now);
  // `description` must be of the header that it names. Returns whether it is of a side block whose
  // header was sought of this holder. It may have denied that at first.
  bool on_description(HolderId id, const wire::Description& description, Instant now);
  // Within the holder's ration.
  ledger::HeaderVerdict add(HolderId id, const ledger::Header& header, const ledger::Hash& hash);
  void on_removed(HolderId id);
  // Holdings that were connected must be passed in again.
  void on_tree_replaced();
  // Until this is first called, every header is early, and is tried again later.
  void set_clock(WallTime wall) { wall_ = wall; }
  Instant advance(Instant now);

  // Scans the holder's headers from this height, unless it is scanning them already.
  void read(HolderId id, ledger::Height from);
  bool reading(HolderId id) const { return scans_.contains(id); }
  // Some holdings name a side block whose header has not come.
  bool seeks_a_side() const;

 private:
  // A header of the holdings whose parent is unknown.
  struct Orphan {
    ledger::Height read_from = 0;  // or lower
    ledger::Hash parent;
  };
  // Exists while some of a holder's holdings are not in the tree, or it is being read.
  struct Task {
    std::optional<wire::Holdings> holdings;
    // Unknown blocks of its former holdings, with the time at which those were replaced.
    std::vector<std::pair<ledger::Hash, Instant>> formerly_named;
    // The last of them that claimed more work than the tree had.
    std::optional<wire::Holdings> former_claim;
    std::optional<Orphan> orphan;
    std::optional<HeaderReader> reader;
    // Its one timer. A round asks about side blocks, or does what is next for the orphan.
    Retry retry;
    std::optional<uint32_t> turn;   // the rounds that it leaves to other holders of an orphan
    std::optional<uint32_t> depth;  // how far below the known headers the last read started
    uint32_t extended = 0;   // the best chain, by so many headers since `leader_` was last set
    bool stranded = false;   // Even its whole chain connected nothing.
    bool exhausted = false;  // A read has gone as deep as it may, so others need not wait for it.
    bool resting = false;    // Reading starts over in a later round.
    bool saw_early = false;  // A header was early by the local clock.

    // Of `holdings`, which it must have, and the formerly named.
    std::vector<ledger::Hash> sides() const;
  };
  struct Scan {
    ledger::Height next = 0;
    std::optional<HeaderReader> reader;  // unless it pauses
  };
  struct Added {
    bool connects = false;
    bool early = false;  // by the local clock
  };
  struct Account {
    uint64_t holdings = 0;    // a digest of the last
    uint64_t sides_read = 0;  // the inventory at which all its side blocks were read
    uint64_t spent = 0;       // on the scale of earned()
    // The side blocks last asked for. Later holdings, perhaps of another relay, need not name them.
    std::vector<ledger::Hash> sought;
  };

  uint64_t earned();
  Account& account(HolderId id);
  void remember_unknown(Task& task, Instant now) const;
  const wire::Holdings& claim_of(const Task& task) const;
  void connect(HolderId id, Task& task, Instant now);
  // Returns whether the tree has them all.
  bool tell_sides(HolderId id, const Task& task);
  void seek_sides(HolderId id, const Task& task, Instant now);
  HeaderReader reader_from(ledger::Height from, ledger::Height expected_end) const;
  void start_reading(Task& task, ledger::Height from) const;
  Task* task_that_reads(HolderId id);
  Added add_page(HolderId id, const wire::Headers& page, ledger::Height their_height);
  void scan_page(HolderId id, const wire::Headers& page, Instant now);
  void take_page(HolderId id, Task& task, const wire::Headers& page, Instant now);
  uint32_t next_turn() const;
  bool is_led(HolderId id, Instant now) const { return leader_ != id && now < leads_until_; }
  uint64_t first_depth(ledger::Height top) const;
  void read_deeper(HolderId id, Task& task, Instant now);
  Instant seek_parent(HolderId id, Task& task, Instant now);
  Instant advance(HolderId id, Task& task, Instant now);
  Instant advance(HolderId id, HeaderReader& reader, Instant now);

  ledger::HeaderTree& tree_;
  Questions& questions_;
  Owner& owner_;
  bool rationed_;
  std::map<HolderId, Task> tasks_;
  std::map<HolderId, Scan> scans_;
  std::map<HolderId, Account> accounts_;
  uint64_t earned_ = 0;             // It does not fall when a shorter branch wins.
  uint64_t spent_by_departed_ = 0;  // Newcomers inherit it, or a liar would just come again.
  HolderId leader_ = 0;             // It last extended the best chain by a whole reply.
  Instant leads_until_ = kLongAgo;
  ledger::Height last_side_height_ = 0;
  WallTime last_side_at_{};
  WallTime wall_{};
};

}  // namespace tessera::transfer

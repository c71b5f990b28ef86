// The blocks that are wanted, and what each holder has said about each. It decides whom to ask for
// a description and when, and does nothing else.
//
// A block is asked about in rounds, timed by retry.h. Each round asks three times as many holders
// as the last, and those that have not answered go first, so no number of liars or silent holders
// can hide an honest one for long. Rounds go on during a download, since its description may
// be false: ever more rarely, unless it is in doubt. About a *shared* block, each further holder is
// asked once as soon as it can be.
//
// Blocks are taken lowest first, a window at a time. Each holder has a window of its own for the
// blocks that it has *sponsored*, by naming them or a descendant, and the best chain has another. A
// block is taken if it fits into one of its windows, and then counts in all of them. So honest
// holders fill one window together, and blocks that never come fill only their sponsors'.
//
// Each block is in a *lane*, and each lane has such windows of its own, so that old blocks, however
// many and slow, hold up no new one.
//
// A block that a relay has denied may be unavailable, by the rules of hearing.h. While a window is
// full of those, one block in each further window is asked about too. Holders prune from below, so
// the time for which the neighbours have failed to bring that *scout* counts for all below it.
//
// With no relay to ask, a lane of old blocks is *stuck* once neighbours have long denied its
// lowest. A second window then works down from its top, until that is stuck too.
#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/container/small_vector.hpp>

#include "transfer/tracking/hearing.h"
#include "transfer/tracking/verdicts.h"

namespace tessera::transfer {

class BlockTable {
 public:
  // The sponsor of what the owner asks for, and of what departed holders have left.
  static constexpr HolderId kOwner = UINT32_MAX;
  static constexpr HolderId kDeparted = UINT32_MAX - 1;

  // How much may be under way at once.
  struct Window {
    size_t blocks = 0;
    size_t side_blocks = SIZE_MAX;  // among them
    size_t bytes = SIZE_MAX;        // Beyond these no further block is asked about.
    bool news_only = false;         // The other lanes wait.
  };
  enum class State : uint8_t {
    unwanted,  // It leaves the table.
    waiting,   // Its bytes have come, or there is no room for them.
    lacking,
    fetching,
    doubted,  // It is being fetched, but its sources contradict the description, or are silent.
    shared,   // It is being fetched, and each further source would help.
  };
  enum class Lane : uint8_t { news, missed, backlog };
  struct Candidate {
    HolderId id = 0;
    Duration timeout{};
  };
  class Owner {
   public:
    virtual ~Owner() = default;
    virtual State state_of(const ledger::Entry& entry) const = 0;
    // Those that can be asked now, the best first.
    virtual std::vector<Candidate> candidates(const ledger::Entry& entry, Instant now) const = 0;
    // Whether the relays' word that they lack it is final. It is not, for a block that is new.
    virtual bool may_give_up(const ledger::Entry& entry) const = 0;
    virtual bool on_best_chain(const ledger::Entry& entry) const = 0;
    // Of its download, while that gets on.
    virtual size_t bytes_under_way(const ledger::Entry& entry) const = 0;
    virtual Standing standing_of(HolderId id, Instant now) const = 0;
    // Whether the relay's signed tip shows that it has had the block, if it was ever to have it.
    virtual bool has_passed(HolderId relay, const ledger::Entry& entry) const = 0;
    // All but those that are known to be down.
    virtual RelaySet running_relays() const = 0;
    virtual Motion motion_of(const ledger::Entry& entry) const = 0;
    virtual Pruning pruning_of(const ledger::Entry& /*entry*/) const { return {}; }
    // If so it may still leave a crowded table, until it is wanted again.
    virtual bool is_rival(const ledger::Entry& /*entry*/) const { return false; }
  };
  struct Verdict {
    const ledger::Entry* entry = nullptr;
    boost::container::small_vector<HolderId, 8> open_to;  // as in verdicts.h
    RelaySet undenied_by;                                 // They have only defaulted.

    bool operator==(const Verdict&) const = default;
  };
  struct Decisions {
    std::map<HolderId, std::vector<ledger::Hash>> questions;
    std::vector<Verdict> unavailable;  // They have left the table.
    std::vector<HolderId> defaulters;  // Such a block has lapsed, which they had described.
    size_t asked = 0;                  // blocks
    size_t unanswered = 0;             // blocks whose question to one holder timed out
    Instant next = kNever;
  };

  void on_added(HolderId id) { hearing_.on_added(id); }
  void on_removed(HolderId id);
  void clear() {
    rows_.clear();
    sponsored_.clear();
  }

  // Returns false if this sponsor had it wanted already. It stays in its first lane.
  bool want(const ledger::Entry& entry, HolderId sponsor, Lane lane = Lane::news);
  bool contains(const ledger::Entry& entry) const { return find(entry) != nullptr; }
  std::optional<Lane> lane_of(const ledger::Entry& entry) const;
  bool asked(const ledger::Entry& entry, HolderId id) const;
  uint32_t rounds(const ledger::Entry& entry) const { return find(entry)->retry.times(); }
  bool denied(const ledger::Entry& entry, HolderId id) const {
    return said(entry, id, Word::denied);
  }
  bool says_no_more(const ledger::Entry& entry, HolderId id) const {
    const Row* row = find(entry);
    return row != nullptr && row->said.says_no_more(id);
  }
  bool described(const ledger::Entry& entry, HolderId id) const {
    return said(entry, id, Word::described);
  }
  // The holder is likely to have it, whatever it said before.
  void on_listed(const ledger::Entry& entry, HolderId id);
  // One datagram that asks about these has really left.
  void on_sent(HolderId id, std::span<const ledger::Entry* const> entries);
  // It has answered about some block. Returns whether it had been mute.
  bool on_heard(HolderId id);
  bool is_mute(HolderId id) const { return hearing_.is_mute(id); }
  void on_answer(const ledger::Entry& entry, HolderId id, bool held);
  // The pass ends once it has asked about `batch`.
  Decisions advance(const Owner& owner, const Window& window, Instant now, size_t batch = SIZE_MAX);

  size_t size() const { return rows_.size(); }
  bool has_old_blocks() const {
    return !rows_.empty() && rows_.rbegin()->second.lane != Lane::news;
  }
  const ledger::Entry* lowest() const;
  // The lowest of each lane, if it has long been denied or is pruned.
  std::vector<const ledger::Entry*> refused() const;
  bool has_rival(const Owner& owner) const;

 private:
  using Word = Testimony::Word;
  struct Row {
    const ledger::Entry* entry = nullptr;
    Lane lane = Lane::news;
    Testimony said;
    boost::container::small_vector<HolderId, 8> sponsors;
    Retry retry;
    Duration timeout{};
    uint32_t width = 1;     // of the next round
    uint32_t failures = 0;  // downloads that have ended without it
    uint32_t pass = 0;      // the last in which it had room
    bool fetching = false;

    bool is_long_denied() const;
    bool is_stuck() const { return is_long_denied() && !said.denied_by_a_relay(); }
  };
  using Place = std::tuple<Lane, ledger::Height, ledger::Hash>;
  using Rows = std::map<Place, Row>;
  class Loads;

  const Row* find(const ledger::Entry& entry) const;
  Row* find(const ledger::Entry& entry) {
    return const_cast<Row*>(std::as_const(*this).find(entry));
  }
  bool said(const ledger::Entry& entry, HolderId id, Word word) const;
  bool nobody_has(Row& row, State state, const Owner& owner);
  void give_up(const Row& row, Decisions& decisions, Instant now);
  void visit_scouts(Lane lane, ledger::Height above, const Owner& owner, Decisions& decisions,
                    Instant now);
  void visit_from_top(Lane lane, const Window& window, const Owner& owner, Decisions& decisions,
                      Instant now);
  Rows::iterator erase(Rows::iterator it);
  Rows::iterator visit(Rows::iterator it, Loads& loads, const Owner& owner, Decisions& decisions,
                       Instant now);
  Instant advance(Row& row, State state, const Owner& owner, Decisions& decisions, Instant now);
  void ask(Row& row, HolderId id, const Owner& owner, Decisions& decisions);
  void begin_round(Row& row, const Owner& owner, Decisions& decisions, Instant now);

  Rows rows_;
  boost::container::flat_map<HolderId, size_t> sponsored_;  // rows
  Hearing hearing_;
  uint32_t pass_ = 0;
  // The highest that has been given up, in a run of verdicts that still goes on.
  struct {
    ledger::Height height = 0;
    Duration waited{};
    Instant until = kLongAgo;
  } scout_;
};

}  // namespace tessera::transfer

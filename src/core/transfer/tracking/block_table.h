// The blocks that are wanted, and what each holder has said about each. It decides whom to ask for
// a description and when, and does nothing else.
//
// A block is asked about in rounds, timed by retry.h. Each round asks three times as many holders
// as the last, and those that have not answered go first, so no number of liars or silent holders
// can hide an honest one for long. Rounds go on during a download, since its description may
// be false: ever more rarely, unless it is in doubt.
//
// Blocks are taken lowest first, a window at a time. Each holder has a window of its own for the
// blocks that it has *sponsored*, by naming them or a descendant, and the best chain has another. A
// block is taken if it fits into one of its windows, and then counts in all of them. So honest
// holders fill one window together, and blocks that never come fill only their sponsors'.
//
// A block is unavailable once a relay has denied it and every other relay has too, or has been
// silent for kSilenceLimit. Neighbours have no say.
#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/container/small_vector.hpp>

#include "transfer/tracking/holder.h"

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
  };
  enum class State : uint8_t {
    unwanted,  // It leaves the table.
    waiting,   // Its bytes have come, or there is no room for them.
    lacking,
    fetching,
    doubted,  // It is being fetched, but its sources contradict the description, or are silent.
  };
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
    // If so it may still leave a crowded table, until it is wanted again.
    virtual bool is_rival(const ledger::Entry& /*entry*/) const { return false; }
  };
  struct Decisions {
    std::map<HolderId, std::vector<ledger::Hash>> questions;
    std::vector<const ledger::Entry*> unavailable;  // They have left the table.
    size_t asked = 0;                               // blocks
    size_t unanswered = 0;                          // blocks whose question to one holder timed out
    Instant next = kNever;
  };

  void set_relays(const std::vector<HolderId>& relays);
  void on_removed(HolderId id);
  void clear() {
    rows_.clear();
    sponsored_.clear();
  }

  // Returns false if this sponsor had it wanted already.
  bool want(const ledger::Entry& entry, HolderId sponsor);
  bool contains(const ledger::Entry& entry) const {
    return rows_.contains({entry.height, entry.hash});
  }
  bool asked(const ledger::Entry& entry, HolderId id) const;
  uint32_t rounds(const ledger::Entry& entry) const {
    return rows_.at({entry.height, entry.hash}).retry.times();
  }
  bool denied(const ledger::Entry& entry, HolderId id) const {
    return said(entry, id, Word::denied);
  }
  bool described(const ledger::Entry& entry, HolderId id) const {
    return said(entry, id, Word::described);
  }
  // The holder is likely to have it, whatever it said before.
  void on_listed(const ledger::Entry& entry, HolderId id);
  void on_answer(const ledger::Entry& entry, HolderId id, bool held);
  // The pass ends once it has asked about `batch`.
  Decisions advance(const Owner& owner, const Window& window, Instant now, size_t batch = SIZE_MAX);

  size_t size() const { return rows_.size(); }
  const ledger::Entry* lowest() const {
    return rows_.empty() ? nullptr : rows_.begin()->second.entry;
  }

 private:
  // In the order in which they are asked.
  enum class Word : uint8_t { listed, none, denied, described };
  struct Cell {
    Word word = Word::none;
    bool awaited = false;  // It has been asked since it last answered.
  };
  struct Row {
    const ledger::Entry* entry = nullptr;
    boost::container::flat_map<HolderId, Cell> cells;
    boost::container::small_vector<HolderId, 8> sponsors;
    Retry retry;
    Instant first_asked = kNever;
    Duration timeout{};
    uint32_t width = 1;  // of the next round
    bool fetching = false;

    Word word_of(HolderId id) const;
    bool denied_by_a_relay() const;
  };
  using Place = std::pair<ledger::Height, ledger::Hash>;
  class Loads;

  Row* find(const ledger::Entry& entry);
  bool said(const ledger::Entry& entry, HolderId id, Word word) const;
  bool denied_by_all(const Row& row, Instant now) const;
  Instant advance(Row& row, State state, const Owner& owner, Decisions& decisions, Instant now);
  void ask(Row& row, const Owner& owner, Decisions& decisions, Instant now);

  std::map<Place, Row> rows_;
  boost::container::flat_map<HolderId, size_t> sponsored_;  // rows
  // For each relay, since when its word has been needed and it has said nothing about any block.
  boost::container::flat_map<HolderId, Instant> silent_since_;
};

}  // namespace tessera::transfer

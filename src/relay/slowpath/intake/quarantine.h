// Whole blocks that match their headers and are not yet judged. Peers may fetch them; clients can
// neither see nor fetch them.
//
// One block is validated at a time: a child of the tip first, and then the one with most work.
// Either interrupts a side block, as does a write of the floor. Far behind, a child of the tip
// takes a run of small descendants with it, for one sync, and while the relay is silent all that
// have come. A block whose parent is missing, that is
// early by the local clock, or that the store cannot take now, waits and is tried again.
//
// A retry may take long and fail for ever. So it never goes before a new block that leads to more
// work than the tip's, and retries of one rank take turns.
//
// An external validator is shown each block of a side branch once, and judges them when the branch
// overtakes. If it has pruned a block whose hash has two bodies, the block waits for the peers'
// votes (body_votes.h). It is also asked about misfits (store/misfit.h), but only once a second,
// since those can be cheap to make.
//
// A block is looked at when it or its parent changes, and all are five times a second, for the
// clock and for headers that came by other ways. Memory is bounded. Blocks that the validator has
// seen give way first, and come again when their turn is near, so a branch need not fit. Next go
// those that wait for a parent or the clock, highest first; then deep forks, then recent ones, and
// the tip's descendants last. The best header's block stays, to be forwarded, and so does a rival
// of it until the next comes. A block that forks below what the store has kept is dropped.
#pragma once

#include <boost/circular_buffer.hpp>
#include <deque>
#include <future>
#include <ranges>

#include "slowpath/context.h"
#include "slowpath/intake/inventory.h"
#include "slowpath/mesh/floor.h"
#include "transfer/serve/send_queue.h"

namespace tessera::slowpath {

class Quarantine {
 public:
  class Owner {
   public:
    virtual ~Owner() = default;
    // Whether the floor should rise with the next block, to save a second write.
    virtual bool announces() const = 0;
    // A child of the tip has passed validation, and is still to be stored. That may fail.
    virtual void on_valid(const ledger::Entry& /*entry*/, Instant /*now*/) {}
    // The block is in the inventory and the cache.
    virtual void on_accepted(const ledger::Entry& entry, Arrival arrival, Instant now) = 0;
    // It is in the inventory. Called from here for blocks that come back with a lost ancestor.
    virtual void on_held(const ledger::Entry& entry, Instant now) = 0;
    virtual void on_tip_regained(Instant now) = 0;
    virtual void on_invalid(const ledger::Hash& hash, std::string_view reason) = 0;
    virtual void on_body_unknown(const ledger::Hash& hash) = 0;
    // The store has found damage, or a block was pushed out. It may have to be fetched again.
    virtual void on_lost(const ledger::Hash& hash) = 0;
  };
  struct Origin {
    fastpath::SenderKind kind = fastpath::SenderKind::node;
    std::string name;  // for the log
    Duration receiving{};
    bool described = false;  // A peer says that it has validated these bytes.
  };
  // In the line. All but the first are retries.
  enum class Rank : uint8_t { untried, toward_best_header, toward_more_work, idle };
  struct Item {
    Arrival arrival;
    Origin from;
    Instant since;
    Instant retry_at = kLongAgo;
    std::string waits_because;             // empty while only its turn is missing
    bool inconclusive = false;             // An external validator would not judge it.
    bool body_unknown = false;             // It cannot tell whether these are the valid bytes.
    bool vouched = false;                  // The peers have settled for these bytes.
    bool answered = false;                 // The validator has spoken of this misfit.
    const ledger::Entry* entry = nullptr;  // once its header is in the tree
    // It and its waiting ancestors lead down to a validated block, and none is early.
    bool rooted = false;
    ledger::Work shown_work{};  // The most of a descendant that the validator has seen.
    // These three are as of its place in the line.
    bool repairs = false;  // a damaged block
    Rank rank = Rank::untried;
    Instant turn = kLongAgo;
    bool validating = false;
    std::multimap<ledger::Hash, Item*>::iterator among_children;
    std::shared_future<transfer::Objects> coding;  // while it is validated
  };

  Quarantine(Context& context, Inventory& inventory, Floor& floor, Owner& owner)
      : context_(context), inventory_(inventory), floor_(floor), owner_(owner) {}

  // It is about to be added. If it will be validated at once, that begins while it is described.
  void expect(const ledger::BlockPtr& block);
  void add(Arrival arrival, Origin from, Instant now);
  const Item* find(const ledger::Hash& hash) const;
  void vouch_for(const ledger::Hash& hash);
  auto children_of(const ledger::Hash& hash) const {
    const auto [begin, end] = children_.equal_range(hash);
    return std::ranges::subrange(begin, end) | std::views::values;
  }
  // A child of the block that is being validated, if one waits.
  const Item* next_in_line() const;
  // Why the block is invalid, if it is known to be.
  const std::string* verdict_on(const ledger::Hash& hash) const;
  // Why this body is, if a validator has refused it and not its hash.
  const std::string* verdict_on_body(const wire::BlockInfo& info) const;
  void condemn(const ledger::Hash& hash, const std::string& reason, std::string_view sender);
  bool has_room_for(const ledger::Entry& entry) const;
  bool has_room_for_misfit() const;
  // The validator has seen it, and its bytes have given way.
  bool is_shelved(const ledger::Entry& entry) const { return shelved_.contains(&entry); }
  // Whether it has every block of a branch with more work than the tip.
  bool holds_better_tip() const;
  Instant advance(Instant now);

  size_t size() const { return items_.size(); }
  size_t unjudged() const { return inconclusive_items_; }
  bool validating() const { return !validating_.empty(); }
  // Null if none is, or it is only shown again to a validator that has left it unjudged.
  const ledger::Entry* being_judged() const;
  const std::string& held_back_because() const {
    return held_back_because_.empty() ? floor_.trouble() : held_back_because_;
  }

 private:
  using Items = std::map<ledger::Hash, Item>;

  struct GoesBefore {
    bool operator()(const Item* a, const Item* b) const;
  };

  void erase(Item& item);
  void set_inconclusive(Item& item, bool inconclusive);
  void make_room(const Item* added);
  bool extends_tip(const ledger::Entry& entry) const { return entry.parent == &inventory_.tip(); }
  bool is_ready(Item& item, Instant now);
  void ask_about_misfit(Item& item, ledger::HeaderVerdict verdict, Instant now);
  void on_misfit(const ledger::Hash& hash, const store::Outcome& outcome);
  bool is_outdated(const Item& item, Instant now) const;
  Rank rank_of_retry(const Item& item) const;
  void review(Item& item, Instant now);
  void review_children_of(const ledger::Hash& hash);
  void review_changed(Instant now);
  const Item* first_in_line() const;
  void add_run();
  void code_meanwhile(Item& item);
  void validate(Item& item, Instant started);
  void on_outcomes(const std::vector<store::Outcome>& outcomes, Instant now);
  void regain(std::span<const ledger::Header> headers, Instant now);
  void on_unavailable(Item& item, const store::Outcome& outcome, Instant now);
  void on_outcome(Item& item, const store::Outcome& outcome, Instant now);

  Context& context_;
  Inventory& inventory_;
  Floor& floor_;
  Owner& owner_;
  Items items_;
  size_t bytes_ = 0;
  std::multimap<ledger::Hash, Item*> children_;  // by parent, in order of arrival
  std::map<std::pair<ledger::Height, ledger::Hash>, const Item*> by_height_;  // if it has an entry
  size_t bytes_by_height_ = 0;
  size_t inconclusive_items_ = 0;
  size_t inconclusive_bytes_ = 0;
  std::set<const ledger::Entry*> shelved_;  // It grows no faster than the header tree.
  std::set<const Item*, GoesBefore> line_;  // of those that can be validated now
  std::deque<ledger::Hash> changed_;        // to be reviewed
  std::multimap<Instant, ledger::Hash> retries_;
  Instant review_all_at_ = kNever;
  std::vector<Item*> validating_;
  // It halves when the store refuses a run, and doubles with each success. So a run that does not
  // fit the disk is not validated and written again for each of its blocks.
  size_t longest_run_ = SIZE_MAX;
  std::stop_source side_validation_{std::nostopstate};
  Instant validating_since_;
  bool last_was_retry_ = false;
  std::map<ledger::Hash, std::string> verdicts_;
  std::deque<ledger::Hash> verdict_order_;
  boost::circular_buffer<std::pair<wire::BlockInfo, std::string>> wrong_bodies_{64};
  std::set<ledger::Hash> misfits_;  // not yet answered
  Instant next_misfit_at_ = kLongAgo;
  std::string held_back_because_;
  ledger::Hash held_back_;  // The block of which that was last said.
};

}  // namespace tessera::slowpath

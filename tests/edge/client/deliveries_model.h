// Plays a script of blocks, forks, verdicts, new trees and restarts on a Progress and its record,
// and holds them against a user who notes each block and gap that it is told.
#pragma once

#include <ranges>

#include "client/chain/progress.h"
#include "support/script.h"
#include "transfer/header_chains.h"
#include "transfer/tracking/stretch.h"

namespace tessera::client {

class DeliveriesModel final : Listener {
 public:
  explicit DeliveriesModel(Script script) : script_(script) {}

  void run() {
    options_.history = script_.pick({0, 0, 3, 150});
    transfer::grow(world_, world_.root(), 1 + script_.below(200));
    tree_ = window(*world_.best(), script_.pick({1000, 2, 20}));
    // An ordered stream names its start, which may lie above the first tip that is heard.
    if (script_.one_in(3)) {
      named_start_ = world_.best()->height + script_.pick({0, 3, 20});
      options_.memory.record.owe_from(nullptr, named_start_);
    }
    start();
    while (!script_.over()) {
      step();
      check();
    }
    finish();
  }

  Tally tally;

 private:
  using Entry = ledger::Entry;
  using Height = ledger::Height;
  using HeaderTree = ledger::HeaderTree;

  void step() {
    switch (script_.below(16)) {
      case 0:
        now_ += script_.pick<Duration>({100ms, 3s});
        progress_->advance(now_);
        return;
      case 1:
      case 2:
        return hear(mine());
      case 3:
        return hear(*below(*world_.best(), script_.pick({0, 0, 1, 5, 30})));
      case 4:
        return give_up();
      case 5:
        return script_.one_in(3) ? withdraw(script_.below(256)) : give_up();
      case 6:
        return change_root();
      case 7:
        return script_.one_in(3) ? restart() : save();
      case 8:
        return list(mine());
      default:
        return deliver(script_.pick({1, 1, 4, 60}), script_.below(3));
    }
  }

  static const Entry* below(const Entry& top, Height depth) {
    return HeaderTree::ancestor(&top, top.height - std::min(top.height, depth));
  }
  HeaderTree window(const Entry& top, Height depth) const {
    HeaderTree tree(world_.params(), world_.anchor_at(below(top, depth)));
    join(tree, top);
    return tree;
  }
  static bool join(HeaderTree& tree, const Entry& top) {
    std::vector<const Entry*> path;
    const Entry* at = &top;
    for (; at != nullptr && tree.find(at->hash) == nullptr; at = at->parent) path.push_back(at);
    if (at == nullptr) return false;
    for (const Entry* entry : std::views::reverse(path))
      tree.add_checked(entry->header, entry->hash);
    return true;
  }
  const Entry& real(const Entry& entry) const { return *world_.find(entry.hash); }

  const Entry& mine() {
    const Entry* parent = below(*world_.best(), script_.pick({0, 0, 0, 0, 1, 2, 7, 120}));
    if (!ends_.empty() && script_.one_in(5)) parent = ends_[script_.below(256) % ends_.size()];
    const Height behind = world_.best()->height - parent->height;
    const Height count = (script_.one_in(2) ? behind : 0) + script_.pick({1, 1, 1, 3, 40});
    return *ends_.emplace_back(
        transfer::grow(world_, parent, std::min<Height>(count, 200), ends_.size() + 1));
  }

  // As a tracker does: it goes down from a block for as long as the owner wants more.
  bool wants(const Entry& entry) const {
    return progress_->lacks(entry) || progress_->seeks(entry);
  }
  void want(const Entry* at) {
    while (at != nullptr && wants(*at) && wanted_.emplace(at->height, at->hash).second)
      at = at->parent;
  }
  // A relay's headers may come long before its tip connects.
  void list(const Entry& top) {
    if (join(tree_, top)) want(tree_.find(top.hash));
  }
  void hear(const Entry& tip) {
    const bool is_far = tip.height > tree_.best()->height + 30 && script_.one_in(2);
    if (is_far || !join(tree_, tip)) {
      if (tip.work <= tree_.best()->work) return;
      replace(window(tip, script_.pick({2, 20})));
    }
    if (heard_ == nullptr || tip.work > heard_->work) heard_ = &tip;
    progress_->on_tip_heard(*tree_.find(tip.hash));
    want(tree_.find(tip.hash));
  }
  void replace(HeaderTree tree) {
    const Deliveries::Values before = progress_->record().values();
    const HeaderTree old = std::exchange(tree_, std::move(tree));
    wanted_.clear();
    progress_->on_tree_replaced(old);
    const Deliveries::Values& after = progress_->record().values();
    require(before.blocks == after.blocks, "a new tree changes no delivered block");
    if (before.blocks.empty() && !after.start) start_ = std::nullopt;
    ++tally["new trees"];
  }
  void read_older_headers(Height root) {
    const Entry& top = real(*tree_.root());
    replace(transfer::graft(window(top, top.height - root), tree_));
  }
  void end_search_for_fork(bool finds) {
    if (finds) join(tree_, *world_.find(progress_->record().values().settled.front().second));
    progress_->end_search_for_fork();
    ++tally["searches for a fork"];
  }
  void change_root() {
    const Entry& tip = progress_->tip();
    const Height root = tree_.root()->height;
    if (const auto wanted = progress_->wanted_root()) {
      require(*wanted < root, "a wanted root is lower");
      if (!script_.one_in(3)) return read_older_headers(*wanted);
      no_headers_up_to_ = std::max(no_headers_up_to_, root);
      progress_->on_no_older_headers();
      require(!progress_->wanted_root(), "headers that nobody has are not wanted");
    } else if (progress_->seeks_fork()) {
      end_search_for_fork(script_.one_in(2));
    } else if (script_.one_in(2)) {
      read_older_headers(root - std::min(root, script_.below(50)));
    } else if (progress_->owes_nothing() && tip.height > root + 5) {
      replace(transfer::cut_below(tree_, tip, tip.height - 5));
    }
  }

  // `end`: 0 for the lowest, 1 for the highest, 2 for any.
  const Entry* take(uint32_t end) {
    for (const Entry* entry : progress_->take_wanted()) want(entry);
    while (!wanted_.empty()) {
      const size_t index = end == 2 ? script_.below(256) : (wanted_.size() - 1) * end;
      const auto taken =
          wanted_.extract(std::next(wanted_.begin(), static_cast<int>(index % wanted_.size())));
      const Entry* entry = tree_.find(taken.value().second);
      if (wants(*entry)) return entry;
    }
    return nullptr;
  }
  void deliver(int count, uint32_t end) {
    for (const Entry* entry = nullptr; count-- > 0 && (entry = take(end)) != nullptr;) {
      require(in_this_run_.insert(&real(*entry)).second, "no block comes twice in a run");
      tally["gaps filled"] += told_.count(&real(*entry));
      had_.insert(&real(*entry));
      progress_->on_held(*entry, now_);
    }
  }
  void give_up() {
    const uint32_t end = script_.one_in(4) ? 2 : 0;
    for (int count = script_.pick({1, 2, 30}); count > 0; --count) {
      const Entry* entry = take(end);
      if (entry == nullptr) return;
      if (heard_ == nullptr || entry->height + 1 >= heard_->height) return want(entry);
      verdicts_.insert(&real(*entry));
      progress_->on_unavailable(*entry);
    }
  }
  void withdraw(Height from) {
    std::erase_if(verdicts_, [&](const Entry* entry) { return entry->height >= from; });
    no_headers_up_to_ = std::min(no_headers_up_to_, std::max<Height>(from, 1) - 1);
    progress_->withdraw_verdicts({from, UINT32_MAX});
  }

  void save() { progress_->save(options_.memory); }
  void start() {
    wanted_.clear();
    in_this_run_.clear();
    heard_ = nullptr;
    excuses_history_ = !options_.memory.record.has_begun() && options_.history > 0;
    start_ = options_.memory.record.values().start;
    progress_.emplace(tree_, options_, static_cast<Listener&>(*this));
  }
  // The headers and the tip are stored at once, and the record may be old.
  void restart() {
    if (script_.one_in(2)) save();
    if (tip_ != nullptr) {
      options_.memory.tip = tip_->hash;
      options_.memory.record.raise_floor(tip_->work);
    }
    lost_tip_ = tip_ != nullptr && tree_.find(tip_->hash) == nullptr;
    ++tally["restarts"];
    start();
  }

  void on_first_debt() override { save(); }
  void on_tip(const Entry& entry) override {
    require(had_.contains(&real(entry)), "a tip is a delivered block");
    require(tip_ == nullptr || entry.work > tip_->work || (entry.work == tip_->work && lost_tip_),
            "a tip has more work than the last, unless a start has found that one gone");
    lost_tip_ = false;
    tip_ = &real(entry);
    if (first_tip_ == nullptr) first_tip_ = tip_;
  }
  // A gap is of the chain that it has just settled.
  void on_gap(Height first, Height last) override {
    const Entry& settled = real(*progress_->record().last_settled(tree_));
    for (Height height = first; height <= last; ++height) {
      const Entry* entry = HeaderTree::ancestor(&settled, height);
      require(verdicts_.contains(entry) || height <= no_headers_up_to_,
              "a gap is told only on a verdict that stands");
      told_.insert(entry);
    }
    ++tally["gaps"];
    // What lies below headers that nobody has is taken to be of the chain that was delivered.
    if (last <= no_headers_up_to_) unknowable_below_ = std::max(unknowable_below_, first);
  }
  // Whether the user has had, or been told of, all of the chain that it is owed.
  bool is_whole(const Entry& top, bool with_gaps) const {
    for (const Entry* at = &top; at->parent != nullptr; at = at->parent) {
      if (at->height < unknowable_below_) break;
      if (HeaderTree::ancestor(first_tip_, at->height) == at) break;
      if (at->height < std::max(first_tip_->height, named_start_)) break;
      if (!had_.contains(at) && !(with_gaps && told_.contains(at))) return false;
    }
    return true;
  }

  void check() {
    progress_->check();
    const Deliveries::Values& record = progress_->record().values();
    require(!start_ || (record.start && record.start <= start_), "the start only falls");
    tally["starts that fell"] += record.start < start_ ? 1 : 0;
    start_ = record.start;
    require(record.floor >= std::exchange(floor_, record.floor), "the floor only rises");
    const ledger::Work complete = progress_->complete_work();
    if (!progress_->has_tip() || excuses_history_ || complete <= first_tip_->work) return;
    const auto proves = [&](const Entry* end) {
      return end->work >= complete && is_whole(*end, true);
    };
    require(std::ranges::any_of(had_, proves) || std::ranges::any_of(told_, proves),
            "the user lacks no block of some chain with the complete work");
    for (const wire::Range& run : progress_->verdicts().sought.ranges()) {
      const Entry* sought = HeaderTree::ancestor(heard_, run.begin);
      require(sought == nullptr || complete < sought->work, "a block that is sought is lacking");
      ++tally["steps with a gap sought"];
    }
  }

  // With all holders back, fetching what is wanted leaves nothing lacking.
  void finish() {
    const Entry& tip = *transfer::grow(world_, world_.best(), 1, UINT32_MAX);
    hear(tip);
    withdraw(0);
    for (int round = 0; round < 20; ++round) {
      deliver(INT32_MAX, 0);
      if (const auto root = progress_->wanted_root()) read_older_headers(*root);
      if (progress_->seeks_fork()) end_search_for_fork(true);
    }
    check();
    require(tip_ == &tip && progress_->owes_nothing() && progress_->complete_work() == tip.work,
            "it comes to owe nothing");
    require(is_whole(tip, false), "every block above the first tip is delivered");
    for (const Entry* at = &tip;
         at != nullptr && at->height >= std::max(*start_, unknowable_below_); at = at->parent)
      require(had_.contains(at), "every block from the start up is delivered");
  }

  Script script_;
  HeaderTree world_{ledger::ChainParams::regtest()};
  HeaderTree tree_{world_.params()};
  std::vector<const Entry*> ends_;
  Options options_;
  std::optional<Progress> progress_;
  std::set<Deliveries::Place> wanted_;
  Instant now_;
  bool excuses_history_ = false;
  bool lost_tip_ = false;
  std::optional<Height> start_;
  Height named_start_ = 0;
  ledger::Work floor_;

  // These entries are the world's.
  const Entry* heard_ = nullptr;
  const Entry* first_tip_ = nullptr;
  const Entry* tip_ = nullptr;
  std::set<const Entry*> had_;
  std::set<const Entry*> in_this_run_;
  std::set<const Entry*> told_;
  std::set<const Entry*> verdicts_;
  Height no_headers_up_to_ = 0;
  Height unknowable_below_ = 0;
};

}  // namespace tessera::client

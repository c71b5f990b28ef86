#include "runner/runner.h"

#include <atomic>

#include "base/apart.h"
#include "base/log.h"
#include "base/warm_heap.h"
#include "runner/hidden_addresses.h"
#include "runner/ports_file.h"
#include "runner/reporter.h"
#include "runner/risk_file.h"
#include "runner/sockets.h"
#include "runner/submit_queue.h"
#include "runner/tip_guard.h"
#include "transfer/assembler.h"

namespace tessera::runner {
namespace {

// How often the snapshot is taken at least, and the client's memory saved if it changed.
constexpr Duration kHousekeepingPeriod = 1s;
// A block's rivals and their children hold mostly the same transactions, so those stay in the
// mempool until this many more blocks have come.
constexpr size_t kRivalBlocks = 3;
// For the last run's tip to be fetched again. A tip may have waited as long for its ancestors, and
// is owed in 5 s.
constexpr Duration kWaitForLastTip = 2s;

std::unique_ptr<State> open_state(const Options& options) {
  if (options.state.empty()) return nullptr;
  return std::make_unique<State>(options.state, *options.roster);
}

// Null if there is none to repeat, or it is below a later tip whose headers were not kept.
const ledger::Entry* last_tip_of(const State* state) {
  if (state == nullptr || !state->memory().tip) return nullptr;
  const ledger::Entry* tip = state->headers()->find(*state->memory().tip);
  return tip->work >= state->memory().record.values().floor ? tip : nullptr;
}

client::Deliveries owing_from(ledger::Height height, const client::Deliveries& record,
                              const State* state) {
  client::Deliveries::Values values = record.values();
  values.blocks.erase(values.blocks.lower_bound({height, {}}), values.blocks.end());
  client::Deliveries owing(std::move(values));
  owing.owe_from(state != nullptr ? record.last_settled(*state->headers()) : nullptr, height);
  return owing;
}

std::optional<ledger::Height> first_height(const State* state, uint32_t history) {
  if (state == nullptr) return std::nullopt;
  const client::Memory& memory = state->memory();
  if (!memory.tip) return memory.record.values().start;
  const ledger::Height tip = state->headers()->find(*memory.tip)->height;
  return tip - std::min(tip - 1, history);
}

}  // namespace

class Runner::Impl : public Reporter {
 public:
  Impl(Options options, std::unique_ptr<State> state, client::Listener& listener, Delivery delivery)
      : Reporter(state.get(), options, listener, delivery, [this] { stop(); }),
        options_(std::move(options)),
        state_(std::move(state)),
        sockets_(options_, kept_ports_),
        mempool_(options_.mempool_bytes),
        client_(client_options(), open_hidden(), sockets_, assembler_, *this, monotonic_now()),
        root_(*client_.headers().root()) {
    for (size_t i = 0; i < hidden_.size(); ++i) hidden_[i]->attach(client_.hidden(i));
    if (state_ && at_once()) guard_.emplace(state_->floor(), [this] { sockets_.wake(); });
    if (guard_) count_no_tips();
  }

  void run() {
    Apart::Member member(apart_);
    try {
      if (state_ && options_.follow) {
        state_->note({.by_proxy = options_.tcp.proxy.has_value(),
                      .one_address = shows_one_address(options_),
                      .relays_only = !meets_strangers(options_),
                      .addresses = hidden_.empty() ? options_.bind : public_locals(),
                      .hidden = options_.hidden_bind});
      }
      if (options_.from && state_ && !state_->memory().record.has_begun()) on_first_debt();
      report_remembered_tip();
      while (!stopping_) step();
    } catch (...) {
      finish_all();  // The writing threads use the client's entries.
      throw;
    }
    // Not the hidden addresses: leaving at the same instant would show whose they are.
    client_.own().leave(monotonic_now());
    sockets_.flush();
    tell_later_tips();
    keep_house();
    if (guard_) guard_->finish();
    tell_stored_tips();
    finish_all();
  }

  void stop() noexcept {
    stopping_ = true;
    sockets_.wake();
  }

  bool is_stopping() const { return stopping_; }

  void reread_roster() noexcept {
    reread_roster_ = true;
    sockets_.wake();
  }

  void post(Worker::Task task) {
    {
      const std::scoped_lock lock(mutex_);
      posted_.push_back(std::move(task));
    }
    sockets_.wake();
  }

  void add_status(Snapshot& snapshot) const {
    snapshot.diagnosis = status().at(monotonic_now());
    if (snapshot.diagnosis) snapshot.status = snapshot.diagnosis->status;
  }

  Snapshot snapshot() const {
    const std::scoped_lock lock(mutex_);
    Snapshot snapshot = snapshot_;
    add_status(snapshot);
    snapshot.risk = risk_;
    snapshot.tip = stored_tip_.hash;
    snapshot.height = stored_tip_.height;
    snapshot.work = stored_tip_.work;
    return snapshot;
  }

  const ledger::Entry& root() const { return root_; }
  std::shared_ptr<const ledger::Entry> stored_tip() const {
    if (!state_ || !state_->memory().tip) return nullptr;
    return {state_->headers(), state_->headers()->find(*state_->memory().tip)};
  }
  Apart& apart() { return apart_; }
  // For posted tasks.
  client::JoinedClient& client() { return client_; }
  transfer::Mempool& mempool() { return mempool_; }
  SubmitQueue& submissions() { return submissions_; }
  std::vector<Trouble>& hosts_troubles() { return hosts_troubles_; }
  void fetch(const ledger::Hash& block, const Worker::Task& if_unknown) {
    if (if_unknown)
      is_above_root(block) ? void(fetches_.emplace(block, if_unknown)) : soon(if_unknown);
    client_.fetch(block);
  }
  Whereabouts locate(const ledger::Hash& block) {
    Whereabouts found = strays_.locate(block, client_.headers(), client_.has_oldest_headers());
    if (found.base == nullptr && client_.headers().root()->height > 0) client_.reach_back();
    return found;
  }

 private:
  bool is_above_root(const ledger::Hash& block) const {
    const ledger::Entry* entry = client_.headers().find(block);
    return entry != nullptr && entry->parent != nullptr;
  }

  void finish_all() {
    const std::shared_ptr<void> closer(nullptr, [this](void*) { hidden_.clear(); });
    finish();
    for (const auto& hidden : hidden_) hidden->finish();
  }

  std::vector<client::HiddenAddress> open_hidden() {
    std::vector<client::HiddenAddress> addresses;
    const std::vector<wire::Endpoint> locals = sockets_.locals();
    for (const wire::Endpoint& local : std::span(locals).last(options_.hidden_bind.size())) {
      hidden_.push_back(std::make_unique<HiddenState>(options_, local, [this] { stop(); }));
      addresses.push_back(hidden_.back()->address());
      hidden_views_.push_back({.address = local, .blocks_sent = hidden_.back()->blocks_sent()});
    }
    return addresses;
  }

  std::vector<wire::Endpoint> public_locals() const {
    std::vector<wire::Endpoint> locals = sockets_.locals();
    locals.resize(locals.size() - options_.hidden_bind.size());
    return locals;
  }

  client::Options client_options() const {
    client::Memory memory = state_ ? state_->memory() : client::Memory{.relays = options_.tickets};
    if (!options_.catch_up) memory.record = client::Deliveries({.floor = resumed_work_});
    // A ticket would tie what comes by the proxy to the address that it was issued to.
    for (client::Memory::Relay& relay : memory.relays) {
      if (options_.tcp.proxy) relay = {.id = relay.id, .announcement = relay.announcement};
    }
    if (options_.from) memory.record = owing_from(*options_.from, memory.record, state_.get());
    if (!options_.catch_up) memory.tip.reset();
    std::vector<wire::Endpoint> locals = public_locals();
    const auto last_local = static_cast<uint16_t>(locals.size() - 1);
    return {.roster = state_ ? state_->roster() : options_.roster,
            .locals = std::move(locals),
            .pool_key = options_.pool_key,
            .randomness = wire::SecretKey::random_seed(),
            .follow = options_.follow,
            .history = options_.history,
            .headers = state_ ? state_->headers() : nullptr,
            .kept_heights = options_.kept_heights,
            .memory = std::move(memory),
            .serve = options_.serve ? std::optional(client::Serving{last_local, options_.serve_mbit,
                                                                    options_.serve_outside_port,
                                                                    options_.serve_gb_per_day})
                                    : std::nullopt,
            .neighbours = options_.neighbours,
            .relays_only = options_.relays_only,
            .one_address = options_.one_address,
            .forecasts = options_.forecasts,
            .site = options_.site,
            .catch_up = options_.catch_up};
  }

  void report_remembered_tip() {
    if (!state_ || !options_.follow) return;
    on_resumed(resumed_work_);
    if (last_tip_ == nullptr) return;
    if (refetches_tip_) {
      client_.fetch(last_tip_->hash);
      return await_tip(*last_tip_, monotonic_now());
    }
    // It has told of tips ahead of the disk, so the stored one may be lower than the last. It
    // fetches the tip again anyway.
    if (at_once() && !options_.catch_up) return;
    tip_work_ = last_tip_->work;
    has_news_ = true;
    guard_ ? guard_->note(*last_tip_) : soon([this, tip = last_tip_] { observer().on_tip(*tip); });
    repeat_tip(*std::exchange(last_tip_, nullptr), monotonic_now());
  }

  void read_roster() {
    try {
      const wire::RosterPtr roster = options_.read_roster();
      const auto warnings = client_.own().set_roster(roster, monotonic_now());
      client_.share_roster(roster, monotonic_now());
      if (options_.tcp.read_listed) sockets_.tcp().set_listed(options_.tcp.read_listed());
      log_line("the roster was read again");
      for (const std::string& warning : warnings) log_line("warning: {}", warning);
    } catch (const std::exception& error) {
      log_line("the roster stays as it was: {}", error.what());
    }
  }

  void step() {
    for (const auto& task : take_posted()) task();
    if (reread_roster_.exchange(false) && options_.read_roster) read_roster();
    sockets_.drain_into(client_);
    Instant deadline;
    do {
      deadline = client_.advance(monotonic_now(), wall_now());
    } while (start_submissions());
    sockets_.flush();
    deadline = std::min(deadline, sockets_.tcp().advance(std::as_const(client_).own()));
    if (monotonic_now() >= later_tips_due_) tell_later_tips();
    if (monotonic_now() >= housekeeping_due_) keep_house();
    if (has_news_) take_snapshot();  // Before the listener hears of it.
    if (const auto diagnosis = client_.diagnosis()) renew_diagnosis(*diagnosis);
    review_risk();
    tell_stored_tips();
    flush(monotonic_now());
    for (const auto& hidden : hidden_) hidden->flush(monotonic_now());
    keep_heap_warm(2);
    sockets_.wait(std::min({deadline, housekeeping_due_, later_tips_due_}));
  }

  std::vector<Worker::Task> take_posted() {
    const std::scoped_lock lock(mutex_);
    return std::exchange(posted_, {});
  }

  bool start_submissions() {
    bool started = false;
    while (auto next = submissions_.next(monotonic_now())) {
      next->takes_over
          ? client_.withdraw(next->block->hash())
          : client_.submit(std::move(next->block), std::move(next->options), monotonic_now());
      started = true;
    }
    return started;
  }

  void keep_house() {
    housekeeping_due_ = monotonic_now() + kHousekeepingPeriod;
    sockets_.review_lines();
    for (; recent_blocks_.size() > kRivalBlocks; recent_blocks_.pop_front())
      mempool_.remove_mined(*recent_blocks_.front());
    if (state_ && later_tips_.empty()) {
      client::Memory memory = client_.memory();
      if (!options_.follow) memory.record = state_->memory().record;
      remember(std::move(memory));
      for (const auto& hidden : hidden_) hidden->keep_house();
    }
    if (keeps_ports_ && (lacks_ports_.exchange(false) || sockets_.ports() != kept_ports_)) {
      kept_ports_ = sockets_.ports();
      write_soon(
          [this, ports = kept_ports_] { lacks_ports_ = !write_ports(options_.state, ports); });
    }
    take_snapshot();
  }

  // A fall goes ahead of the disk, and so of the lines of the tip that has caused it.
  void review_risk() {
    if (!options_.follow) return;
    const Instant now = monotonic_now();
    const ledger::Entry& tip = client_.tip();
    const std::optional<client::Diagnosis> users = status().at(now);
    const client::RiskWatch::Memory before = risk_watch_.memory();
    const std::optional<client::Risk> risk = risk_watch_.update(
        {client_.headers(), tip, users ? std::optional(users->status) : std::nullopt,
         status().has_told_chain(tip.work), client_.dark_mining(now)},
        now);
    if (risk_file_ && risk_watch_.memory() != before)
      write_soon([this, memory = risk_watch_.memory()] { risk_file_->write(memory); });
    if (risk == risk_) return;
    {
      const std::scoped_lock lock(mutex_);
      risk_ = risk;
    }
    on_risk(risk.value());
  }

  void tell_later_tips() {
    later_tips_due_ = kNever;
    for (const ledger::Hash& tip : std::exchange(later_tips_, {})) {
      last_tip_ = nullptr;
      if (is_above_root(tip)) on_tip(*client_.headers().find(tip));
    }
  }

  void tell_stored_tips() {
    if (!guard_) return;
    guard_->store(monotonic_now());
    for (const ledger::Entry& tip : guard_->take_stored()) {
      show_tip(tip);
      tell_stored(tip);
      later([this, work = tip.work] { count_tip(work); });
    }
  }

  void tell_stored(const ledger::Entry& tip) {
    with_tip(tip, [this, tip] {
      if (options_.on_tip_stored) options_.on_tip_stored(tip);
      observer().on_tip(tip);
    });
  }

  void show_tip(const ledger::Entry& tip) {
    const std::scoped_lock lock(mutex_);
    stored_tip_ = tip;
  }

  void take_snapshot() {
    has_news_ = false;
    const Instant now = monotonic_now();
    const std::scoped_lock lock(mutex_);
    const client::Client& own = std::as_const(client_).own();
    snapshot_ = {std::nullopt,     own.relays(now),  own.counters(), mempool_.size(),
                 own.neighbours(), own.serving(now), own.hops(now)};
    std::vector<client::RelayView> paths = snapshot_.relays;
    std::vector<Trouble> found = hosts_troubles_;
    if (const auto block = client_.kept_in()) found.push_back(keeping_in(*block));
    for (size_t i = 0; i < hidden_.size(); ++i) {
      const client::Client& hidden = client_.hidden(i);
      Snapshot::Hidden& view = hidden_views_[i];
      view.route = hidden.route();
      view.neighbours = hidden.neighbours().size();
      view.relays = hidden.relays(now);
      if (view.blocks_sent > 0) found.push_back(exposure_of(view.address));
      // One that works through neighbours is doing what it is there for.
      if (!hidden.hops(now)) std::ranges::copy(view.relays, std::back_inserter(paths));
      sockets_.show_ports(view.relays);
    }
    sockets_.show_ports(snapshot_.relays);
    snapshot_.hidden = hidden_views_;
    snapshot_.route = client_.route();
    snapshot_.roster_serial = roster_serial_;
    if (options_.watch_lowest_block) snapshot_.lowest_block = client_.lowest_block();
    snapshot_.traffic = sockets_.traffic();
    add_status(snapshot_);
    sockets_.tcp().describe(snapshot_);
    if (std::exchange(hint_, snapshot_.hint).empty() && !hint_.empty()) log_line("hint: {}", hint_);
    for (const Trouble& trouble :
         troubles_.update({snapshot_.route, paths, snapshot_.serving, found}, now)) {
      soon([this, trouble] {
        observer().on_trouble(trouble);
        if (options_.on_trouble) options_.on_trouble(trouble);
      });
    }
    snapshot_.troubles = troubles_.told();
  }

  void on_block(const ledger::BlockPtr& block, const ledger::Entry& entry) override {
    fetches_.erase(entry.hash);
    if (!mempool_.empty()) recent_blocks_.push_back(block);
    if (const auto hidden = client_.hidden_source()) ++hidden_views_[*hidden].blocks_brought;
    has_news_ = true;
    if (last_tip_ != nullptr && entry.hash == last_tip_->hash) {
      on_tip(entry);
      tell_later_tips();
    }
    Reporter::on_block(block, entry);
  }

  // These two filter, since a client that does not catch up has not been told its last tip.
  void on_tip(const ledger::Entry& entry) override {
    const bool is_last = last_tip_ != nullptr ? entry.hash == last_tip_->hash
                                              : unlogged_tip_.value_or(entry.hash) == entry.hash;
    if (entry.work <= tip_work_ || entry.work < resumed_work_) return;
    if (entry.work == resumed_work_ && !is_last) return;
    if (refetches_tip_ && last_tip_ != nullptr && !is_last) {
      later_tips_.push_back(entry.hash);
      later_tips_due_ = std::min(later_tips_due_, monotonic_now() + kWaitForLastTip);
      return await_tip(entry, monotonic_now());
    }
    last_tip_ = nullptr;
    tip_work_ = entry.work;
    has_news_ = true;
    guard_ ? guard_->note(entry) : with_tip(entry, [this, &entry] { show_tip(entry); });
    Reporter::on_tip(entry);
    if (!guard_) tell_stored(entry);
  }

  void on_tip_announced(const ledger::Entry& entry) override {
    if (entry.work > std::max(tip_work_, resumed_work_)) Reporter::on_tip_announced(entry);
  }

  void on_first_debt() override {
    if (state_) begin_record(client_.memory());
  }

  void on_diagnosis(const client::Diagnosis& diagnosis) override {
    has_news_ = true;
    Reporter::on_diagnosis(diagnosis);
  }

  void on_route(client::Route route) override {
    has_news_ = true;
    Reporter::on_route(route);
  }

  void on_announcement(const wire::Announcement& announcement) override {
    has_news_ = true;
    Reporter::on_announcement(announcement);
  }

  void on_neighbours(const std::vector<wire::Endpoint>& known) override {
    std::vector<wire::Endpoint> ports = known;
    std::erase_if(ports, wire::is_stand_in);
    Reporter::on_neighbours(ports);
  }

  void on_roster(const wire::RosterPtr& roster) override {
    roster_serial_ = roster->serial();
    has_news_ = true;
    Reporter::on_roster(roster);
  }

  void on_root(const ledger::Entry& root, const ledger::Entry& tip) override {
    if (state_) replace_headers({client_.headers(), tip});
    Reporter::on_root(root, tip);
    std::erase_if(fetches_, [&](const auto& fetch) {
      const bool is_lost = !is_above_root(fetch.first);
      if (is_lost) later(fetch.second);
      return is_lost;
    });
  }

  void on_forgotten(const std::shared_ptr<const ledger::HeaderTree>& old) override {
    strays_.on_tree_replaced(*old, client_.headers());
    write_soon([this, all = strays_.all()] { state_->log().set_strays(all); });
    Reporter::on_forgotten(old);
  }

  void on_unavailable(const ledger::Entry& entry) override {
    fetches_.erase(entry.hash);
    Reporter::on_unavailable(entry);
  }

  void on_exposed(const wire::Endpoint& address, const ledger::Hash& block) override {
    const auto view = std::ranges::find(hidden_views_, address, &Snapshot::Hidden::address);
    HiddenState& hidden = *hidden_[view - hidden_views_.begin()];
    hidden.on_exposed();
    view->blocks_sent = hidden.blocks_sent();
    has_news_ = true;
    Reporter::on_exposed(address, block);
  }

  void on_delivered(const ledger::Hash& block) override {
    submissions_.delivered(block);
    Reporter::on_delivered(block);
  }

  void on_carried(const ledger::Hash& block) override {
    submissions_.delivered(block);
    Reporter::on_carried(block);
  }

  void on_submitted(const client::SubmitResult& result) override {
    Reporter::on_submitted(result);
    for (auto& done : submissions_.ended(result, monotonic_now())) {
      if (done) soon([done = std::move(done), result = result] { done(result); });
    }
  }

  const Options options_;
  const std::unique_ptr<State> state_;
  // Of earlier runs. The tip is kept until this one has told of a tip.
  const ledger::Work resumed_work_ =
      state_ ? state_->memory().record.values().floor : ledger::Work{};
  const std::optional<ledger::Hash> unlogged_tip_ = state_ ? state_->unlogged_tip() : std::nullopt;
  const ledger::Entry* last_tip_ = last_tip_of(state_.get());
  // Its user has moved its file away, or has named another folder.
  const bool refetches_tip_ = last_tip_ != nullptr && options_.follow && !options_.blocks.empty() &&
                              !exists(block_file(options_.blocks, last_tip_->hash));
  const bool keeps_ports_ = state_ && options_.follow;
  std::vector<wire::Endpoint> kept_ports_ =
      keeps_ports_ ? read_ports(options_.state) : std::vector<wire::Endpoint>();
  std::atomic<bool> lacks_ports_ = false;  // Their write has failed.
  StrayHeaders strays_ = state_ ? StrayHeaders(state_->log().content().strays) : StrayHeaders();
  Sockets sockets_;
  transfer::Mempool mempool_;
  transfer::Assembler assembler_{&mempool_, options_.roster->chain.witness_time};
  std::deque<ledger::BlockPtr> recent_blocks_;
  SubmitQueue submissions_;
  std::multimap<ledger::Hash, Worker::Task> fetches_;  // what to call if its header goes
  std::vector<ledger::Hash> later_tips_;               // that wait for the last run's
  Instant later_tips_due_ = kNever;
  std::vector<std::unique_ptr<HiddenState>> hidden_;
  std::vector<Snapshot::Hidden> hidden_views_;
  client::JoinedClient client_;
  const ledger::Entry& root_;
  // For the snapshot. The client's own may be the root of a new tree, whose block it never had.
  ledger::Entry stored_tip_ =
      last_tip_ != nullptr ? *last_tip_ : ledger::Entry{options_.roster->chain.genesis.hash()};
  ledger::Work tip_work_;  // as told in this run
  std::optional<TipGuard> guard_;
  uint32_t roster_serial_ = (state_ ? state_->roster() : options_.roster)->serial();
  const std::unique_ptr<RiskFile> risk_file_ =
      state_ && options_.follow ? std::make_unique<RiskFile>(options_.state) : nullptr;
  client::RiskWatch risk_watch_{options_.risk,
                                risk_file_ ? risk_file_->stored() : client::RiskWatch::Memory{}};
  std::optional<client::Risk> risk_;
  TroubleWatch troubles_;
  std::vector<Trouble> hosts_troubles_;
  std::string_view hint_;
  Instant housekeeping_due_ = kLongAgo;
  bool has_news_ = false;  // for the snapshot

  std::atomic<bool> stopping_ = false;
  std::atomic<bool> reread_roster_ = false;
  mutable std::mutex mutex_;
  Apart apart_;
  std::vector<Worker::Task> posted_;
  Snapshot snapshot_;
};

Runner::Runner(Options options, client::Listener& listener, Delivery delivery) {
  options = with_tcp_rules(std::move(options));
  auto state = open_state(options);
  if (options.keeper != nullptr)
    options.from = options.keeper->open(first_height(state.get(), options.history),
                                        state ? state->headers().get() : nullptr);
  impl_ = std::make_unique<Impl>(std::move(options), std::move(state), listener, delivery);
}

Runner::~Runner() = default;

void Runner::set_observer(Observer& observer) { impl_->set_observer(observer); }
void Runner::run() { impl_->run(); }
void Runner::stop() noexcept { impl_->stop(); }
bool Runner::is_stopping() const { return impl_->is_stopping(); }
void Runner::reread_roster() noexcept { impl_->reread_roster(); }
Snapshot Runner::snapshot() const { return impl_->snapshot(); }
const ledger::Entry& Runner::root() const { return impl_->root(); }
std::shared_ptr<const ledger::Entry> Runner::stored_tip() const { return impl_->stored_tip(); }
const ledger::HeaderTree& Runner::headers() const { return impl_->client().headers(); }

void Runner::submit(ledger::BlockPtr block, SubmitHandler done, client::SubmitOptions options,
                    uint64_t lane, bool takes_over) {
  SubmitQueue::Submission submission{std::move(block), std::move(options), std::move(done),
                                     takes_over};
  impl_->apart().keep_off_my_core();  // The caller may go on to give the block to its node.
  impl_->post([impl = impl_.get(), lane, submission = std::move(submission)] {
    if (!submission.options.foreign) impl->client().claim(submission.block->hash());
    if (submission.options.claim == wire::Claim::mined)
      impl->client().own().count_as_mined(submission.block->hash(), monotonic_now());
    impl->submissions().push(lane, submission);
  });
}

void Runner::claim(const ledger::Hash& block, bool is_pools) {
  impl_->post([impl = impl_.get(), block, is_pools] {
    impl->client().claim(block, is_pools);
    if (is_pools) impl->client().own().count_as_mined(block, monotonic_now());
  });
}

void Runner::withdraw(const ledger::Hash& block) {
  impl_->post([impl = impl_.get(), block] {
    impl->submissions().withdraw(block);
    impl->client().withdraw(block);
  });
}

void Runner::mine_on(const ledger::Hash& block) {
  impl_->post([impl = impl_.get(), block] { impl->client().own().mine_on(block); });
}

void Runner::add_transactions(std::vector<ledger::TxPtr> transactions, uint64_t source) {
  impl_->post([impl = impl_.get(), source, transactions = std::move(transactions)] {
    for (const ledger::TxPtr& transaction : transactions) impl->mempool().add(transaction, source);
  });
}

void Runner::send_ahead(std::vector<ledger::TxPtr> transactions, client::Audience audience) {
  impl_->post([impl = impl_.get(), audience, transactions = std::move(transactions)] {
    impl->client().own().send_ahead(transactions, monotonic_now(), audience);
  });
}

void Runner::reach_back() {
  impl_->post([impl = impl_.get()] { impl->client().reach_back(); });
}

void Runner::look_at_headers(std::function<void(const ledger::HeaderTree&)> look) {
  impl_->post([impl = impl_.get(), look = std::move(look)] { look(impl->client().headers()); });
}

void Runner::locate(const ledger::Hash& block,
                    std::function<void(const ledger::HeaderTree&, const Whereabouts&)> look) {
  impl_->post([impl = impl_.get(), block, look = std::move(look)] {
    look(impl->client().headers(), impl->locate(block));
  });
}

void Runner::set_troubles(std::vector<Trouble> troubles) {
  impl_->post(
      [impl = impl_.get(), troubles = std::move(troubles)] { impl->hosts_troubles() = troubles; });
}

void Runner::fetch(const ledger::Hash& block, std::function<void()> if_unknown) {
  impl_->post([impl = impl_.get(), block, if_unknown = std::move(if_unknown)] {
    impl->fetch(block, if_unknown);
  });
}

}  // namespace tessera::runner

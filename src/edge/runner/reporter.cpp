#include "runner/reporter.h"

#include <unistd.h>

#include <future>

#include "runner/stored.h"

namespace tessera::runner {
namespace {

// About what a waiting call holds.
constexpr size_t kCallBytes = 256;
// A file costs two flushes, and the file system merges those that wait at the same time.
constexpr size_t kFileWriters = 16;
// A tip may wait twice as long, behind the files of the batch before and then behind its own.
constexpr Duration kFilePatience = 1s;
// So many blocks below the newest tip go ahead with it.
constexpr ledger::Height kNewsDepth = kFileWriters;

template <class Item>
void move_if(std::vector<Item>& from, std::vector<Item>& to, const auto& goes) {
  const auto going = std::ranges::stable_partition(from, std::not_fn(goes));
  std::ranges::move(going, std::back_inserter(to));
  from.erase(going.begin(), going.end());
}

}  // namespace

std::filesystem::path block_file(const std::filesystem::path& directory,
                                 const ledger::Hash& block) {
  return directory / (block.hex() + ".raw");
}

void Reporter::Batch::append(Batch more) {
  std::ranges::move(more.files, std::back_inserter(files));
  if (more.news_above) news_above = more.news_above;
  std::ranges::move(more.records, std::back_inserter(records));
  std::ranges::move(more.calls, std::back_inserter(calls));
  std::ranges::move(more.keeps, std::back_inserter(keeps));
  flushes |= more.flushes;
  if (more.memory) memory = std::move(more.memory);
  bytes += more.bytes;
}

Reporter::Batch Reporter::Batch::take_news(const ledger::Work& above) {
  Batch news{.records = std::exchange(records, {}), .flushes = flushes};
  move_if(files, news.files, [&](const File& file) { return file.work > above; });
  move_if(calls, news.calls, [&](const Call& call) { return call.work > above; });
  news_above.reset();
  return news;
}

Reporter::Reporter(State* state, const Options& options, client::Listener& listener,
                   Runner::Delivery delivery, Worker::Task on_failure)
    : state_(state),
      blocks_(options.blocks),
      on_state_error_(options.on_state_error),
      listener_is_done_(options.listener_is_done),
      sync_listener_(options.sync_listener),
      listener_(listener),
      keeper_(options.keeper),
      delivery_(delivery),
      on_failure_(std::move(on_failure)),
      is_new_(!options.from && (state == nullptr || !state->memory().record.has_begun())) {
  if (blocks_.empty()) return;
  make_directory(blocks_);
  checked(access(blocks_.c_str(), W_OK), "cannot write blocks to " + blocks_.string());
}

Reporter::~Reporter() { close(); }

void Reporter::on_block(const ledger::BlockPtr& block, const ledger::Entry& entry) {
  if (!blocks_.empty()) batch_.files.push_back({block, entry.work});
  if (!blocks_.empty() || !at_once()) batch_.bytes += block->bytes().size();
  if (keeper_ != nullptr)
    batch_.keeps.emplace_back([this, &entry] { keeper_->on_block(nullptr, entry); });
  const bool is_history = first_tip_ && entry.work < first_tip_->work;
  batch_.calls.push_back({[this, block, &entry] { tell_both(&Listener::on_block, block, entry); },
                          is_history ? Call::Of::history : Call::Of::block, entry.work});
}

void Reporter::on_validated(const ledger::Header& header) {
  if (at_once()) listener_.on_validated(header);
}

void Reporter::on_tip_announced(const ledger::Entry& entry) {
  if (std::exchange(is_new_, false)) first_tip_ = entry;
  // The rest of this step may rebuild the whole block, and miners wait.
  if (at_once()) return tell_both(&Listener::on_tip_announced, entry);
  soon([this, &entry] { tell_both(&Listener::on_tip_announced, entry); });
}

bool Reporter::is_stored(const ledger::Entry& tip) const {
  const auto leads_to_it = [&](const ledger::Entry* entry) {
    return ledger::HeaderTree::ancestor(&tip, entry->height) == entry;
  };
  return stored_.tree == nullptr ||
         (leads_to_it(stored_.base) && std::ranges::none_of(stored_.stumps, leads_to_it));
}

void Reporter::on_tip(const ledger::Entry& entry) {
  new_tip_ = entry.work;
  batch_.flushes = true;
  if (!is_stored(entry)) replace_headers({*stored_.tree, entry});
  record([this, &entry](HeaderLog& log) {
    const bool told_anyway = at_once() || on_state_error_;
    told_anyway ? state_->set_tip(entry) : log.set_tip(entry.header);
  });
  if (first_tip_ && entry.work >= first_tip_->work) {
    const ledger::Entry* same = ledger::HeaderTree::ancestor(&entry, first_tip_->height);
    if (same == nullptr || same->hash != first_tip_->hash) first_tip_.reset();
  }
  const ledger::Entry* below = &entry;
  while (below->parent != nullptr && below->height + kNewsDepth > entry.height)
    below = below->parent;
  batch_.news_above = below->work;
  with_tip(entry, [this, &entry] { tell_tip(entry); });
  if (counts_tips_)
    batch_.calls.push_back({[this, &entry] { count_chain(entry.work); }, Call::Of::chain});
  if (!awaits_tip_) return;
  for (Call& call : std::exchange(prompt_.calls, {}))
    batch_.calls.push_back({std::move(call.run), Call::Of::other, entry.work});
}

void Reporter::on_resumed(const ledger::Work& work) {
  soon([this, work] { listener_.on_resumed(work); });
  hand_over();
}

void Reporter::repeat_tip(const ledger::Entry& entry, Instant now) {
  status_.on_tip(entry.work, true, now);
  soon([this, &entry] {
    tell_tip(entry);
    if (counts_tips_) count_chain(entry.work);
  });
}

void Reporter::await_tip(const ledger::Entry& entry, Instant now) {
  status_.on_tip(entry.work, false, now);
  awaits_tip_ = true;
}

void Reporter::begin_record(client::Memory memory) {
  client::Deliveries::Values debt = memory.record.values();
  debt.blocks.clear();
  memory.record = client::Deliveries(debt);
  if (debt.start) memory.record.owe_from(nullptr, *debt.start);
  ++debts_;
  batch_.flushes = true;
  record([this, memory = std::move(memory)](HeaderLog& /*log*/) { state_->begin_record(memory); });
}

void Reporter::on_diagnosis(const client::Diagnosis& diagnosis) {
  status_.on_diagnosis(diagnosis);
  if (keeper_ != nullptr)
    batch_.keeps.emplace_back([this, diagnosis = diagnosis] { keeper_->on_diagnosis(diagnosis); });
}

void Reporter::on_risk(const client::Risk& risk) {
  soon([this, risk] { tell_both(&Listener::on_risk, risk); });
}

void Reporter::on_route(client::Route route) {
  soon([this, route] { tell_both(&Listener::on_route, route); });
}

void Reporter::on_announcement(const wire::Announcement& announcement) {
  const auto copy = std::make_shared<wire::Announcement>(announcement);
  if (keeper_ != nullptr)
    batch_.keeps.emplace_back([this, copy] { keeper_->on_announcement(*copy); });
  soon([this, copy] { tell_both(&Listener::on_announcement, *copy); });
}

void Reporter::on_submitted(const client::SubmitResult& result) {
  soon([this, result = result] { listener_.on_submitted(result); });
}

void Reporter::on_exposed(const wire::Endpoint& address, const ledger::Hash& block) {
  soon([this, address, block] { listener_.on_exposed(address, block); });
}

void Reporter::on_delivered(const ledger::Hash& block) {
  soon([this, block] { listener_.on_delivered(block); });
}

void Reporter::on_carried(const ledger::Hash& block) {
  soon([this, block] { listener_.on_carried(block); });
}

void Reporter::on_contested(const ledger::Hash& block) {
  soon([this, block] { listener_.on_contested(block); });
}

void Reporter::on_unconfirmed(const ledger::Hash& block) {
  soon([this, block] { listener_.on_unconfirmed(block); });
}

// A listener that has fallen behind misses the pages that the client has dropped meanwhile.
void Reporter::on_page(const ledger::BlockPtr& page) {
  soon([this, kept = std::weak_ptr(page)] {
    if (const ledger::BlockPtr held = kept.lock()) listener_.on_page(held);
  });
}

void Reporter::on_held_alone(const ledger::Hash& block) {
  soon([this, block] { listener_.on_held_alone(block); });
}

void Reporter::on_withheld(const ledger::Hash& block, wire::RelayId relay) {
  soon([this, block, relay] { listener_.on_withheld(block, relay); });
}

void Reporter::on_header(const ledger::Entry& entry) {
  record([&entry](HeaderLog& log) { log.add(entry.header); });
  if (keeper_ != nullptr) batch_.keeps.emplace_back([this, &entry] { keeper_->on_header(entry); });
  later([this, &entry] { listener_.on_header(entry); });
}

void Reporter::on_neighbours(const std::vector<wire::Endpoint>& known) {
  soon([this, known] { tell_both(&Listener::on_neighbours, known); });
}

void Reporter::on_roster(const wire::RosterPtr& roster) {
  batch_.flushes = true;
  record([this, roster](HeaderLog& /*log*/) { state_->keep(roster); });
  later([this, roster] { tell_both(&Listener::on_roster, roster); });
}

void Reporter::on_unavailable(const ledger::Entry& entry) {
  if (keeper_ != nullptr)
    batch_.keeps.emplace_back([this, &entry] { keeper_->on_unavailable(entry); });
  soon([this, &entry] { tell_both(&Listener::on_unavailable, entry); });
}

void Reporter::on_gap(ledger::Height first, ledger::Height last) {
  later([this, first, last] { tell_both(&Listener::on_gap, first, last); });
}

void Reporter::on_settled(const ledger::Entry& top, ledger::Height start,
                          const transfer::RangeSet& gaps) {
  if (keeper_ != nullptr)
    batch_.keeps.emplace_back(
        [this, &top, start, gaps = gaps] { keeper_->on_settled(top, start, gaps); });
  later([this, &top, start, gaps] { listener_.on_settled(top, start, gaps); });
}

void Reporter::on_root(const ledger::Entry& root, const ledger::Entry& tip) {
  if (keeper_ != nullptr)
    batch_.keeps.emplace_back([this, &root, &tip] { keeper_->on_root(root, tip); });
  later([this, &root, &tip] { listener_.on_root(root, tip); });
}

// Either of the listener's two queues may be the slower one.
void Reporter::on_forgotten(const std::shared_ptr<const ledger::HeaderTree>& old) {
  record([old](HeaderLog& /*log*/) {});
  const auto tell = [this, old, queues = std::make_shared<int>(2)] {
    if (--*queues == 0) listener_.on_forgotten(old);
  };
  soon(tell);
  later(tell);
}

void Reporter::replace_headers(HeaderLog::Excerpt excerpt) {
  stored_ = {excerpt.source, excerpt.source->find(excerpt.root.header.hash()),
             std::move(excerpt.stumps)};
  record([excerpt = std::move(excerpt)](HeaderLog& log) { log.replace(excerpt); });
}

void Reporter::record(std::function<void(HeaderLog&)> write) {
  if (state_ != nullptr) batch_.records.push_back(std::move(write));
}

void Reporter::soon(Worker::Task call) {
  (at_once() ? batch_ : prompt_).calls.push_back({std::move(call)});
}

void Reporter::flush(Instant now) {
  if (const auto work = std::exchange(new_tip_, std::nullopt)) status_.on_tip(*work, true, now);
  awaits_tip_ = awaits_tip_ && !status_.has_told_a_tip();
  review_status(false, now);
  hand_over();
  if (wait_for_room(status_.deadline(now) - now)) return;
  // Nothing is received meanwhile, so the client cannot know that it is up to date.
  review_status(true, now);
  hand_over();
  while (!wait_for_room(1h)) continue;
}

void Reporter::review_status(bool deaf, Instant now) {
  std::optional<UserStatus::Change> change = status_.review(deaf, now);
  if (!change) return;
  const bool fresh = change->is_fresh();
  awaits_tip_ &= fresh;
  const auto call = [this, change = std::move(*change)] {
    tell_status(status_.on_arrival(change));
  };
  fresh ? batch_.calls.push_back({call, Call::Of::chain}) : soon(call);
}

void Reporter::tell_tip(const ledger::Entry& entry) {
  listener_.on_tip(entry);
  if (counts_tips_) tell_status(status_.on_tip_told(entry.work));
}

void Reporter::count_tip(const ledger::Work& work) {
  tell_status(status_.on_tip_told(work));
  count_chain(work);
}

void Reporter::count_chain(const ledger::Work& work) {
  if (keeper_ == nullptr) tell_status(status_.on_chain_told(work));
}

void Reporter::tell_status(const std::optional<client::Diagnosis>& diagnosis) {
  if (!diagnosis) return;
  const auto before = std::exchange(told_diagnosis_, diagnosis);
  if (before != diagnosis) tell_both(&Listener::on_diagnosis, *diagnosis);
  if (!before || before->status != diagnosis->status) listener_.on_status(diagnosis->status);
}

void Reporter::hand_over() {
  if (at_once()) {
    // It counts these blocks as delivered, which they are not if a call throws.
    std::optional<Remembered> memory = std::exchange(batch_.memory, std::nullopt);
    for (const auto& call : std::exchange(batch_.calls, {})) call.run();
    if (memory && is_listener_done()) batch_.memory = std::move(memory);
  }
  Batch prompt = awaits_tip_ ? Batch{} : std::exchange(prompt_, {});
  if (batch_.empty() && prompt.empty()) return;
  const std::scoped_lock lock(mutex_);
  for (Batch* batch : {&batch_, &prompt}) {
    batch->bytes += batch->calls.size() * kCallBytes;
    backlog_bytes_ += batch->bytes;
  }
  if (!prompt.empty()) teller_.post([this, batch = std::move(prompt)] { tell(batch); });
  if (batch_.empty()) return;
  if (unwritten_.empty()) writer_.post([this] { write(); });
  unwritten_.append(std::exchange(batch_, {}));
}

bool Reporter::wait_for_room(Duration patience) {
  std::unique_lock lock(mutex_);
  return room_.wait_for(lock, patience,
                        [&] { return backlog_bytes_ < kMaxBacklogBytes || failed_; });
}

void Reporter::write() {
  std::unique_lock lock(mutex_);
  Batch batch = std::exchange(unwritten_, {});
  lock.unlock();
  while (!write_files(batch.files, monotonic_now() + kFilePatience)) let_news_overtake(batch);
  write_records(batch);
  if (keeper_ != nullptr) {
    for (const auto& keep : std::exchange(batch.keeps, {})) keep();
    batch.calls.push_back({[this, kept = keeper_->commit()] {
      kept.tell();
      tell_status(status_.on_chain_told(kept.work));
    }});
  }
  teller_.post([this, batch = std::move(batch)] { tell(batch); });
}

// Takes out those that it has written. Returns whether that is all.
bool Reporter::write_files(std::vector<File>& files, Instant until) const {
  if (files.empty()) return true;
  Folder folder(blocks_);
  std::atomic<size_t> begun = 0;
  const auto write_some = [&] {
    for (size_t i = 0; monotonic_now() < until && (i = begun++) < files.size();)
      folder.replace(block_file({}, files[i].block->hash()), files[i].block->bytes());
  };
  std::vector<std::future<void>> helpers;  // One that gets no thread runs in get().
  while (helpers.size() + 1 < std::min(files.size(), kFileWriters))
    helpers.push_back(std::async(std::launch::async | std::launch::deferred, write_some));
  write_some();
  for (auto& helper : helpers) helper.get();
  const auto written = static_cast<ptrdiff_t>(std::min(begun.load(), files.size()));
  files.erase(files.begin(), files.begin() + written);
  return files.empty();
}

void Reporter::write_records(Batch& batch) {
  write_state([&] {
    for (const auto& write : std::exchange(batch.records, {})) write(state_->log());
    if (batch.flushes) state_->flush();
  });
}

void Reporter::let_news_overtake(Batch& batch) {
  std::unique_lock lock(mutex_);
  if (const auto above = unwritten_.news_above ? unwritten_.news_above : batch.news_above) {
    news_above_ = std::max(news_above_, *above);
  } else if (news_above_ == ledger::Work{}) {
    return;
  }
  Batch news = batch.take_news(news_above_);
  news.append(unwritten_.take_news(news_above_));
  if (!batch.holds(Call::Of::block) && !unwritten_.holds(Call::Of::block)) {
    for (Batch* rest : {&batch, &unwritten_})
      move_if(rest->calls, news.calls, [](const Call& call) { return call.of == Call::Of::chain; });
  }
  lock.unlock();
  write_files(news.files, kNever);
  write_records(news);
  teller_.post([this, news = std::move(news)] { tell(news); });
}

void Reporter::tell(const Batch& batch) {
  for (const Call& call : batch.calls) {
    if (call.of == Call::Of::tip) tip_told_ = std::max(tip_told_, call.work);
    if (call.of != Call::Of::tip || call.work == tip_told_) call.run();
  }
  const bool saves = batch.memory && (at_once() || is_listener_done());
  const std::scoped_lock lock(mutex_);
  if (saves && !std::exchange(unsaved_, batch.memory)) writer_.post([this] { save_memory(); });
  backlog_bytes_ -= batch.bytes;
  room_.notify_one();
}

void Reporter::save_memory() {
  std::unique_lock lock(mutex_);
  const Remembered latest = *std::exchange(unsaved_, std::nullopt);
  lock.unlock();
  if (latest.debts != debts_) return;
  write_state([&] {
    if (sync_listener_) sync_listener_();
    state_->save(latest.memory);
    if (std::exchange(state_fails_, false)) on_state_error_("");
  });
}

void Reporter::write_state(const Worker::Task& task) {
  try {
    if (state_ != nullptr) task();
  } catch (const std::runtime_error& error) {
    if (!on_state_error_) throw;
    if (!std::exchange(state_fails_, true)) on_state_error_(error.what());
  }
}

void Reporter::fail() {
  on_failure_();
  const std::scoped_lock lock(mutex_);
  failed_ = true;
  room_.notify_one();
}

void Reporter::finish() {
  const std::shared_ptr<void> closer(nullptr, [this](void*) { close(); });
  awaits_tip_ = false;
  flush(monotonic_now());
  writer_.drain();
  teller_.drain();
  writer_.drain();
}

void Reporter::close() {
  writer_.close();
  teller_.close();
}

}  // namespace tessera::runner

// Takes what the client reports on the receiving thread, and passes it on to the disk and to the
// user's listener. Each of the two has a thread, so that neither holds up the other.
//
// Blocks, headers and tips reach the listener once they are on disk. All else overtakes them, but
// for `fresh`: see UserStatus. The client's memory says which blocks need not be fetched again,
// so it is saved only when the listener has had those. Whenever the client takes on a debt, a
// record that nothing of it was delivered goes to the disk ahead of the next tip, and no earlier
// memory follows that.
//
// Once files have kept the disk busy for a second, the newest tips and blocks go ahead of the rest.
// The tips that they overtake are not told. `fresh` goes with them only past a new client's
// history.
//
// What waits refers to entries of the client's header tree. So a tree that the client has forgotten
// goes behind it in every queue.
#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>

#include "runner/runner.h"
#include "runner/state.h"
#include "runner/user_status.h"
#include "runner/worker.h"

namespace tessera::runner {

class Reporter : public client::Listener {
 public:
  // `state` may be null. `on_failure` is called from another thread.
  Reporter(State* state, const Options& options, client::Listener& listener,
           Runner::Delivery delivery, Worker::Task on_failure);
  ~Reporter() override;

  void on_block(const ledger::BlockPtr& block, const ledger::Entry& entry) override;
  void on_page(const ledger::BlockPtr& page) override;
  void on_validated(const ledger::Header& header) override;
  void on_tip_announced(const ledger::Entry& entry) override;
  void on_tip(const ledger::Entry& entry) override;
  void on_diagnosis(const client::Diagnosis& diagnosis) override;
  void on_risk(const client::Risk& risk) override;
  void on_route(client::Route route) override;
  void on_announcement(const wire::Announcement& announcement) override;
  void on_submitted(const client::SubmitResult& result) override;
  void on_exposed(const wire::Endpoint& address, const ledger::Hash& block) override;
  void on_delivered(const ledger::Hash& block) override;
  void on_carried(const ledger::Hash& block) override;
  void on_contested(const ledger::Hash& block) override;
  void on_unconfirmed(const ledger::Hash& block) override;
  void on_held_alone(const ledger::Hash& block) override;
  void on_withheld(const ledger::Hash& block, wire::RelayId relay) override;
  void on_header(const ledger::Entry& entry) override;
  void on_neighbours(const std::vector<wire::Endpoint>& known) override;
  void on_roster(const wire::RosterPtr& roster) override;
  void on_unavailable(const ledger::Entry& entry) override;
  void on_gap(ledger::Height first, ledger::Height last) override;
  void on_settled(const ledger::Entry& top, ledger::Height start,
                  const transfer::RangeSet& gaps) override;
  void on_root(const ledger::Entry& root, const ledger::Entry& tip) override;
  void on_forgotten(const std::shared_ptr<const ledger::HeaderTree>& old) override;
  void on_resumed(const ledger::Work& work) override;
  // The state is to hold this instead of all earlier headers. Later tips must be of the same tree,
  // until the next call.
  void replace_headers(HeaderLog::Excerpt excerpt);
  void begin_record(client::Memory memory);
  // The last run's tip, which is on disk.
  void repeat_tip(const ledger::Entry& entry, Instant now);
  // Or it is being fetched again. Nothing overtakes the next tip, until there is a status to tell.
  void await_tip(const ledger::Entry& entry, Instant now);
  // From now on the user has a tip only once count_tip() says so, where the listener is.
  void count_no_tips() { counts_tips_ = false; }
  void count_tip(const ledger::Work& work);

  void set_observer(Observer& observer) { observer_ = &observer; }
  Observer& observer() const { return *observer_; }

  bool at_once() const { return delivery_ == Runner::Delivery::at_once; }
  // Runs `call` where the listener is: behind what waits for the disk, or ahead of it.
  void later(Worker::Task call) { batch_.calls.push_back({std::move(call)}); }
  // As later(), but it goes ahead with this tip, and is dropped if a better one overtakes it.
  void with_tip(const ledger::Entry& tip, Worker::Task call) {
    batch_.calls.push_back({std::move(call), Call::Of::tip, tip.work});
  }
  void soon(Worker::Task call);
  // On the disk's thread, with the next batch. Only with a state.
  void write_soon(Worker::Task write) {
    record([write = std::move(write)](HeaderLog& /*log*/) { write(); });
  }
  void remember(client::Memory memory) { batch_.memory = {std::move(memory), debts_}; }

  void renew_diagnosis(const client::Diagnosis& diagnosis) { status_.renew(diagnosis); }
  const UserStatus& status() const { return status_; }

  // Ends the batch. Waits while kMaxBacklogBytes are on their way.
  void flush(Instant now);
  // Waits until all is done. Throws if it cannot be.
  void finish();

 private:
  struct Remembered {
    client::Memory memory;
    uint64_t debts = 0;  // that had begun by then
  };
  struct Call {
    // What it tells of: a block, one of a new client's history, a tip, or that nothing is lacking.
    enum class Of : uint8_t { other, block, history, tip, chain };
    Worker::Task run;
    Of of = Of::other;
    ledger::Work work{};
  };
  struct File {
    ledger::BlockPtr block;
    ledger::Work work;
  };
  struct Batch {
    std::vector<File> files;                 // to be written
    std::optional<ledger::Work> news_above;  // Blocks with more may go ahead with its last tip.
    std::vector<std::function<void(HeaderLog&)>> records;
    std::vector<Worker::Task> keeps;  // calls of the keeper
    bool flushes = false;             // Its calls wait until its records are on disk.
    std::vector<Call> calls;
    std::optional<Remembered> memory;
    size_t bytes = 0;

    bool empty() const {
      return files.empty() && records.empty() && keeps.empty() && calls.empty() && !memory;
    }
    void append(Batch more);
    // Takes out the records, and the files and calls of the blocks with more than this work.
    Batch take_news(const ledger::Work& above);
    bool holds(Call::Of kind) const { return std::ranges::count(calls, kind, &Call::of) > 0; }
  };

  template <class Member, class... Values>
  void tell_both(Member call, const Values&... values) {
    (observer_->*call)(values...);
    (listener_.*call)(values...);
  }
  void record(std::function<void(HeaderLog&)> write);
  bool is_stored(const ledger::Entry& tip) const;
  bool is_listener_done() const { return !listener_is_done_ || listener_is_done_(); }
  void fail();
  void close();
  // On the receiving thread.
  void review_status(bool deaf, Instant now);
  void hand_over();
  bool wait_for_room(Duration patience);
  // On the writing thread.
  void write();
  bool write_files(std::vector<File>& files, Instant until) const;
  void write_records(Batch& batch);
  void let_news_overtake(Batch& batch);
  void save_memory();
  void write_state(const Worker::Task& task);
  // On the listener's thread.
  void tell(const Batch& batch);
  void tell_tip(const ledger::Entry& entry);
  void count_chain(const ledger::Work& work);
  void tell_status(const std::optional<client::Diagnosis>& diagnosis);

  State* const state_;
  const std::filesystem::path blocks_;
  const std::function<void(std::string_view)> on_state_error_;
  const std::function<bool()> listener_is_done_;
  const Worker::Task sync_listener_;
  client::Listener& listener_;
  Observer nobody_;
  Observer* observer_ = &nobody_;
  Keeper* const keeper_;
  const Runner::Delivery delivery_;
  const Worker::Task on_failure_;

  Batch batch_;
  Batch prompt_;
  bool awaits_tip_ = false;
  bool counts_tips_ = true;
  bool is_new_;
  std::optional<ledger::Entry> first_tip_;  // of a new client, while the best chain has it
  // What the state lacks of the tree: all that is not above `base`, or descends from a stump.
  struct {
    const ledger::HeaderTree* tree = nullptr;  // null: nothing
    const ledger::Entry* base = nullptr;
    std::vector<const ledger::Entry*> stumps;
  } stored_;
  std::optional<ledger::Work> new_tip_;  // since the last flush
  UserStatus status_;
  std::optional<client::Diagnosis> told_diagnosis_;
  ledger::Work tip_told_;
  std::atomic<uint64_t> debts_ = 0;
  bool state_fails_ = false;
  ledger::Work news_above_;  // Blocks with more have gone ahead, or would have.

  std::mutex mutex_;
  std::condition_variable room_;
  // All that waits for the disk, as one: the slower that is, the fewer flushes each block costs.
  Batch unwritten_;
  std::optional<Remembered> unsaved_;
  size_t backlog_bytes_ = 0;
  bool failed_ = false;

  Worker writer_{[this] { fail(); }};
  Worker teller_{[this] { fail(); }};
};

}  // namespace tessera::runner

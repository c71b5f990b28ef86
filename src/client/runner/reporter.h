// Takes what the client reports on the receiving thread, and passes it on to the disk and to the
// user's listener, a batch at a time. Within a batch the order is: block files, headers and tip,
// the listener, and last the client's memory, whose loss costs only time.
#pragma once

#include "runner/runner.h"
#include "runner/state.h"
#include "runner/worker.h"

namespace tessera::runner {

class Reporter : public client::Listener {
 public:
  // `state` may be null, and `blocks` empty. `on_failure` is called from the writing thread.
  Reporter(State* state, std::filesystem::path blocks, client::Listener& listener,
           Runner::Delivery delivery, Worker::Task on_failure);

  void on_block(const ledger::BlockPtr& block, const ledger::Entry& entry) override;
  void on_tip(const ledger::Entry& entry) override;
  void on_status(client::Status status) override;
  void on_announcement(const wire::Announcement& announcement) override;
  void on_submitted(const client::SubmitResult& result) override;
  void on_delivered(const ledger::Hash& block) override;
  void on_header(const ledger::Entry& entry) override;

  // Runs `call` in its turn among the listener's calls.
  void later(Worker::Task call) { batch_.calls.push_back(std::move(call)); }
  void remember(client::Memory memory) { batch_.memory = std::move(memory); }

  // Ends the batch.
  void flush();
  // Waits until all is done. Throws if it cannot be.
  void finish();

 private:
  struct Batch {
    std::vector<ledger::BlockPtr> blocks;
    std::vector<const ledger::Entry*> headers;
    const ledger::Entry* tip = nullptr;
    std::vector<Worker::Task> calls;
    std::optional<client::Memory> memory;
  };
  // All that wait, as one: the further behind the disk is, the fewer flushes each block costs.
  Batch take_ended();
  void carry_out(const Batch& batch) const;

  State* const state_;
  const std::filesystem::path blocks_;
  client::Listener& listener_;
  const Runner::Delivery delivery_;
  Batch batch_;
  std::mutex mutex_;
  std::vector<Batch> ended_;
  Worker writer_;
};

}  // namespace tessera::runner

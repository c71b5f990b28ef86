#include "runner/reporter.h"

#include <unistd.h>

#include <future>

#include "runner/stored.h"

namespace tessera::runner {
namespace {

// About what a waiting call or header holds.
constexpr size_t kEventBytes = 256;
// A file costs two flushes, and the file system merges those that wait at the same time.
constexpr size_t kFileWriters = 16;

void write_blocks(const std::filesystem::path& directory,
                  std::span<const ledger::BlockPtr> blocks) {
  const auto write_share = [&](size_t first) {
    for (size_t i = first; i < blocks.size(); i += kFileWriters) {
      write_file(block_file(directory, blocks[i]->hash()), blocks[i]->bytes());
    }
  };
  std::vector<std::future<void>> helpers;
  for (size_t first = 1; first < std::min(blocks.size(), kFileWriters); ++first) {
    helpers.push_back(std::async(std::launch::async, write_share, first));
  }
  write_share(0);
  for (auto& helper : helpers) helper.get();
}

}  // namespace

std::filesystem::path block_file(const std::filesystem::path& directory,
                                 const ledger::Hash& block) {
  return directory / (block.hex() + ".raw");
}

Reporter::Reporter(State* state, std::filesystem::path blocks, client::Listener& listener,
                   Runner::Delivery delivery, Worker::Task on_failure)
    : state_(state),
      blocks_(std::move(blocks)),
      listener_(listener),
      delivery_(delivery),
      writer_(kMaxBacklogBytes, std::move(on_failure)) {
  if (blocks_.empty()) return;
  make_directory(blocks_);
  checked(access(blocks_.c_str(), W_OK), "cannot write blocks to " + blocks_.string());
}

void Reporter::on_block(const ledger::BlockPtr& block, const ledger::Entry& entry) {
  batch_.blocks.push_back(block);
  later([this, block, &entry] { listener_.on_block(block, entry); });
}

void Reporter::on_tip(const ledger::Entry& entry) {
  batch_.tip = &entry;
  later([this, &entry] { listener_.on_tip(entry); });
}

void Reporter::on_status(client::Status status) {
  later([this, status] { listener_.on_status(status); });
}

void Reporter::on_announcement(const wire::Announcement& announcement) {
  later([this, copy = std::make_shared<wire::Announcement>(announcement)] {
    listener_.on_announcement(*copy);
  });
}

void Reporter::on_submitted(const client::SubmitResult& result) {
  later([this, result = result] { listener_.on_submitted(result); });
}

void Reporter::on_delivered(const ledger::Hash& block) {
  later([this, block] { listener_.on_delivered(block); });
}

void Reporter::on_header(const ledger::Entry& entry) {
  batch_.headers.push_back(&entry);
  later([this, &entry] { listener_.on_header(entry); });
}

void Reporter::flush() {
  if (batch_.calls.empty() && !batch_.memory) return;
  Batch batch = std::exchange(batch_, {});
  size_t weight = (batch.calls.size() + 1) * kEventBytes;
  for (const auto& block : batch.blocks) weight += block->bytes().size();
  if (delivery_ == Runner::Delivery::at_once) {
    for (const auto& call : std::exchange(batch.calls, {})) call();
  }
  {
    const std::scoped_lock lock(mutex_);
    ended_.push_back(std::move(batch));
  }
  writer_.post([this] { carry_out(take_ended()); }, weight);
}

void Reporter::finish() {
  flush();
  writer_.drain();
}

Reporter::Batch Reporter::take_ended() {
  std::unique_lock lock(mutex_);
  std::vector<Batch> batches = std::exchange(ended_, {});
  lock.unlock();
  Batch all;
  for (Batch& batch : batches) {
    std::ranges::move(batch.blocks, std::back_inserter(all.blocks));
    std::ranges::move(batch.headers, std::back_inserter(all.headers));
    std::ranges::move(batch.calls, std::back_inserter(all.calls));
    if (batch.tip != nullptr) all.tip = batch.tip;
    if (batch.memory) all.memory = std::move(batch.memory);
  }
  return all;
}

void Reporter::carry_out(const Batch& batch) const {
  if (!blocks_.empty()) write_blocks(blocks_, batch.blocks);
  if (state_ != nullptr) {
    for (const ledger::Entry* entry : batch.headers) state_->log().add(entry->header);
    if (batch.tip != nullptr) {
      state_->log().set_tip(batch.tip->header);
      state_->log().flush();
    }
  }
  for (const auto& call : batch.calls) call();
  if (state_ != nullptr && batch.memory) state_->save(*batch.memory);
}

}  // namespace tessera::runner

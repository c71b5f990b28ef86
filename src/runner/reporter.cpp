#include "runner/reporter.h"

#include <unistd.h>

#include "runner/stored.h"

namespace tessera::runner {
namespace {

// About what a waiting call or header holds.
constexpr size_t kEventBytes = 256;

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
  later([this, announcement] { listener_.on_announcement(announcement); });
}

void Reporter::on_submitted(const client::SubmitResult& result) {
  later([this, result] { listener_.on_submitted(result); });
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
  writer_.post([this, batch = std::move(batch)] { carry_out(batch); }, weight);
}

void Reporter::finish() {
  flush();
  writer_.drain();
}

void Reporter::carry_out(const Batch& batch) const {
  if (!blocks_.empty()) {
    for (const auto& block : batch.blocks) {
      write_file(block_file(blocks_, block->hash()), block->bytes());
    }
  }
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

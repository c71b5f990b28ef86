#include "daemon/snapshot_fetch.h"

#include <spdlog/spdlog.h>

namespace tessera::daemon {
namespace {

using snapshot::Download;

// Returns what the disk's fault was, if any.
std::string try_on_disk(const std::function<void()>& action) {
  try {
    action();
    return "";
  } catch (const store::DiskError& error) {
    return error.what();
  }
}

}  // namespace

void SnapshotFetch::receive(wire::RelayId peer, const snapshot::Piece& piece, Instant now) {
  if (!download_ || peer != relay_) return;
  heard_ = true;
  download_->receive(piece, now);
}

void SnapshotFetch::give_up_source(std::string_view why) {
  fault_ = fmt::format("relay {}'s snapshot {}", relay_, why);
  spdlog::warn("{}", fault_);
  answered_ = true;
  download_.reset();
}

void SnapshotFetch::abandon() {
  download_.reset();
  next_source_ = setup_.sources.size();
  answered_ = true;
}

void SnapshotFetch::store(Bytes bytes) {
  busy_ = true;
  const auto fault = std::make_shared<std::string>();
  const uint64_t offset = std::exchange(stored_, stored_ + bytes.size());
  setup_.worker.run(
      [&chain = setup_.chain, offset, bytes = std::move(bytes), fault] {
        *fault = try_on_disk([&] { chain.receive_snapshot(offset, bytes); });
      },
      [this, fault](Instant) {
        busy_ = false;
        if (!fault->empty()) give_up_source("cannot be stored: " + *fault);
      });
}

void SnapshotFetch::install() {
  busy_ = true;
  download_.reset();
  const auto fault = std::make_shared<std::string>();
  const auto sound = std::make_shared<bool>();
  setup_.host.run(
      slowpath::Host::Worker::validation,
      [&chain = setup_.chain, digest = setup_.digest, sound, fault] {
        *fault = try_on_disk([&] { *sound = chain.start_from_snapshot(digest); });
      },
      [this, sound, fault](Instant) {
        busy_ = false;
        if (!fault->empty()) return give_up_source("cannot be stored: " + *fault);
        if (!*sound) {
          const bool passed = setup_.chain.below_best(0).work >= setup_.work;
          return give_up_source(passed ? "is no longer needed"
                                       : "does not have the roster's digest");
        }
        spdlog::info("started at height {} from relay {}'s snapshot of {} bytes",
                     setup_.chain.base().height, relay_, stored_);
        state_ = State::installed;
      });
}

void SnapshotFetch::try_next_source(Instant now) {
  download_.reset();
  if (std::exchange(stored_, 0) > 0) {
    setup_.worker.run([&chain = setup_.chain] { chain.discard_received_snapshot(); },
                      [](Instant) {});
  }
  if (next_source_ == setup_.sources.size()) {
    state_ = answered_ ? State::refused : State::unanswered;
    return;
  }
  const Source& source = setup_.sources[next_source_++];
  relay_ = source.relay;
  download_.emplace(source.channel, setup_.digest, setup_.most_bytes, now);
}

Instant SnapshotFetch::advance(Instant now) {
  while (state_ == State::running) {
    if (download_ && !busy_) {
      if (Bytes bytes = download_->take(); !bytes.empty()) store(std::move(bytes));
    }
    const Instant next = download_ ? download_->advance(now) : kNever;
    const Download::State state = download_ ? download_->state() : Download::State::silent;
    if (busy_ || state == Download::State::running) return next;
    answered_ |= state != Download::State::silent;
    if (state == Download::State::too_large) give_up_source("is too large for the free disk space");
    state == Download::State::complete ? install() : try_next_source(now);
  }
  return kNever;
}

std::string SnapshotFetch::progress() const {
  if (busy_ && !download_) return "it is checking and storing the coin snapshot";
  if (!download_ || download_->total_bytes() == 0) {
    return "it is asking its peers for the roster's coin snapshot";
  }
  return fmt::format("it is fetching the coin snapshot from relay {}: {} of {} MB", relay_,
                     stored_ / 1'000'000, download_->total_bytes() / 1'000'000);
}

}  // namespace tessera::daemon

#include "slowpath/intake/early_checks.h"

namespace tessera::slowpath {
namespace {

using transfer::Range;
using transfer::RangeSet;

// About 75 signatures, or a millisecond on four cores.
constexpr uint32_t kLeastBytes = 16 << 10;
// The threads idle while a job's bytes are parsed, which for this many takes 1.5 ms.
constexpr uint32_t kMostBytes = 256 << 10;
constexpr size_t kMostRanges = 256;
// A transaction that the last job's end cut in two is whole in the next, unless it is longer.
constexpr uint32_t kOverlap = 2 << 10;

}  // namespace

RangeSet& EarlyChecks::taken_of(const ledger::Hash& block) {
  for (auto& [hash, taken] : taken_) {
    if (hash == block) return taken;
  }
  taken_.push_back({block, {}});
  return taken_.back().second;
}

// Nothing until enough has come that neither the mempool nor an earlier job had.
Bytes EarlyChecks::take_arrived(transfer::Download& download) {
  if (download.bytes_received() < kLeastBytes) return {};
  RangeSet arrived = download.novel();
  arrived.remove(download.missing());
  RangeSet& taken = taken_of(download.hash());
  RangeSet fresh = arrived;
  fresh.remove(taken);
  if (fresh.bytes() < kLeastBytes) return {};

  RangeSet widened;
  for (const Range range : fresh.take_front(kMostBytes, kMostRanges)) {
    taken.add(range);
    widened.add({range.begin - std::min(range.begin, kOverlap), range.end + kOverlap});
  }
  Bytes bytes;
  for (const Range range : widened.ranges()) {
    arrived.for_each_within(range, [&](Range part) {
      append(bytes, download.body().subspan(part.begin, part.size()));
    });
  }
  return bytes;
}

void EarlyChecks::start(std::function<void()> work) {
  busy_ = true;
  context_.count("early_checks");
  context_.host.run(Host::Worker::precheck, std::move(work), [this](Instant) { busy_ = false; });
}

void EarlyChecks::advance() {
  if (busy_) return;
  store::Chain& chain = context_.chain;
  if (const Quarantine::Item* next = quarantine_.next_in_line();
      next != nullptr && next->from.kind != fastpath::SenderKind::node &&
      next->arrival.novel.bytes() >= kLeastBytes && next->arrival.prepared->hash() != last_whole_) {
    last_whole_ = next->arrival.prepared->hash();
    return start(
        [&chain, block = next->arrival.prepared->block()] { chain.check_early(block->bytes()); });
  }
  for (const transfer::Fetcher::Job& job : fetcher_.jobs()) {
    if (!job.urgent || !intake_.is_from_member(job)) continue;
    if (Bytes bytes = take_arrived(*job.download); !bytes.empty()) {
      return start([&chain, part = std::move(bytes)] { chain.check_early(part); });
    }
  }
}

}  // namespace tessera::slowpath

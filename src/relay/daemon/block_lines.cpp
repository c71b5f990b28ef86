#include "daemon/block_lines.h"

#include <spdlog/spdlog.h>

namespace tessera::daemon {
namespace {

constexpr unsigned kLinesPerSecond = 10;

}  // namespace

void BlockLines::Limit::advance(Instant now) {
  if (now < ends) return;
  if (lines > kLinesPerSecond) {
    spdlog::info("{} lines about {} were left out", lines - kLinesPerSecond, what);
  }
  lines = 0;
}

bool BlockLines::Limit::allows(Instant now) {
  advance(now);
  if (lines == 0) ends = now + 1s;
  return ++lines <= kLinesPerSecond;
}

void BlockLines::held(const ledger::Entry& entry, Instant now) {
  if (held_.allows(now))
    spdlog::info("holds block {} at height {}", entry.hash.hex(), entry.height);
}

void BlockLines::refused(const slowpath::Refusal& refusal, Instant now) {
  std::pair key(refusal.block, std::string(refusal.sender));
  if (std::ranges::find(logged_, key) != logged_.end()) return;
  if (!(refusal.costs_nothing ? junk_ : invalid_).allows(now)) return;
  logged_.push_back(std::move(key));
  spdlog::warn("rejected block {} from {}: {}", refusal.block.hex(), refusal.sender,
               refusal.reason);
}

void BlockLines::advance(Instant now) {
  for (Limit* limit : {&held_, &invalid_, &junk_}) limit->advance(now);
}

}  // namespace tessera::daemon

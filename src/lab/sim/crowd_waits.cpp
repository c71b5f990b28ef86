#include "sim/crowd_waits.h"

namespace tessera::sim {

CrowdWaits::CrowdWaits(const check::History& history, uint32_t relays, size_t clients,
                       std::vector<Demand> demands, Time end)
    : demands_(std::move(demands)), end_(end), facts_(history, relays, clients, 0) {
  for (const check::BlockFacts& block : facts_.blocks) {
    if (block.submit != nullptr) blocks_.push_back(&block);
  }
}

Time CrowdWaits::due_from(const check::BlockFacts& block, size_t client) const {
  return std::max(block.submit->at, demands_[client].from);
}

Duration CrowdWaits::mesh_time(const check::BlockFacts& block) const {
  Time last{};
  for (const std::vector<Time>& held : block.held)
    last = std::max(last, held.empty() ? end_ : held.front());
  return last - std::min(block.first_given, last);
}

void CrowdWaits::summarise(size_t loaded, Time load_end, CrowdResult& result) const {
  size_t fewest = demands_.size();
  for (size_t number = 0; const check::BlockFacts* block : blocks_) {
    size_t reached = 0;
    for (size_t client = 0; client < demands_.size(); ++client) {
      const Time had = block->have[client];
      const Duration wait = std::min(had, end_) - due_from(*block, client);
      result.longest_wait = std::max(result.longest_wait, wait);
      result.never += had == kForever ? 1 : 0;
      reached += had != kForever && wait <= kClientDeadline ? 1 : 0;
    }
    result.mesh = std::max(result.mesh, mesh_time(*block));
    if (number++ >= loaded) continue;
    fewest = std::min(fewest, reached);
    result.time_to_all = result.longest_wait;
  }
  result.reach = static_cast<double>(fewest) / static_cast<double>(demands_.size());
  result.recovery = recovery(load_end);
}

std::optional<Duration> CrowdWaits::recovery(Time load_end) const {
  constexpr Duration kStep = 100ms;
  const auto many_overdue = [&](Time at) {
    size_t overdue = 0;
    for (size_t client = 0; client < demands_.size(); ++client) {
      overdue += std::ranges::any_of(blocks_, [&](const check::BlockFacts* block) {
        return due_from(*block, client) + kClientDeadline <= at && block->have[client] > at;
      });
    }
    return overdue * 100 >= demands_.size();
  };
  if (many_overdue(end_)) return std::nullopt;
  Time since = end_;
  while (since > load_end && !many_overdue(since - kStep)) since -= kStep;
  return std::max(since - load_end, Duration{});
}

double CrowdWaits::bytes_completed(check::Span within) const {
  double bytes = 0;
  for (const check::BlockFacts* block : blocks_) {
    for (size_t client = 0; client < demands_.size(); ++client) {
      const Time had = block->have[client];
      if (had >= within.begin && had <= within.end) bytes += demands_[client].bytes;
    }
  }
  return bytes;
}

Time CrowdWaits::last_delivery() const {
  Time last{};
  for (const check::BlockFacts* block : blocks_)
    last = std::max(last, std::ranges::max(block->have));
  return std::min(last, end_);
}

}  // namespace tessera::sim

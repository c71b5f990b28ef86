#include "check/timing.h"

#include <cmath>
#include <numeric>
#include <set>

namespace tessera::check {
namespace {

class WeightedMean {
 public:
  void add(Duration wait, double weight) {
    weights_ += weight;
    sum_ms_ += weight * to_seconds(wait) * 1000;
  }
  std::optional<double> ms() const {
    return weights_ > 0 ? std::optional(sum_ms_ / weights_) : std::nullopt;
  }

 private:
  double weights_ = 0;
  double sum_ms_ = 0;
};

// When the deadlines first start and stay started: a relay that dies with the only copy does not
// count.
Duration first_owed(const PlannedDuties& duties, size_t index) {
  Spans anywhere;
  for (const Spans& source : duties.blocks[index].source) anywhere |= source;
  const std::vector<Span> lasting = duties.deadlines(anywhere, scenario::kMeshDeadline);
  if (!lasting.empty()) return lasting[0].begin;
  return anywhere.empty() ? kForever : anywhere.begin()->begin;
}

// By relay: when it was connected to one of those that got the block first. The far side of a
// partition is not.
std::vector<Spans> near_origin(const PlannedDuties& duties, size_t index, Duration start) {
  const uint32_t relays = duties.plan.scenario.relays;
  std::vector<Spans> near(relays);
  for (uint32_t origin = 0; origin < relays; ++origin) {
    const Spans early =
        duties.blocks[index].source[origin] & Span{start, start + scenario::kMeshDeadline};
    if (early.empty()) continue;
    for (uint32_t relay = 0; relay < relays; ++relay) {
      near[relay] |= duties.reach.connected(origin, relay);
    }
  }
  return near;
}

void time_relays(const PlannedDuties& duties, Duration start, BlockTiming& timing) {
  const BlockFacts& block = duties.facts.blocks[timing.block];
  for (uint32_t relay = 0; relay < duties.plan.scenario.relays; ++relay) {
    const auto first = [&](const std::vector<Duration>& times) {
      return times.empty() ? duties.plan.run.end : times[0];
    };
    const Duration held = first(block.held[relay]);
    const Span wait{start, std::min(held, start + scenario::kMeshDeadline)};
    if (!duties.blocks[timing.block].owed[relay].covers(wait)) continue;
    timing.given.add(std::min(held, first(block.given[relay])) - block.submit->at);
    timing.held.add(held - block.submit->at);
    timing.mesh_ms = std::max(timing.mesh_ms, to_seconds(held - start) * 1000);
  }
}

BlockTiming time_block(const PlannedDuties& duties, size_t index) {
  const scenario::Plan& plan = duties.plan;
  const BlockFacts& block = duties.facts.blocks[index];
  const Duration submitted = block.submit->at;
  const Duration start = first_owed(duties, index);
  BlockTiming timing{.block = index, .classes = std::vector<Waits>(plan.scenario.classes.size())};
  time_relays(duties, start, timing);

  // A block that no live relay was given is late for everyone who was waiting for it.
  const std::vector<Spans> near =
      start < kForever ? near_origin(duties, index, start) : duties.live;
  const uint32_t miner = plan.scenario.client_of_pool(block.submit->who);
  timing.coverage = coverage_of(duties, block);
  timing.via_neighbours = !duties.chains.direct()[miner].contains(submitted);
  timing.via_hidden_address = duties.ways_of(miner).hidden_only.contains(submitted);
  timing.light = light_times(duties, miner, submitted);
  const std::vector<Duration>& light = timing.light.clients;
  WeightedMean pool_delay;
  WeightedMean pool_light;
  for (const Cohort& cohort : duties.cohorts) {
    const Spans path = cohort.through(near);
    for (const uint32_t client : cohort.clients) {
      if (duties.predates(block, client)) continue;
      const Duration done = std::min(block.have[client], plan.run.end);
      if (!path.covers({submitted, std::min(done, start + scenario::kClientDeadline)})) {
        ++timing.cut_off;
        continue;
      }
      const Duration wait = done - submitted;
      timing.missing += block.have[client] > plan.run.end;
      timing.timed.push_back(client);
      timing.clients.add(wait);
      timing.classes[plan.clients[client].client_class].add(wait);
      if (duties.facts.clients[client].process) timing.processes.add(wait);
      if (client == miner) continue;
      pool_delay.add(wait, plan.clients[client].hash_percent);
      if (light[client] < kForever)
        pool_light.add(light[client], plan.clients[client].hash_percent);
    }
  }
  timing.pool_delay_ms = pool_delay.ms();
  timing.pool_light_ms = pool_light.ms();
  return timing;
}

}  // namespace

void Waits::add(Duration wait) {
  waits_.push_back(std::chrono::duration<float, std::milli>(wait).count());
  sorted_ = false;
}

double Waits::quantile(double share) const {
  if (waits_.empty()) return 0;
  if (!std::exchange(sorted_, true)) std::ranges::sort(waits_);
  const auto rank = static_cast<size_t>(std::ceil(share * static_cast<double>(waits_.size())));
  return waits_[std::clamp<size_t>(rank, 1, waits_.size()) - 1];
}

double Waits::mean() const {
  if (waits_.empty()) return 0;
  return std::accumulate(waits_.begin(), waits_.end(), 0.0) / static_cast<double>(waits_.size());
}

std::vector<BlockTiming> time_blocks(const PlannedDuties& duties) {
  std::vector<BlockTiming> timings;
  for (size_t index = 0; index < duties.blocks.size(); ++index) {
    if (duties.facts.blocks[index].submit->valid) timings.push_back(time_block(duties, index));
  }
  std::ranges::sort(timings, {}, [&](const BlockTiming& timing) {
    return duties.facts.blocks[timing.block].number;
  });
  return timings;
}

std::vector<CutOffStep> cut_off_steps(const PlannedDuties& duties) {
  const Span run = duties.plan.run;
  std::set<Duration> changes{run.begin};
  for (const Cohort& cohort : duties.cohorts) {
    for (const Spans& spans : {cohort.cut_off, cohort.no_relay_path}) {
      for (const Span& span : spans& run) changes.insert({span.begin, span.end});
    }
  }
  changes.erase(run.end);
  std::vector<CutOffStep> steps;
  for (const Duration at : changes) {
    CutOffStep& step = steps.emplace_back(CutOffStep{at});
    for (const Cohort& cohort : duties.cohorts) {
      if (cohort.no_relay_path.contains(at)) step.no_relay_path += cohort.clients.size();
      if (!cohort.cut_off.contains(at)) continue;
      step.clients += cohort.clients.size();
      for (const uint32_t client : cohort.clients) {
        step.mining_percent += duties.plan.clients[client].hash_percent;
      }
    }
  }
  return steps;
}

}  // namespace tessera::check

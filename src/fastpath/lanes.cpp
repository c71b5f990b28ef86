#include "fastpath/lanes.h"

#include <algorithm>

namespace tessera::fastpath {

Lanes::Lanes(size_t capacity) : nodes_(capacity) {
  for (Node& node : nodes_) free_.push_back(node);
  lanes_.reserve(kMaxLanes + 1);
}

Load Lanes::ahead_of(Rank rank) const {
  Load ahead;
  for (const Lane& lane : lanes_) {
    if (lane.rank > rank) break;
    ahead += lane.load;
  }
  return ahead;
}

void Lanes::push(const Job& job) {
  assert(!full());
  Node& node = free_.front();
  free_.pop_front();
  node.job = job;

  auto lane = std::ranges::lower_bound(lanes_, job.rank, {}, &Lane::rank);
  if (lane == lanes_.end() || lane->rank != job.rank) lane = lanes_.insert(lane, {job.rank});
  lane->jobs.push_back(node);
  lane->load += job.load();

  if (lanes_.size() > kMaxLanes) {
    Lane& merged = lanes_[kMaxLanes - 1];
    merged.jobs.splice_after(merged.jobs.last(), lanes_.back().jobs);
    merged.load += lanes_.back().load;
    lanes_.pop_back();
  }
}

Job Lanes::pop(std::vector<Lane>::iterator lane) {
  Node& node = lane->jobs.front();
  lane->jobs.pop_front();
  release(*lane, node);
  if (lane->jobs.empty()) lanes_.erase(lane);
  return node.job;
}

void Lanes::release(Lane& lane, Node& node) {
  lane.load -= node.job.load();
  free_.push_front(node);  // The node used last is the likeliest to be in the CPU's cache.
}

}  // namespace tessera::fastpath

#include "fastpath/lanes.h"

#include <algorithm>

namespace tessera::fastpath {

Lanes::Lanes(size_t capacity) : nodes_(capacity), latest_(4 * capacity), lanes_(capacity) {
  for (Node& node : nodes_) free_.push_back(node);
  lanes_.clear();  // Its memory has been touched, so the process will not grow.
}

uint64_t Lanes::ahead_of(Rank rank) const {
  uint64_t ahead = 0;
  for (const Lane& lane : lanes_) {
    if (lane.rank > rank) break;
    ahead += lane.datagrams;
  }
  return ahead;
}

void Lanes::push(const Job& job) {
  assert(!full());
  auto lane = std::ranges::lower_bound(lanes_, job.rank, {}, &Lane::rank);
  if (lane == lanes_.end() || lane->rank != job.rank) {
    lane = lanes_.insert(lane, {job.rank});
  }
  Node& node = free_.front();
  free_.pop_front();
  node.job = job;
  node.mark = lane->entered;
  lane->jobs.push_back(node);
  lane->datagrams += job.datagrams;
  lane->entered += job.datagrams;
  by_promise_.insert(by_promise_.end(), node);
  latest_like(job) = &node;
}

Lanes::Node*& Lanes::latest_like(const Job& job) {
  const uint64_t begin = job.request.ranges.front().begin;
  return latest_[wire::SipHash({}).add(job.session.credential.id).add(begin).finish(16) %
                 latest_.size()];
}

std::optional<Job> Lanes::pop_repeated(const Job& job, Instant asked_by) {
  const auto identity = [](const Job& it) {
    return std::tie(it.session.credential.id, it.path.remote, it.purpose, it.request.block,
                    it.request.part, it.request.ranges);
  };
  Node* node = latest_like(job);
  if (node == nullptr || !static_cast<Promised*>(node)->is_linked() ||
      node->job.arrived > asked_by || identity(node->job) != identity(job))
    return std::nullopt;
  return remove(*node);
}

uint64_t Lanes::ahead_of_most_due() const {
  const Node& node = *by_promise_.begin();
  const Lane& lane = *std::ranges::lower_bound(lanes_, node.job.rank, {}, &Lane::rank);
  const uint64_t in_lane = std::min(node.mark - lane.jobs.front().mark, lane.datagrams);
  return ahead_of(lane.rank) - lane.datagrams + in_lane;
}

void Lanes::postpone_most_due(Instant promised, Instant now) {
  Node& node = *by_promise_.begin();
  by_promise_.erase(by_promise_.begin());
  node.job.promised = promised;
  node.job.due = node.job.confirmed > now ? std::min(node.job.confirmed, promised) : promised;
  by_promise_.insert(node);
}

Job Lanes::remove(Node& node) {
  const auto lane = std::ranges::lower_bound(lanes_, node.job.rank, {}, &Lane::rank);
  lane->jobs.erase(List::s_iterator_to(node));
  lane->datagrams -= node.job.datagrams;
  if (lane->jobs.empty()) lanes_.erase(lane);
  by_promise_.erase(by_promise_.iterator_to(node));
  free_.push_front(node);  // The node used last is the likeliest to be in the CPU's cache.
  return node.job;
}

}  // namespace tessera::fastpath

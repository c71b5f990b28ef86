// Requests that wait for the port, in fixed memory: one first-in, first-out lane for each rank,
// the lowest rank first. For one thread at a time.
#pragma once

#include <boost/intrusive/slist.hpp>

#include "wire/messages.h"

namespace tessera::fastpath {

using Rank = uint64_t;

struct Load {
  uint64_t datagrams = 0;
  uint64_t requests = 0;

  Load& operator+=(const Load& other) {
    return *this = {datagrams + other.datagrams, requests + other.requests};
  }
  Load& operator-=(const Load& other) {
    return *this = {datagrams - other.datagrams, requests - other.requests};
  }
};

struct Job {
  wire::Path path;
  wire::Session session;
  Rank rank = 0;
  uint8_t realm = 0;  // of the shares that it was charged to
  uint32_t datagrams = 0;
  Instant promised{};  // its asker expects data or word by then
  Instant expires{};   // its asker would rather be refused than wait longer
  wire::Request request;

  Load load() const { return {datagrams, 1}; }
};

class Lanes {
 public:
  // With more ranks than this, the last two lanes become one.
  static constexpr size_t kMaxLanes = 256;

  explicit Lanes(size_t capacity);

  size_t size() const { return nodes_.size() - free_.size(); }
  bool full() const { return free_.empty(); }
  // All that a new request of this rank would wait for.
  Load ahead_of(Rank rank) const;
  // These three need a request to be waiting.
  Rank last_rank() const { return lanes_.back().rank; }
  Job pop_first() { return pop(lanes_.begin()); }
  Job pop_from_last_lane() { return pop(lanes_.end() - 1); }

  // There must be room.
  void push(const Job& job);

  // Calls `keep(job, load ahead of it)` for each request in order, and removes those it declines.
  template <class Keep>
  void sweep(Keep keep) {
    Load ahead;
    for (Lane& lane : lanes_) {
      lane.jobs.remove_and_dispose_if(
          [&](const Node& node) {
            if (!keep(node.job, ahead)) return true;
            ahead += node.job.load();
            return false;
          },
          [&](Node* node) { release(lane, *node); });
    }
    std::erase_if(lanes_, [](const Lane& lane) { return lane.jobs.empty(); });
  }

 private:
  struct Node : boost::intrusive::slist_base_hook<> {
    mutable Job job;
  };
  using List = boost::intrusive::slist<Node, boost::intrusive::cache_last<true>,
                                       boost::intrusive::linear<true>>;
  struct Lane {
    Rank rank = 0;
    Load load;
    List jobs;  // never empty
  };
  Job pop(std::vector<Lane>::iterator lane);
  void release(Lane& lane, Node& node);

  std::vector<Node> nodes_;
  List free_;
  std::vector<Lane> lanes_;
};

}  // namespace tessera::fastpath

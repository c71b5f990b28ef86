// Requests that wait for the port, in fixed memory: one first-in, first-out lane for each rank,
// the lowest rank first. No operation walks the requests. For one thread at a time.
#pragma once

#include <boost/intrusive/list.hpp>
#include <boost/intrusive/set.hpp>

#include "fastpath/order.h"

namespace tessera::fastpath {

using Rank = uint32_t;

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
  Purpose purpose = Purpose::new_block;
  Rank rank = 0;
  bool paid = false;
  Rank refunded_below = 0;  // if it is refused after all
  uint32_t datagrams = 0;
  Instant arrived{};
  Instant promised{};  // its asker expects data or news by then
  Instant due{};       // to be looked at again, by the promised time at the latest
  Instant expires{};   // its asker would rather be refused than wait longer
  wire::Request request;

  Load load() const { return {datagrams, 1}; }
};

class Lanes {
 public:
  // `ranks` is how many different ranks jobs can have.
  Lanes(size_t capacity, size_t ranks);

  size_t size() const { return by_promise_.size(); }
  bool full() const { return free_.empty(); }
  // All that a new request of this rank would wait for.
  Load ahead_of(Rank rank) const;

  // There must be room.
  void push(const Job& job);

  // The rest need a request to be waiting.

  Rank last_rank() const { return lanes_.back().rank; }
  const Job& first() const { return lanes_.front().jobs.front().job; }
  Job pop_first() { return remove(lanes_.front().jobs.front()); }
  Job pop_last() { return remove(lanes_.back().jobs.back()); }

  // The request that is due first.
  const Job& most_due() const { return by_promise_.begin()->job; }
  // It may still count requests that have left the middle of the lane.
  Load ahead_of_most_due() const;
  void postpone_most_due(Instant promised);  // It is due again then.
  Job pop_most_due() { return remove(*by_promise_.begin()); }

 private:
  struct Node : boost::intrusive::list_base_hook<>, boost::intrusive::set_base_hook<> {
    Load mark;  // all that had entered its lane before it
    Job job;

    bool operator<(const Node& other) const { return job.due < other.job.due; }
  };
  using List = boost::intrusive::list<Node>;
  struct Lane {
    Rank rank = 0;
    Load load;
    Load entered;
    List jobs;  // never empty
  };
  Job remove(Node& node);

  std::vector<Node> nodes_;
  List free_;
  std::vector<Lane> lanes_;
  boost::intrusive::multiset<Node> by_promise_;
};

}  // namespace tessera::fastpath

// Requests that wait for the port, in fixed memory: one first-in, first-out lane for each rank,
// the lowest rank first. No operation walks the requests. For one thread at a time.
#pragma once

#include <boost/intrusive/list.hpp>
#include <boost/intrusive/set.hpp>

#include "fastpath/order.h"

namespace tessera::fastpath {

struct Rank {
  enum class Tier : uint8_t { pools, passing, in_turn, unconfirmed, spare };
  Tier tier = Tier::pools;
  Place place = Order::kPools;
  uint32_t youth = 0;
  int leisure = 0;  // the reverse of haste

  auto operator<=>(const Rank&) const = default;
};

struct Job {
  wire::Path path;
  wire::Session session;
  Purpose purpose = Purpose::new_block;
  Instant block_due_from = kNever;
  Rank rank;
  std::optional<Place> paid_at;  // where it stood when its asker was charged
  uint32_t datagrams = 0;
  Instant arrived{};
  Instant confirmed{};  // Until then it may be one of as many at every relay.
  Instant promised{};   // its asker expects data or news by then
  Instant due{};        // to be looked at again, by the promised time at the latest
  Instant expires{};    // its asker would rather be refused than wait longer
  wire::Request request;

  Asker asker() const { return {session.credential, path.remote, purpose}; }
};

class Lanes {
 public:
  explicit Lanes(size_t capacity);

  size_t size() const { return by_promise_.size(); }
  bool full() const { return free_.empty(); }
  // The datagrams that a new request of this rank would wait for.
  uint64_t ahead_of(Rank rank) const;

  // There must be room.
  void push(const Job& job);
  // Takes out the request that `job` repeats, if that came by `asked_by`. One is overlooked now and
  // then.
  std::optional<Job> pop_repeated(const Job& job, Instant asked_by);

  // The rest need a request to be waiting.

  Rank last_rank() const { return lanes_.back().rank; }
  const Job& first() const { return lanes_.front().jobs.front().job; }
  Job pop_first() { return remove(lanes_.front().jobs.front()); }
  Job pop_last() { return remove(lanes_.back().jobs.back()); }

  // The request that is due first.
  const Job& most_due() const { return by_promise_.begin()->job; }
  // It may still count requests that have left the middle of the lane.
  uint64_t ahead_of_most_due() const;
  // It is due again at the promised time, or once it is confirmed.
  void postpone_most_due(Instant promised, Instant now);
  Job pop_most_due() { return remove(*by_promise_.begin()); }

 private:
  using Promised = boost::intrusive::set_base_hook<>;
  struct Node : boost::intrusive::list_base_hook<>, Promised {
    uint64_t mark = 0;  // the datagrams that had entered its lane before it
    Job job;

    bool operator<(const Node& other) const { return job.due < other.job.due; }
  };
  using List = boost::intrusive::list<Node>;
  struct Lane {
    Rank rank;
    uint64_t datagrams = 0;
    uint64_t entered = 0;
    List jobs;  // never empty
  };
  Node*& latest_like(const Job& job);
  Job remove(Node& node);

  std::vector<Node> nodes_;
  std::vector<Node*> latest_;  // by a hash of the asker and the start of what it asks for
  List free_;
  std::vector<Lane> lanes_;
  boost::intrusive::multiset<Node> by_promise_;
};

}  // namespace tessera::fastpath

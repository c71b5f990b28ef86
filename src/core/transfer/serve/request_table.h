// The requests that stand at one supplier: a first-in, first-out lane for each priority.
//
// 1. A request is refused only if its wait would exceed its own patience, or the table is full of
//    better ones. A full table evicts the last of the lowest lane.
// 2. It is acknowledged once, and only if it will wait. Nothing more is said unasked.
// 3. A repeat renews it and keeps its place. A withdrawal removes it.
// 4. The lowest lane is served first. Some lanes may be pooled: as many of them as hold a set
//    number of datagrams are served as one, in the order of arrival.
// 5. It expires with its patience, and after wire::kRequestLife at the latest.
//
// Invariants: size() <= the capacity; keys are unique; a lane's count of datagrams is the sum over
// its entries. No operation walks the entries. For one thread at a time. It sends nothing.
#pragma once

#include <boost/intrusive/list.hpp>
#include <boost/intrusive/set.hpp>
#include <deque>

#include "transfer/coding/packer.h"

namespace tessera::transfer {

using Lane = uint32_t;

// A request that will start sooner is told nothing.
inline constexpr Duration kAtOnce = 10ms;

inline uint64_t key_of(const wire::Session& session, const wire::Endpoint& from, uint64_t token) {
  wire::SipHash hash(session.secret);
  return hash.add(address_word(from, 0)).add(address_word(from, 1)).add(token).finish(from.port);
}

// Those that the request reports as lost. Its ranges fit their part.
inline uint32_t lost_datagrams(const wire::Request& request) {
  return count_datagrams(request.range_span()) * request.lost / UINT8_MAX;
}

// How soon a port gets through what waits for it.
struct Pace {
  Duration lead{};  // for what it has been given already
  double seconds_per_datagram = 0;

  Duration time_for(uint64_t datagrams) const {
    return lead + from_seconds(static_cast<double>(datagrams) * seconds_per_datagram);
  }
};

template <class Job>
class RequestTable {
 public:
  struct Entry {
    uint64_t key = 0;
    Lane lane = 0;
    uint32_t datagrams = 0;
    Instant arrived{};
    Instant expires = kNever;
    Job job;
  };
  // The lanes from `first` up to `end`.
  struct Pool {
    Lane first = 0;
    Lane end = 0;
    uint64_t datagrams = 0;
  };
  using Pools = std::array<Pool, 2>;  // that do not overlap
  struct Admission {
    bool entered = false;                       // anew
    std::optional<wire::RequestStatus> status;  // for the asker
    std::optional<Entry> removed;               // withdrawn, or evicted for this one
  };

  RequestTable(size_t lanes, size_t capacity) : lanes_(lanes), capacity_(capacity) {}
  RequestTable(const RequestTable&) = delete;

  // Takes all its memory now.
  void reserve() {
    while (nodes_.size() < capacity_) free_.push_back(nodes_.emplace_back());
  }
  void set_pools(const Pools& pools) { pools_ = pools; }

  // `entry` has all but its expiry.
  Admission admit(const wire::Request& request, Entry entry, const Pace& pace) {
    using State = wire::RequestStatus::State;
    Admission result;
    Entry* held = find(entry.key);
    if (request.withdraws()) {
      if (held != nullptr) result.removed = remove(*held);
      return result;
    }
    const Duration patience = std::max<Duration>(request.patience_ms * 1ms, kAtOnce);
    const Duration wait = pace.time_for(held != nullptr ? ahead_of(*held) : ahead_of(entry.lane));
    const auto say = [&](State state) {
      result.status = wire::RequestStatus{request.token, state, wire::to_wire_ms(wait)};
    };
    entry.expires = entry.arrived + std::min(patience + kAtOnce, wire::kRequestLife);
    if (held != nullptr) {
      held->expires = std::max(held->expires, entry.expires);
      say(State::queued);
    } else if (wait > patience || (full() && last().lane <= entry.lane)) {
      say(State::busy);
    } else {
      if (full()) result.removed = remove(last());
      push(std::move(entry));
      result.entered = true;
      if (wait > kAtOnce) say(State::queued);
    }
    return result;
  }

  // There must be room, and no entry with its key.
  void push(Entry entry) {
    if (free_.empty()) free_.push_back(nodes_.emplace_back());
    Node& node = free_.front();
    free_.pop_front();
    static_cast<Entry&>(node) = std::move(entry);
    by_key_.insert(node);
    link(node);
  }
  Entry remove(Entry& entry) {
    auto& node = static_cast<Node&>(entry);
    unlink(node);
    by_key_.erase(by_key_.iterator_to(node));
    free_.push_front(node);
    return std::move(entry);
  }
  // To the end of another lane.
  void move(Entry& entry, Lane lane) {
    unlink(static_cast<Node&>(entry));
    entry.lane = lane;
    link(static_cast<Node&>(entry));
  }
  // Some of it has been sent.
  void shrink(Entry& entry, uint32_t datagrams) {
    lanes_[entry.lane].datagrams -= std::exchange(entry.datagrams, datagrams) - datagrams;
  }

  size_t size() const { return by_key_.size(); }
  bool full() const { return size() == capacity_; }
  Entry* find(uint64_t key) {
    const auto found = by_key_.find(key);
    return found != by_key_.end() ? &*found : nullptr;
  }
  Entry* front(Lane lane) {
    return lanes_[lane].entries.empty() ? nullptr : &lanes_[lane].entries.front();
  }
  // The one to serve; null if there is none.
  Entry* first() {
    Lane lane = 0;
    while (lane < lanes_.size() && lanes_[lane].entries.empty()) ++lane;
    if (lane == lanes_.size()) return nullptr;
    Entry* earliest = front(lane);
    for (const Lane end = group_of(lane).second; lane < end; ++lane) {
      Entry* other = front(lane);
      if (other != nullptr && other->arrived < earliest->arrived) earliest = other;
    }
    return earliest;
  }
  // The first, by lane and then by arrival, that the predicate takes. It may walk them all.
  template <class Predicate>
  Entry* find_if(Predicate predicate) {
    for (Line& line : lanes_) {
      const auto found = std::ranges::find_if(line.entries, predicate);
      if (found != line.entries.end()) return &*found;
    }
    return nullptr;
  }
  template <class Predicate>
  void remove_if(Predicate predicate) {
    for (Line& line : lanes_) {
      for (auto it = line.entries.begin(); it != line.entries.end();) {
        if (Entry& entry = *it++; predicate(entry)) remove(entry);
      }
    }
  }
  // Looks no further in each lane than the first that has not expired.
  template <class Visit>
  void drop_expired(Instant now, Visit dropped) {
    for (Line& line : lanes_) {
      while (!line.entries.empty() && now >= line.entries.front().expires)
        dropped(remove(line.entries.front()));
    }
  }
  // Calls `visit` with each lane and how long a new request would wait there. Better ones may pass
  // it, so that is at least as long as the oldest before it has waited.
  template <class Visit>
  void for_each_wait(const Pace& pace, Instant now, Visit visit) const {
    uint64_t ahead = 0;
    Instant oldest = now;
    for (Lane lane = 0; lane < lanes_.size();) {
      const Lane end = group_of(lane).second;
      for (const Line& line : std::span(lanes_).subspan(lane, end - lane)) {
        ahead += line.datagrams;
        if (!line.entries.empty()) oldest = std::min(oldest, line.entries.front().arrived);
      }
      for (; lane < end; ++lane)
        visit(lane, ahead > 0 ? std::max(pace.time_for(ahead), now - oldest) : Duration{});
    }
  }
  // The datagrams that a new request in this lane would wait for.
  uint64_t ahead_of(Lane lane) const { return datagrams_in(0, group_of(lane).second); }

 private:
  using Keyed =
      boost::intrusive::set_base_hook<boost::intrusive::link_mode<boost::intrusive::normal_link>>;
  using Listed =
      boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::normal_link>>;
  struct Node : Entry, Keyed, Listed {
    uint64_t mark = 0;  // the datagrams that had entered its lane before it
  };
  struct KeyOf {
    using type = uint64_t;
    uint64_t operator()(const Node& node) const { return node.key; }
  };
  struct Line {
    boost::intrusive::list<Node> entries;
    uint64_t datagrams = 0;
    uint64_t entered = 0;
  };

  void link(Node& node) {
    Line& line = lanes_[node.lane];
    node.mark = std::exchange(line.entered, line.entered + node.datagrams);
    line.datagrams += node.datagrams;
    line.entries.push_back(node);
  }
  void unlink(Node& node) {
    Line& line = lanes_[node.lane];
    line.datagrams -= node.datagrams;
    line.entries.erase(line.entries.iterator_to(node));
  }
  Entry& last() {
    auto line = lanes_.rbegin();
    while (line->entries.empty()) ++line;
    return line->entries.back();
  }
  uint64_t datagrams_in(Lane first, Lane end) const {
    uint64_t sum = 0;
    for (Lane lane = first; lane < end; ++lane) sum += lanes_[lane].datagrams;
    return sum;
  }
  // The lanes that are served as one with this.
  std::pair<Lane, Lane> group_of(Lane lane) const {
    for (const Pool& pool : pools_) {
      if (lane < pool.first || lane >= pool.end) continue;
      Lane end = pool.first;
      for (uint64_t sum = 0; end < pool.end && (sum += lanes_[end].datagrams) <= pool.datagrams;)
        ++end;
      if (lane < end) return {pool.first, end};
    }
    return {lane, lane + 1};
  }
  // It takes its place in its group to be as far back as its place in its lane.
  uint64_t ahead_of(const Entry& entry) const {
    const Line& line = lanes_[entry.lane];
    const uint64_t front_mark = line.entries.front().mark;
    const auto [first, end] = group_of(entry.lane);
    return datagrams_in(0, first) + datagrams_in(first, end) *
                                        (static_cast<const Node&>(entry).mark - front_mark) /
                                        std::max<uint64_t>(line.entered - front_mark, 1);
  }

  std::deque<Node> nodes_;
  boost::intrusive::list<Node> free_;
  std::vector<Line> lanes_;
  boost::intrusive::set<Node, boost::intrusive::key_of_value<KeyOf>> by_key_;
  size_t capacity_;
  Pools pools_;
};

}  // namespace tessera::transfer

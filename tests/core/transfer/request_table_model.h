// Drives a RequestTable and a plain list of its requests with the same script, and requires the
// same answers and the same order of both.
#pragma once

#include "support/script.h"
#include "transfer/serve/request_table.h"

namespace tessera::transfer {

class RequestTableModel {
 public:
  explicit RequestTableModel(Script script) : script_(script) {}

  void run() {
    if (script_.one_in(2)) table_.reserve();
    while (!script_.over()) {
      step();
      compare();
    }
  }

  Tally tally;

 private:
  using Table = RequestTable<uint32_t>;
  using Entry = Table::Entry;
  using State = wire::RequestStatus::State;
  static constexpr Lane kLanes = 6;
  static constexpr uint64_t kKeys = 24;

  void step() {
    const uint64_t key = script_.below(kKeys);
    switch (script_.below(12)) {
      case 0:
        now_ += script_.pick<Duration>({1ms, kAtOnce, 100ms, 1s, wire::kRequestLife});
        return;
      case 1:
        return withdraw(key);
      case 2:
        return serve();
      case 3:
        return move(key, script_.below(kLanes));
      case 4:
        return draw_pools();
      case 5:
        return expire();
      case 6:
        pace_ = {script_.pick<Duration>({0ms, 4ms, 50ms}), script_.pick({1e-5, 1e-3, 2e-2})};
        return;
      default:
        return ask(key);
    }
  }

  void ask(uint64_t key) {
    now_ += script_.below(2) * 1ms;
    const Entry entry{key, script_.below(kLanes), 1 + script_.below(60), now_, kNever, ++jobs_};
    const wire::Request request{.token = jobs_,
                                .patience_ms = script_.pick<uint16_t>({UINT16_MAX, 0, 200, 2000}),
                                .ranges = {{0, 1}}};
    const Table::Admission result = table_.admit(request, entry, pace_);
    require(!result.status || result.status->token == request.token, "a status has its token");
    const Duration patience = std::max<Duration>(request.patience_ms * 1ms, kAtOnce);
    const Instant expires = now_ + std::min(patience + kAtOnce, wire::kRequestLife);
    if (const auto held = find(key); held != list_.end()) return repeated(*held, expires, result);

    const Duration wait = pace_.time_for(datagrams_before(group_of(entry.lane).second));
    const auto said = [&](State state) {
      return result.status && result.status->state == state &&
             result.status->wait_ms == wire::to_wire_ms(wait);
    };
    const bool full = list_.size() == capacity_;
    const std::vector<Entry> order = by_lane();
    if (wait > patience || (full && order.back().lane <= entry.lane)) {
      ++tally[wait > patience ? "impatient" : "full"];
      return require(said(State::busy) && !result.entered && !result.removed,
                     "beyond its patience, or among better ones, a request is refused");
    }
    require(result.entered, "no other request is refused");
    require(wait > kAtOnce ? said(State::queued) : !result.status,
            "a request is acknowledged if it will wait, and only then");
    require(full ? result.removed && result.removed->job == order.back().job : !result.removed,
            "a full table evicts the last of the lowest lane");
    if (full) list_.erase(find(order.back().key));
    tally["evicted"] += full ? 1 : 0;
    list_.emplace_back(entry).expires = expires;
  }

  void repeated(Entry& held, Instant expires, const Table::Admission& result) {
    ++tally["repeated"];
    held.expires = std::max(held.expires, expires);
    require(!result.entered && !result.removed && result.status &&
                result.status->state == State::queued,
            "a repeat is acknowledged, and enters nothing");
    const auto wait_for = [&](Lane end) {
      return wire::to_wire_ms(pace_.time_for(datagrams_before(end)));
    };
    const auto [first, end] = group_of(held.lane);
    require(result.status->wait_ms >= wait_for(first) && result.status->wait_ms <= wait_for(end),
            "a repeat is told a wait within its group's");
    require(front(held.lane) != &held || result.status->wait_ms == wait_for(first),
            "the first of a lane waits only for better groups");
  }

  void withdraw(uint64_t key) {
    const Table::Admission result = table_.admit({}, {.key = key}, pace_);
    const auto held = find(key);
    require(!result.status && !result.entered, "a withdrawal is not answered");
    if (held == list_.end()) return require(!result.removed, "it removes no other request");
    require(result.removed && result.removed->job == held->job, "a withdrawal removes its request");
    list_.erase(held);
  }

  void serve() {
    Entry* entry = table_.first();
    if (entry == nullptr) return;
    const auto listed = find(entry->key);
    if (const uint32_t left = script_.below(entry->datagrams); script_.one_in(2) && left > 0)
      return table_.shrink(*entry, listed->datagrams = left);
    table_.remove(*entry);
    list_.erase(listed);
  }

  void move(uint64_t key, Lane lane) {
    const auto listed = find(key);
    if (listed == list_.end()) return;
    table_.move(*table_.find(key), listed->lane = lane);
    std::rotate(listed, listed + 1, list_.end());
  }

  void expire() {
    std::vector<uint64_t> expected;
    for (Lane lane = 0; lane < kLanes; ++lane) {
      while (front(lane) != nullptr && now_ >= front(lane)->expires)
        list_.erase(find(expected.emplace_back(front(lane)->key)));
    }
    std::vector<uint64_t> dropped;
    table_.drop_expired(now_, [&](const Entry& entry) { dropped.push_back(entry.key); });
    require(dropped == expected, "what has expired at the front of a lane is dropped");
    tally["expired"] += dropped.size();
  }

  void compare() {
    require(table_.size() == list_.size() && table_.full() == (list_.size() == capacity_),
            "it holds what has entered and not left");
    const std::vector<Entry> order = by_lane();
    auto next = order.begin();
    table_.find_if([&](const Entry& entry) {
      const Entry& listed = *next++;
      require(entry.job == listed.job && entry.lane == listed.lane &&
                  entry.datagrams == listed.datagrams && table_.find(listed.key) == &entry,
              "each lane keeps the order of arrival");
      require(entry.expires == listed.expires, "a request expires with its longest patience");
      return false;
    });
    Lane visited = 0;
    table_.for_each_wait(pace_, now_, [&](Lane lane, Duration wait) {
      const Lane end = group_of(lane).second;
      const uint64_t ahead = datagrams_before(end);
      require(table_.ahead_of(lane) == ahead, "a request waits for its group and better ones");
      Duration expected = ahead > 0 ? pace_.time_for(ahead) : 0s;
      for (Lane better = 0; better < end; ++better) {
        if (const Entry* first = front(better))
          expected = std::max(expected, now_ - first->arrived);
      }
      require(lane == visited++ && wait == expected, "each lane's wait is told");
    });
    require(visited == kLanes, "no lane's wait is left out");
    if (order.empty()) return require(table_.first() == nullptr, "an empty table has no first");

    const Entry* first = &order.front();
    for (Lane lane = first->lane; lane < group_of(order.front().lane).second; ++lane) {
      if (front(lane) != nullptr && front(lane)->arrived < first->arrived) first = front(lane);
    }
    tally["passed in the pool"] += first != &order.front() ? 1 : 0;
    require(table_.first()->job == first->job, "the lowest group's earliest is served first");
  }

  std::vector<Entry>::iterator find(uint64_t key) {
    return std::ranges::find(list_, key, &Entry::key);
  }
  const Entry* front(Lane lane) const {
    const auto found = std::ranges::find(list_, lane, &Entry::lane);
    return found != list_.end() ? &*found : nullptr;
  }
  std::vector<Entry> by_lane() const {
    std::vector<Entry> order = list_;
    std::ranges::stable_sort(order, {}, &Entry::lane);
    return order;
  }
  uint64_t datagrams_before(Lane end) const {
    uint64_t sum = 0;
    for (const Entry& entry : list_) sum += entry.lane < end ? entry.datagrams : 0;
    return sum;
  }
  void draw_pools() {
    Lane used = 0;
    for (Table::Pool& pool : pools_) {
      pool.first = used + script_.below(kLanes - used + 1);
      used = pool.end = pool.first + script_.below(kLanes - pool.first + 1);
      pool.datagrams = script_.below(256);
    }
    table_.set_pools(pools_);
  }
  // A lane is in a pool if it and those before it there hold no more than the pool's datagrams.
  std::pair<Lane, Lane> group_of(Lane lane) const {
    const Table::Pool& pool = pools_[lane < pools_.front().end ? 0 : 1];
    const auto pooled = [&](Lane each) {
      return each >= pool.first && each < pool.end &&
             datagrams_before(each + 1) - datagrams_before(pool.first) <= pool.datagrams;
    };
    Lane end = lane + 1;
    while (pooled(lane) && pooled(end)) ++end;
    return {pooled(lane) ? pool.first : lane, end};
  }

  Script script_;
  size_t capacity_ = 1 + script_.below(16);
  Table table_{kLanes, capacity_};
  std::vector<Entry> list_;  // as they entered their lanes
  Table::Pools pools_;
  Pace pace_{.seconds_per_datagram = 1e-3};
  Instant now_;
  uint32_t jobs_ = 0;
};

}  // namespace tessera::transfer

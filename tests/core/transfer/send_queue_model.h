// Drives a SendQueue with a script of requests, pushes and waits. Each datagram that leaves must be
// the one that a plain list says is next, at a time that the rate allows.
#pragma once

#include "support/script.h"
#include "transfer/fixtures.h"
#include "transfer/serve/send_queue.h"

namespace tessera::transfer {

class SendQueueModel {
 public:
  explicit SendQueueModel(Script script) : script_(script) {}

  void run() {
    while (!script_.over()) step();
    for (Instant next = now_; next != kNever; next = advance()) now_ = next;
    require(queue_.idle() && queue_.backlog(kLanes - 1) == 0s, "in the end nothing is left");
  }

  Tally tally;

 private:
  using State = wire::RequestStatus::State;
  static constexpr Lane kLanes = 3;
  static constexpr uint64_t kTokens = 8;  // of requests; those of pushes are higher

  struct Job {
    uint64_t token = 0;
    Lane lane = 0;
    Range rest;
    Instant expires = kNever;
  };

  void step() {
    const uint64_t token = script_.below(kTokens);
    switch (script_.below(12)) {
      case 0:
        now_ += script_.pick<Duration>({1ms, 20ms, 1s, wire::kRequestLife});
        return;
      case 1:
        queue_.withdraw(channel_, token);
        return forget(token);
      case 3:
        return push();
      case 4:
        if (push_keys_.empty()) return;
        return cancel_push(script_.below(std::min<size_t>(push_keys_.size(), 4)));
      case 5:
      case 6:
      case 7:
        return ask(token);
      default:
        if (const Instant next = advance(); next != kNever && script_.one_in(2)) now_ = next;
    }
  }

  Job draw(uint64_t token) {
    const uint32_t begin = script_.below(100) * wire::kPieceBytes;
    return {token, script_.below(kLanes), {begin, begin + (1 + script_.below(99)) * 1000}};
  }

  void push() {
    const Job job = draw(kTokens + push_keys_.size());
    auto plan = std::make_shared<SendPlan>(sample_prepared());
    plan->add(wire::Part::body, {job.rest});
    if (queue_.size() < capacity_) enter(job);
    push_keys_.push_back(queue_.push({channel_, plan, job.token, nullptr}, job.lane));
  }

  void cancel_push(size_t age) {
    const size_t index = push_keys_.size() - 1 - age;
    queue_.cancel(push_keys_[index]);
    forget(kTokens + index);
  }

  void ask(uint64_t token) {
    Job job = draw(token);
    job.expires = now_ + wire::kRequestLife;
    const wire::Request request{.token = token, .patience_ms = UINT16_MAX, .ranges = {job.rest}};
    const bool entered = queue_.on_request(channel_, request, job.lane,
                                           {channel_, request, sample_prepared()}, now_);
    std::map<uint64_t, State> told;
    for (const auto& [path, datagram] : outbox_.take()) {
      const auto status = message_in<wire::RequestStatus>(datagram);
      require(told.emplace(status.token, status.state).second, "nobody is told twice");
    }
    const auto heard = [&](uint64_t whose, State state) {
      return told.contains(whose) && told[whose] == state;
    };
    if (const auto held = find(token); held != jobs_.end()) {
      held->expires = job.expires;
      return require(!entered && heard(token, State::queued), "a repeat is only acknowledged");
    }
    if (jobs_.size() == capacity_) {
      if (jobs_.back().lane <= job.lane)
        return require(!entered && heard(token, State::busy), "a full queue refuses");
      require(heard(jobs_.back().token, State::busy), "whoever is evicted is told");
      forget(jobs_.back().token);
      ++tally["evicted"];
    }
    require(entered, "a request enters where there is room");
    enter(job);
  }

  Instant advance() {
    const Instant free_before = std::max(port_.free_at(), now_);
    const Instant next = queue_.advance(now_);
    size_t bytes = 0;
    for (const auto& [path, datagram] : outbox_.take()) {
      bytes += datagram.size() + framing_bytes(path);
      take(datagram);
    }
    const auto first = due();
    require((first == jobs_.end()) == (next == kNever), "it wakes again if something is left");
    require(queue_.size() == jobs_.size(), "it holds what has entered and not left");
    const Duration charged = std::max(port_.free_at(), now_) - free_before;
    require(std::chrono::abs(charged - port_.time_for(bytes)) < 1us, "the port is charged for all");
    const auto own_time = [&](size_t some) {
      return from_seconds(static_cast<double>(some) / (port_.rate() * part_));
    };
    if (bytes > 0) {
      busy_until_ = std::max(busy_until_, now_) + own_time(bytes);
      require(busy_until_ <= now_ + Transmission::kBurst + own_time(2 * wire::kMaxTrainBytes),
              "it takes no more than its part of the port");
    }
    require(next == kNever || (next >= now_ && next <= std::max(busy_until_, now_)),
            "it does not let its part of the port idle");
    return next;
  }

  void take(const Bytes& datagram) {
    const auto job = due();
    const auto [header, chunks] = data_in(datagram);
    require(job != jobs_.end() && job->token == header.token,
            "a reply that has begun goes first, and then the first in line");
    tally["finished before a better one"] += job != jobs_.begin() ? 1 : 0;
    for_each_chunk(chunks, [&](uint32_t offset, ByteView bytes) {
      require(offset == job->rest.begin && bytes.size() <= job->rest.size() &&
                  std::ranges::equal(bytes, body_.subspan(offset, bytes.size())),
              "it sends the bytes that were asked for, once");
      job->rest.begin += static_cast<uint32_t>(bytes.size());
    });
    if (header.token < kTokens) begun_ = header.token;
    if (job->rest.size() == 0) forget(header.token);
  }

  // Those before it that have expired are dropped.
  std::vector<Job>::iterator due() {
    if (begun_) return find(*begun_);
    while (!jobs_.empty() && now_ >= jobs_.front().expires) {
      ++tally["expired"];
      forget(jobs_.front().token);
    }
    return jobs_.begin();
  }

  std::vector<Job>::iterator find(uint64_t token) {
    return std::ranges::find(jobs_, token, &Job::token);
  }
  void enter(const Job& job) {
    jobs_.insert(std::ranges::upper_bound(jobs_, job.lane, {}, &Job::lane), job);
  }
  void forget(uint64_t token) {
    std::erase_if(jobs_, [&](const Job& job) { return job.token == token; });
    if (begun_ == token) begun_.reset();
  }

  Script script_;
  ByteView body_ = sample_prepared()->bytes(wire::Part::body);
  size_t capacity_ = 1 + script_.below(10);
  double part_ = script_.pick({1.0, 0.25});
  Pacer port_{mbit_to_bytes_per_s(script_.pick({10, 100, 1000}))};
  Recorder outbox_;
  wire::Channel channel_{.outbox = &outbox_, .to_client = true};
  SendQueue queue_{port_, {.part = part_, .lanes = kLanes, .capacity = capacity_}};
  std::vector<Job> jobs_;  // by lane, and then by arrival
  std::optional<uint64_t> begun_;
  std::vector<uint64_t> push_keys_;
  Instant now_;
  Instant busy_until_;
};

}  // namespace tessera::transfer

#include "virtual_time/engine.h"

#include "base/error.h"

namespace tessera::virtual_time {
namespace {

// Less work than this is done sooner than a thread is woken for it.
constexpr Duration kWorthAThread = 50us;

thread_local Part* running_part = nullptr;

}  // namespace

Part* Part::running() { return running_part; }

void Part::hand_over(Part& to, Packet* packet) {
  packet->sender = number_;
  to.inboxes_[engine_.filling_].push(packet);
}

void Part::send(const wire::Endpoint& from, const wire::Endpoint& to, Packet* packet) {
  Part* listener = engine_.listener_at(to);
  if (listener == nullptr) return pool_.give_back(packet);
  packet->port = to.port;
  packet->path = {.remote = from, .source = wire::host_of(to)};
  packet->owner = kNoOwner;
  hand_over(*listener, packet);
}

wire::Endpoint take_destination(Packet& packet) {
  wire::Endpoint to{.port = packet.port};
  std::ranges::copy(std::exchange(packet.path.source, {}), to.address);
  return to;
}

void Part::run_window(Instant begin, Instant end) {
  const Instant started = monotonic_now();
  running_part = this;
  now_ = begin;
  for (Packet* packet = inboxes_[1 - engine_.filling_].take_all(); packet; packet = packet->next)
    mail_.push_back(packet);
  std::ranges::reverse(mail_);
  std::ranges::stable_sort(mail_, {}, &Packet::sender);
  try {
    for (Packet* packet : mail_) receive(packet);
    due_ = run(end);
  } catch (...) {
    failure_ = std::current_exception();
  }
  mail_.clear();
  running_part = nullptr;
  host_time_ = (host_time_ + (monotonic_now() - started)) / 2;
}

Engine::Engine(Duration least_delay, unsigned threads)
    : least_delay_(least_delay),
      crew_(threads, [this](uint32_t index) { active_[index]->run_window(now_, window_end_); }) {
  assert(least_delay > 0ns);
}

uint16_t Engine::give_ports(Part& part) {
  if (port_holders_.size() == kPortStride)
    throw InputError("virtual time has room for {} groups of clients and attackers", kPortStride);
  port_holders_.push_back(&part);
  return kFirstPort + port_holders_.size() - 1;
}

Part* Engine::listener_at(const wire::Endpoint& endpoint) const {
  if (const auto found = listeners_.find(endpoint); found != listeners_.end()) return found->second;
  const size_t holder = endpoint.port % kPortStride;
  return endpoint.port >= kFirstPort && holder < port_holders_.size() ? port_holders_[holder]
                                                                      : nullptr;
}

void Engine::run_until(Instant time) {
  while (now_ < time) {
    Instant first = time;
    for (const auto& part : parts_) {
      if (!part->inboxes_[filling_].empty()) part->wake();
      first = std::min(first, part->due_);
    }
    now_ = std::max(now_, first);
    window_end_ = std::min(now_ + least_delay_, time);
    if (now_ < time) run_window();
    now_ = window_end_;
  }
}

// The longest start first, so that the window does not end with one of them alone.
void Engine::run_window() {
  active_.clear();
  Duration work{};
  for (const auto& part : parts_) {
    if (part->due_ >= window_end_) continue;
    active_.push_back(part.get());
    work += part->host_time_;
  }
  std::ranges::sort(active_, {}, &Part::host_time_);
  filling_ = 1 - filling_;
  crew_.run(active_.size(), work / kWorthAThread);
  for (const Part* part : active_) {
    if (part->failure_) std::rethrow_exception(part->failure_);
  }
}

}  // namespace tessera::virtual_time

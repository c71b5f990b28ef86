#include "virtual_time/worker_part.h"

#include "base/error.h"
#include "swarm/timer_heap.h"

namespace tessera::virtual_time {
namespace {

using swarm::Port;

constexpr uint32_t kPortsPerAddress = (UINT16_MAX + 1 - Engine::kFirstPort) / Engine::kPortStride;

class WorkerPart final : public Part, public swarm::Ports {
 public:
  using Part::Part;

  void listen() { first_port_ = engine_.give_ports(*this); }
  void start(swarm::Worker::Step step) {
    step_ = std::move(step);
    wake();
  }
  void post(std::function<void()> order) {
    orders_.push_back(std::move(order));
    wake();
  }
  void stop() {
    step_ = nullptr;
    orders_.clear();
  }
  // If the engine has not run since, the orders that wait come first.
  void call(const std::function<void()>& order) {
    if (!orders_.empty()) engine_.run_until(engine_.now() + 1ns);
    order();
  }

  // An address that has had them all begins again with its first.
  Port open(const wire::Endpoint& address, uint32_t owner, uint16_t local) override {
    Port port{address};
    port.endpoint.port = 0;
    uint32_t& opened = opened_[port.endpoint];
    for (uint32_t tries = 0; tries < kPortsPerAddress; ++tries) {
      port.endpoint.port = first_port_ + opened++ % kPortsPerAddress * Engine::kPortStride;
      if (holders_.try_emplace(port.endpoint, Holder{owner, local}).second) return port;
    }
    throw InputError("too many clients share the address {} for virtual time", to_string(address));
  }
  void close(const Port& port) override { holders_.erase(port.endpoint); }
  void skim() override { has_links_ = false; }

  bool drain(const std::function<void(Packet*)>& take) override {
    while (arrivals_.next() <= now()) {
      Packet* packet = arrivals_.pop();
      const auto holder = holders_.find(take_destination(*packet));
      if (holder == holders_.end()) {
        pool().give_back(packet);
        continue;
      }
      packet->owner = holder->second.owner;
      packet->path.local = holder->second.local;
      take(packet);
    }
    return true;
  }

  void send_train(const Port& from, const wire::Endpoint& to, ByteView train,
                  size_t stride) override {
    Packet* packet = pool().copy_of(train);
    packet->stride = stride;
    packet->path.remote = to;
    send_later(from, packet);
  }
  bool send_later(const Port& from, Packet* packet) override {
    packet->at = std::max(packet->at, now() + engine_.least_delay());
    Part::send(from.endpoint, wire::Endpoint(packet->path.remote), packet);
    return true;
  }
  void flush() override {}

  void hand_over(Ports& to, Packet* packet) override {
    Part::hand_over(static_cast<WorkerPart&>(to), packet);
  }
  Packet* take_handed() override {
    handed_end_ = &handed_;
    return std::exchange(handed_, nullptr);
  }
  uint64_t drops() const override { return 0; }

 private:
  struct Holder {
    uint32_t owner = 0;
    uint16_t local = 0;
  };

  void receive(Packet* packet) override {
    if (!step_) return pool().give_back(packet);
    if (packet->owner == kNoOwner)
      return arrivals_.push(has_links_ ? now() : packet->at + engine_.least_delay(), packet);
    packet->next = nullptr;
    *std::exchange(handed_end_, &packet->next) = packet;
    step_at_ = now();
  }

  Instant run(Instant end) override {
    if (!step_) return kNever;
    if (!orders_.empty()) step_at_ = now();
    for (const auto& order : std::exchange(orders_, {})) order();
    while (true) {
      const Instant next = std::min(step_at_, arrivals_.next());
      if (next >= end) return next;
      advance_to(next);
      step_at_ = step_();
    }
  }

  swarm::Worker::Step step_;  // empty while it is stopped
  Instant step_at_ = kLongAgo;
  std::vector<std::function<void()>> orders_;
  bool has_links_ = true;
  swarm::TimerHeap<Packet*> arrivals_;
  Packet* handed_ = nullptr;
  Packet** handed_end_ = &handed_;
  uint16_t first_port_ = 0;
  swarm::ByEndpoint<uint32_t> opened_;  // by address
  swarm::ByEndpoint<Holder> holders_;
};

// The part outlives it.
class Handle final : public swarm::Worker, swarm::Spoofer {
 public:
  explicit Handle(WorkerPart& part) : part_(part) {}
  ~Handle() override { part_.stop(); }

  swarm::PacketPool& pool() override { return part_.pool(); }
  swarm::Ports& make_ports(std::optional<wire::Endpoint> /*only*/) override {
    part_.listen();
    return part_;
  }
  swarm::Spoofer& make_spoofer() override { return *this; }
  void start(Step step) override { part_.start(std::move(step)); }
  void post(std::function<void()> order) override { part_.post(std::move(order)); }
  void call(const std::function<void()>& order) override { part_.call(order); }
  void stop() override { part_.stop(); }
  Duration cpu() override { return {}; }

 private:
  bool send_train(const wire::Endpoint& source, const wire::Endpoint& to, ByteView train,
                  size_t stride) override {
    Port from{source};
    if (source.port == 0) from.endpoint.port = Engine::kFirstPort - 1;
    part_.send_train(from, to, train, stride);
    return true;
  }

  WorkerPart& part_;
};

}  // namespace

std::unique_ptr<swarm::Worker> make_worker_part(Engine& engine) {
  return std::make_unique<Handle>(engine.add<WorkerPart>());
}

}  // namespace tessera::virtual_time

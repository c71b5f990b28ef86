#include "lab_cli/mesh_links.h"

#include <poll.h>
#include <sys/resource.h>

#include "lab_cli/network.h"
#include "model/impairments.h"
#include "net/udp.h"

namespace tessera::lab {
namespace {

using Mode = scenario::Hijack::Mode;

// Every peer may send the largest block at once.
constexpr int kSocketBytes = 64 << 20;
constexpr size_t kMostDatagramsInTrain = 64;
constexpr size_t kRememberedOfAKind = 256;
constexpr Duration kStopCheck = 50ms;
// A real link does not slow down when the relays are busy.
constexpr int kNiceness = -15;

// Carries all that is sent to one relay.
class Inlet {
 public:
  Inlet(const scenario::Plan& plan, const RunClock& clock, uint32_t to, std::vector<int> sockets)
      : plan_(plan),
        clock_(clock),
        to_(to),
        socket_(sockets[to]),
        outbox_(std::move(sockets)),
        dice_(plan.scenario.seed, scenario::Purpose::mesh_fate, to),
        seen_(plan.scenario.relays) {
    for (uint32_t relay = 0; relay < seen_.size(); ++relay)
      relays_.push_back(mesh_listen_address(relay));
  }

  Duration run(const std::atomic<bool>& stopping) {
    setpriority(PRIO_PROCESS, 0, kNiceness);  // Without the privilege, the lag tells.
    while (!stopping) {
      receiver_.receive(socket_, [&](const wire::Endpoint& from, ByteView datagram, Instant at) {
        const auto sender = std::ranges::find(relays_, from);
        if (sender != relays_.end()) take(sender - relays_.begin(), datagram, at);
      });
      const Duration wait = std::min(deliver(), kStopCheck);
      const timespec timeout{0, wait.count()};
      pollfd readable{socket_, POLLIN, 0};
      ppoll(&readable, 1, &timeout, nullptr);
    }
    return worst_lag_;
  }

 private:
  struct Train {
    uint16_t from = 0;
    size_t stride = 0;
    Bytes bytes;

    bool can_take(uint32_t sender, size_t size) const {
      return sender == from && size <= stride && bytes.size() % stride == 0 &&
             bytes.size() + size <= std::min(wire::kMaxTrainBytes, kMostDatagramsInTrain * stride);
    }
  };

  Mode fate_of(uint32_t from, Duration at) const {
    const std::vector<scenario::Event>& events = plan_.scenario.events;
    for (const scenario::Event& event : events) {
      const auto* partition = event.as<scenario::Partition>();
      if (partition && event.when.contains(at) && partition->loses(from, to_)) return Mode::drop;
    }
    for (const auto& [index, hijack] : plan_.hijacks) {
      if (events[index].when.contains(at) && hijack.takes_mesh(from, to_)) {
        return events[index].as<scenario::Hijack>()->mode;
      }
    }
    return Mode::pass;
  }

  void take(uint32_t from, ByteView datagram, Instant arrived) {
    const scenario::MeshLink& planned = plan_.mesh[from][to_];
    const model::Link link{.delay = planned.rtt / 2, .loss = planned.loss_percent / 100};
    if (link.copies(dice_) == 0) return;
    const Instant due = arrived + link.transit(dice_);
    const Mode fate = fate_of(from, clock_.at(arrived));
    if (fate == Mode::pass) {
      queue(from, datagram, due);
      if (plan_.hijacks.empty()) return;
      seen_[from].place_for(datagram, kRememberedOfAKind).assign(datagram.begin(), datagram.end());
    } else if (fate == Mode::delay) {
      queue(from, datagram, due + model::kAttackDelay);
    } else if (fate == Mode::tamper) {
      model::tamper(queue(from, datagram, due), dice_);
    } else if (const Bytes* old = fate == Mode::replay ? seen_[from].pick(dice_) : nullptr) {
      queue(from, *old, due);
    }
  }

  // The datagrams of one train arrive at the same instant, so they find each other again here.
  ByteSpan queue(uint32_t from, ByteView datagram, Instant due) {
    auto train = waiting_.upper_bound(due);
    if (train == waiting_.begin() || (--train)->first != due ||
        !train->second.can_take(from, datagram.size())) {
      train = waiting_.emplace(due, Train{static_cast<uint16_t>(from), datagram.size()});
    }
    append(train->second.bytes, datagram);
    return ByteSpan(train->second.bytes).last(datagram.size());
  }

  // Returns the time until the next is due.
  Duration deliver() {
    const Instant now = monotonic_now();
    for (; !waiting_.empty() && waiting_.begin()->first <= now; waiting_.erase(waiting_.begin())) {
      const auto& [due, train] = *waiting_.begin();
      if (clock_.at(due) >= 0s) worst_lag_ = std::max(worst_lag_, now - due);
      outbox_.send_train({relays_[to_], train.from}, train.bytes, train.stride);
    }
    outbox_.flush();
    if (waiting_.empty()) return kStopCheck;
    return std::max<Duration>(0s, waiting_.begin()->first - monotonic_now());
  }

  const scenario::Plan& plan_;
  const RunClock& clock_;
  uint32_t to_;
  int socket_;
  net::Receiver receiver_{net::Receiver::Unit::trains, 8};
  net::UdpOutbox outbox_;
  scenario::Dice dice_;
  std::vector<wire::Endpoint> relays_;
  std::vector<model::Replayer<>> seen_;  // By sender: what a hijacker can replay.
  std::multimap<Instant, Train> waiting_;
  Duration worst_lag_{};
};

}  // namespace

MeshLinks::MeshLinks(const scenario::Plan& plan, const RunClock& clock) {
  std::vector<int> sockets;
  for (uint32_t relay = 0; relay < plan.scenario.relays; ++relay) {
    sockets_.push_back(
        net::bind_udp(mesh_roster_address(relay),
                      {.buffer_bytes = kSocketBytes, .gro = true, .timestamps = true}));
    sockets.push_back(sockets_.back().get());
  }
  for (uint32_t relay = 0; relay < plan.scenario.relays; ++relay) {
    threads_.push_back(std::async(std::launch::async, [&, relay, sockets] {
      return Inlet(plan, clock, relay, sockets).run(stopping_);
    }));
  }
}

check::Record MeshLinks::stop() {
  stopping_ = true;
  Duration worst{};
  for (std::future<Duration>& thread : threads_) worst = std::max(worst, thread.get());
  return lag_record(0s, "mesh", worst);
}

}  // namespace tessera::lab

#include "lab_cli/mesh_links.h"

#include <poll.h>
#include <sys/resource.h>

#include "lab_cli/network.h"
#include "net/udp.h"
#include "scenario/mesh_inlet.h"

namespace tessera::lab {
namespace {

// Every peer may send the largest block at once.
constexpr int kSocketBytes = 64 << 20;
constexpr size_t kMostDatagramsInTrain = 64;
constexpr Duration kStopCheck = 50ms;
// A real link does not slow down when the relays are busy.
constexpr int kNiceness = -15;

// Carries all that is sent to one relay: to it if it is on this host, and otherwise to its host.
class Inlet {
 public:
  Inlet(const scenario::Plan& plan, const RunClock& clock, Part& part, uint32_t to,
        std::vector<int> sockets)
      : clock_(clock),
        to_(to),
        host_(part.hosts().part_of_relay(to)),
        is_here_(host_ == part.number()),
        terminal_(part.make_terminal()),
        socket_(sockets[to]),
        outbox_(std::move(sockets)),
        links_(plan, to) {
    for (uint32_t relay = 0; relay < plan.scenario.relays; ++relay)
      relays_.push_back(mesh_listen_address(relay));
    if (terminal_ && is_here_) terminal_->open_door(trunk::mesh_door(to));
  }

  Duration run(const std::atomic<bool>& stopping) {
    setpriority(PRIO_PROCESS, 0, kNiceness);  // Without the privilege, the lag tells.
    std::array readable{pollfd{socket_, POLLIN, 0},
                        pollfd{terminal_ ? terminal_->bell() : -1, POLLIN, 0}};
    while (!stopping) {
      receiver_.receive(socket_, [&](const wire::Endpoint& from, ByteView datagram, Instant at) {
        if (is_here_) return take(from, datagram, at);
        terminal_->send(host_, trunk::mesh_door(to_), {at, from, {}, datagram, datagram.size()});
      });
      if (terminal_) {
        terminal_->flush();
        terminal_->receive(SIZE_MAX, [this](const trunk::Train& train) {
          take(train.from, train.bytes, train.at);
        });
      }
      const Duration wait = std::min(deliver(), kStopCheck);
      const timespec timeout{0, wait.count()};
      ppoll(readable.data(), readable.size(), &timeout, nullptr);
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

  void take(const wire::Endpoint& sender, ByteView datagram, Instant arrived) {
    const size_t from = std::ranges::find(relays_, sender) - relays_.begin();
    if (from == relays_.size()) return;
    if (const auto crossed = links_.cross(from, datagram, clock_.at(arrived)))
      queue(from, crossed->datagram, arrived + crossed->delay);
  }

  // The datagrams of one train arrive at the same instant, so they find each other again here.
  void queue(uint32_t from, ByteView datagram, Instant due) {
    auto train = waiting_.upper_bound(due);
    if (train == waiting_.begin() || (--train)->first != due ||
        !train->second.can_take(from, datagram.size())) {
      train = waiting_.emplace(due, Train{static_cast<uint16_t>(from), datagram.size()});
    }
    append(train->second.bytes, datagram);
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

  const RunClock& clock_;
  uint32_t to_;
  uint32_t host_;  // the part of that relay
  bool is_here_;
  std::unique_ptr<trunk::Terminal> terminal_;
  int socket_;
  net::Receiver receiver_{net::Receiver::Unit::trains, 8};
  net::UdpOutbox outbox_;
  scenario::MeshInlet links_;
  std::vector<wire::Endpoint> relays_;
  std::multimap<Instant, Train> waiting_;
  Duration worst_lag_{};
};

}  // namespace

MeshLinks::MeshLinks(const scenario::Plan& plan, const RunClock& clock, Part& part) {
  if (part.relays() == 0) return;
  std::vector<int> sockets;
  for (uint32_t relay = 0; relay < plan.scenario.relays; ++relay) {
    sockets_.push_back(
        net::bind_udp(mesh_roster_address(relay),
                      {.buffer_bytes = kSocketBytes, .gro = true, .timestamps = true}));
    sockets.push_back(sockets_.back().get());
  }
  for (uint32_t relay = 0; relay < plan.scenario.relays; ++relay) {
    threads_.push_back(std::async(std::launch::async, [&, relay, sockets] {
      return Inlet(plan, clock, part, relay, sockets).run(stopping_);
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

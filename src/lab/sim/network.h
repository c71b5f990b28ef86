// Datagrams between simulated machines. No socket is opened: addresses are only names here.
//
// Links have lasting qualities (delay, loss, duplication, reordering, a rate). Everything that
// comes and goes, from a cut cable to a lying relay, is a Tap. The checker learns from the taps,
// never from the traffic, who could reach whom.
#pragma once

#include <bitset>
#include <deque>
#include <map>
#include <unordered_map>

#include "model/impairments.h"
#include "sim/trace.h"
#include "wire/endpoint.h"

namespace tessera::sim {

using model::Dice;
using model::Link;

using HostId = size_t;
inline constexpr size_t kMaxHosts = 2048;
using Hosts = std::bitset<kMaxHosts>;
inline Hosts only(HostId host) { return Hosts{}.set(host); }

struct Packet {
  HostId from = 0;
  HostId to = 0;
  wire::Endpoint source{};
  wire::Endpoint destination{};
  Bytes bytes;
  bool tampered = false;            // its seal is broken
  bool answered_by_replay = false;  // An attacker has sent a copy of another for it.
};

// A machine's own line. The rates include Ethernet's framing, and 0 is no cap.
struct Line {
  double down_mbit = 1000;
  double up_mbit = 1000;
};

// What a tap does to the promises that depend on its path.
enum class Harm : uint8_t {
  none,     // They stand.
  impairs,  // Some things get through: no delivery is owed, and no staleness.
  severs,   // Nothing new gets through in time: a client must notice.
};

struct Tap {
  Hosts from;
  Hosts to;
  Harm harm = Harm::severs;
  // May change the packet. False drops it.
  std::function<bool(Packet&)> pass = [](Packet&) { return false; };
};
using TapId = uint64_t;

class Network {
 public:
  using Receiver = std::function<void(const Packet&)>;

  // `on_change` is called after each tap that is added or removed.
  Network(Scheduler& scheduler, Trace& trace, uint64_t seed, std::function<void()> on_change);

  HostId add_host(std::string name, Line line);
  size_t hosts() const { return hosts_.size(); }
  const std::string& name(HostId host) const { return hosts_[host].name; }
  const Line& line(HostId host) const { return hosts_[host].line; }
  void set_line(HostId host, Line line);
  // What it sends and receives together must also pass this limit, each packet with its weight.
  using Weight = std::function<double(const Packet&)>;
  void police(HostId host, model::Policer policer, Weight weight);
  // The datagrams that its own uplink has dropped.
  uint64_t uplink_overflows(HostId host) const { return hosts_[host].up_overflows; }
  // When a tap last dropped one that went this way.
  Time last_tapped(HostId from, HostId to) const;
  Link& link(HostId a, HostId b) { return hosts_[std::max(a, b)].links[std::min(a, b)]; }

  void bind(HostId host, const wire::Endpoint& endpoint, Receiver receiver);
  void unbind(const wire::Endpoint& endpoint);
  std::optional<HostId> host_at(const wire::Endpoint& endpoint) const;

  void send(HostId from, const wire::Endpoint& source, const wire::Endpoint& destination,
            ByteView datagram);
  // Delivers a packet past all taps and losses, as an attacker on the path can.
  void inject(Packet packet, Duration delay);

  TapId add_tap(Tap tap);
  void remove_tap(TapId id);
  // The worst of the taps on this direction, and on both.
  Harm harm(HostId from, HostId to) const;
  Harm round_trip_harm(HostId a, HostId b) const { return std::max(harm(a, b), harm(b, a)); }

  // Is told of each packet that a host's line or policer drops.
  std::function<void(HostId at, const Packet&)> on_overflow = [](HostId, const Packet&) {};

 private:
  struct Host {
    std::string name;
    Line line;
    std::vector<Link> links;  // to the earlier hosts, and to itself
    model::Bottleneck up{line.up_mbit};
    model::Bottleneck down{line.down_mbit};
    uint64_t up_overflows = 0;
    std::map<HostId, Time> tapped;
    std::optional<model::Policer> policer;
    Weight weight;
  };
  struct Socket {
    HostId host = 0;
    Receiver receiver;
  };
  struct EndpointHash {
    size_t operator()(const wire::Endpoint& endpoint) const {
      return model::scramble(address_word(endpoint, 0) + endpoint.port) ^ address_word(endpoint, 1);
    }
  };

  // How long until it has come out; nothing if it does not.
  std::optional<Duration> enqueue(model::Bottleneck& line, const Packet& packet) const;
  bool passes_policer(HostId at, const Packet& packet);
  void overflow(HostId at, const Packet& packet);
  // It leaves its sender after `queued`.
  void depart(Packet packet, Duration queued);
  bool passes_taps(Packet& packet);
  void arrive(Packet packet);
  void note(const Packet& packet, std::string_view fate);

  Scheduler& scheduler_;
  Trace& trace_;
  Dice random_;
  std::function<void()> on_change_;
  std::deque<Host> hosts_;
  std::unordered_map<wire::Endpoint, Socket, EndpointHash> sockets_;
  std::map<TapId, Tap> taps_;
  TapId next_tap_ = 0;
};

// The way out of a machine's sockets. Path::local indexes `locals`.
class Port final : public wire::Outbox {
 public:
  Port(Network& network, HostId host, std::vector<wire::Endpoint> addresses)
      : locals(std::move(addresses)), network_(network), host_(host) {}

  void send_train(const wire::Path& path, ByteView train, size_t stride) override;
  // Binds every local address.
  void listen(const std::function<void(const wire::Path&, const Packet&)>& receiver);

  std::vector<wire::Endpoint> locals;

 private:
  Network& network_;
  HostId host_;
};

}  // namespace tessera::sim

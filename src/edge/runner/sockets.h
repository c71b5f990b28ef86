// A client's sockets, and the one place where its thread sleeps.
#pragma once

#include <poll.h>

#include <map>

#include "client/hidden/joined_client.h"
#include "net/hidden_lines.h"
#include "net/udp.h"
#include "runner/nap.h"
#include "runner/port_trial.h"
#include "runner/tcp_side.h"
#include "runner/udp_port.h"

namespace tessera::runner {

class Sockets final : public wire::Outbox {
 public:
  // Without addresses: a wildcard of each family that the host has, for any later roster. Otherwise
  // the host must have one of them, and the log names those that it lacks as yet. The serving port
  // or the hidden addresses come last. Behind a proxy there are none. Where the user has left the
  // port open, it takes a `former` one if that is free.
  Sockets(const Options& options, std::span<const wire::Endpoint> former);

  // As they were at the start. One whose port the user has left open may move: see PortTrial.
  std::vector<wire::Endpoint> locals() const;
  // Those whose port the user has left open, as they are now.
  std::vector<wire::Endpoint> ports() const;
  // Gives these views the ports that are in use now.
  void show_ports(std::span<client::RelayView> relays) const;
  const Traffic& traffic() const { return traffic_; }
  TcpSide& tcp() { return tcp_; }
  // Follows the interfaces and routes that net::HiddenLines allows. Call it about once a second.
  void review_lines();

  // Single datagrams and all that go by TCP wait for flush().
  void send_train(const wire::Path& path, ByteView train, size_t stride) override;
  void flush() {
    outbox_.flush();
    tcp_.flush();
  }

  // Returns at `deadline`, or earlier for a datagram or for wake().
  void wait(Instant deadline);
  // From any thread, or from a signal handler.
  void wake() const noexcept;
  // Passes on every waiting datagram. Under a flood it stops at a few times what a socket holds.
  void drain_into(client::JoinedClient& client);

 private:
  struct Way {
    uint32_t interface = 0;
    bool is_recent = false;  // looked up since the last review
  };
  struct Local {
    wire::Endpoint wanted;  // as the user gave it
    std::vector<uint32_t> interfaces;
    UdpPort port;
    wire::Endpoint first = port.address();
    PortTrial trial;
    // The trial's port, or else the former one, to which peers push until they learn of the move.
    UdpPort other;
    bool on_trial = false;
    Nap nap{};
    std::map<wire::HostAddress, Way> ways;  // to those that it has sent to in two reviews' time
  };

  std::vector<Local> open_udp(const Options& options, std::span<const wire::Endpoint> former) const;
  std::vector<uint32_t> interfaces_of(const wire::Endpoint& local) const;
  uint32_t interface_toward(Local& local, const wire::Endpoint& remote);
  net::UdpOutbox make_outbox() const;
  void prefer_lasting_address(const UdpPort& port) const;
  void try_other_port(Local& local, const wire::Endpoint& to, ByteView datagram);
  void drain_other(size_t index, const tcp::Take& take);

  const std::shared_ptr<const net::HiddenLines> lines_;
  std::vector<Local> locals_;
  bool serves_;
  bool naps_;  // Others wait for a server, and a pool's milliseconds are dear.
  Descriptor waker_;
  std::vector<pollfd> polled_;
  net::Receiver receiver_{net::Receiver::Unit::trains};
  net::UdpOutbox outbox_;
  TcpSide tcp_;
  Traffic traffic_;
};

}  // namespace tessera::runner

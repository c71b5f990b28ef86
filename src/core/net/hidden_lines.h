// What may use a pool's hidden lines: the UDP sockets of its hidden addresses, and nothing else.
//
// A *line* is the interface that has the address. Binding to an address does not choose the line.
// The host's routes do, and when one line fails they turn to the other, whose NAT then shows what
// was sent at its own address. So each socket of the process is *tied* to one interface, and the
// kernel sends and takes nothing for it by any other, however the routes change:
// - a hidden address to its own line;
// - any other socket to an interface that is no hidden line. A datagram or a connection takes that
//   of its route, or the public address's own if that route is a hidden line's.
// An interface that has both kinds of address is open to both, and its router must keep them apart.
// Any thread may use it. What looks up a route throws std::system_error if it cannot ask.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <vector>

#include "wire/endpoint.h"

namespace tessera::net {

struct Route;

class HiddenLines {
 public:
  HiddenLines(std::vector<wire::Endpoint> shown, std::vector<wire::Endpoint> hidden);

  // Throws InputError if the lines cannot be kept apart. `remotes` are where they send to.
  void check(std::span<const wire::Endpoint> remotes) const;
  // Whether strangers at a hidden line could call what is bound there, or see what it sends.
  bool shows(const wire::Endpoint& local) const;
  // Whether it is on a hidden line's own network, where nothing else reaches it.
  bool strands(const wire::Endpoint& remote) const;
  // For tie(). The answers change as interfaces and routes do. `local` may be a wildcard.
  uint32_t interface_for(const wire::Endpoint& local, const wire::Endpoint& remote) const;
  // All that interface_for() may give, and by which `local` may be called. At least one.
  std::vector<uint32_t> interfaces_of(const wire::Endpoint& local) const;

 private:
  uint32_t line_of(size_t hidden) const;
  bool is_public(uint32_t interface) const;
  bool is_hidden(uint32_t interface) const;
  bool are_all_there() const;
  bool may_take(const Route& route, const wire::Endpoint& local,
                const wire::Endpoint& remote) const;
  // For an address that has no choice: a hidden one, or one of loopback.
  std::optional<uint32_t> only_interface_of(const wire::Endpoint& local) const;

  const std::vector<wire::Endpoint> shown_;
  const std::vector<wire::Endpoint> hidden_;
  // A line that loses its address is still that line. 0 until it has had it.
  mutable std::vector<std::atomic<uint32_t>> lines_;
  mutable std::mutex mutex_;
  // The host's interfaces when it last had every hidden address. Any other may be a line made anew.
  mutable std::vector<uint32_t> known_;
};

// Only once for each socket. With 0 it stays free. False if it fails, as before Linux 5.7.
bool tie(int socket, uint32_t interface);

// For as long as they last, these lines bind every TCP connection of the process.
void guard_connections(const std::shared_ptr<const HiddenLines>& lines);
// Each connection passes one of these: before connect(), or after accept(). False if it must be
// closed.
bool keep_off_hidden_lines(int socket, const wire::Endpoint& local, const wire::Endpoint& remote);
bool keep_off_hidden_lines(int accepted);

}  // namespace tessera::net

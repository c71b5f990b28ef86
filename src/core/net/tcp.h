// The one way in which a TCP connection is begun.
//
// A host may have several addresses, of which some drop all packets. So each begins a moment after
// the last, as in RFC 8305, and the first to connect is taken.
#pragma once

#include "net/udp.h"

namespace tessera::net {

// Keeps the socket's segments small enough for any tunnel, in both directions. The kernel would
// learn a path's MTU only by ICMP, which firewalls drop, and then no full segment ever arrives.
// Call it before connect() or listen(). False if it fails.
bool limit_segments(int socket);
// The same for the later connections of a bound socket, unless only this host can reach it.
void limit_segments_if_public(int listener);

class ConnectRace {
 public:
  struct Ends {
    SocketAddress remote;
    wire::Endpoint local{};  // A wildcard leaves the choice to the kernel.
  };

  struct Winner {
    Descriptor socket;  // It does not block.
    size_t index;
  };

  // The last of `ends` has `patience`, and the others until that is over. None goes on beyond
  // `deadline`. Throws std::system_error.
  ConnectRace(std::vector<Ends> ends, Duration patience, Instant deadline = kNever);

  // It is readable when advance() has something to do.
  int descriptor() const { return events_.get(); }
  // Never blocks. Throws std::system_error once all have failed.
  std::optional<Winner> advance();

 private:
  void begin(const Ends& ends);
  std::optional<Winner> take_winner();

  std::vector<Ends> ends_;
  Duration patience_;
  Instant deadline_;
  Descriptor events_;
  Descriptor timer_;
  std::vector<Descriptor> sockets_;  // by `ends_`. One that has failed is closed.
  Instant due_ = kLongAgo;
  int error_ = EHOSTUNREACH;
};

}  // namespace tessera::net

// Bounds the connections to a ZeroMQ socket, which the library does not, so that they cannot take
// the descriptors that the rest of the program needs.
//
// At the limit it hangs up on the oldest of the newer half. So a subscriber of long standing keeps
// its place, and a new one gets in, however many connections another program leaks.
//
// The library also keeps an unfinished message without limit, and shows nothing of it. So all that
// the present TCP connections have ever sent is bounded, but for their heartbeats, and whoever has
// sent most gives way.
#pragma once

#include <sys/socket.h>

#include <mutex>
#include <thread>
#include <vector>
#include <zmq.hpp>

#include "base/bytes.h"

namespace tessera::notify {

// What the library may have kept of all that a subscriber has sent.
class KeptBytes {
 public:
  // Takes the connection's totals. A heartbeat is left out if it and its answer are all that has
  // passed since the last call.
  uint64_t count(uint64_t received, uint64_t written);

 private:
  uint64_t received_ = 0;
  uint64_t written_ = 0;
  uint64_t kept_ = 0;
};

class SubscriberLimit {
 public:
  // Make it before `socket` is bound, and destroy it before `socket`.
  SubscriberLimit(zmq::context_t& context, zmq::socket_t& socket, size_t most);
  ~SubscriberLimit();

  // From any thread. It does nothing unless that is a connection of the socket's.
  void hang_up(int descriptor) const;

 private:
  struct Connection {
    int descriptor = -1;
    KeptBytes kept;
  };

  void watch();
  bool on_event(ByteView part);
  void limit_bytes();
  void with_connection(int descriptor, void (*act)(int)) const;

  zmq::socket_t& socket_;
  const size_t most_;
  mutable std::mutex mutex_;
  std::string listening_on_;
  // Used by the thread alone.
  zmq::socket_t events_;
  std::vector<Connection> connections_;  // the oldest first
  std::jthread thread_;
};

}  // namespace tessera::notify

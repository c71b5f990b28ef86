// Outgoing TCP and HTTP to hosts that may be given by name, for a program with an Asio loop.
#pragma once

#include <boost/asio/awaitable.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <deque>

#include "monitor/host_port.h"
#include "monitor/http.h"

namespace tessera::monitor {

// For the last address. It allows for one lost packet. The kernel alone would try for two minutes,
// ever more rarely, and so notice late that the host is back.
inline constexpr Duration kConnectTime = 2s;

// Looks the name up (names.h), and races its addresses (net/tcp.h). Throws
// boost::system::system_error.
boost::asio::awaitable<boost::asio::ip::tcp::socket> dial(HostPort where,
                                                          Instant deadline = kNever);

// Asks one host by HTTP, on one thread, and uses up no local ports however many calls it makes.
//
// A host may close an idle connection just as a request leaves, and nothing then tells whether it
// has acted on that. So only a request that may be repeated goes on a used connection, and goes
// again if that turns out closed. Any other has a connection to itself, which the host closes.
class HostClient {
 public:
  // A connection that has been idle for longer is not used: a firewall may have forgotten it.
  // Node.js closes one after 5 s, and Bitcoin Core after 30 s.
  static constexpr Duration kLongestIdle = 4s;

  // `most_bytes` is for an answer.
  HostClient(HostPort where, size_t most_bytes)
      : where_(std::move(where)), most_bytes_(most_bytes) {}

  // A body is sent as JSON. Throws boost::system::system_error unless a whole answer comes in time.
  // `request` must last until then, since it may hold a block, and is not copied.
  boost::asio::awaitable<Response> ask(Request&&, Duration) = delete;
  boost::asio::awaitable<Response> ask(const Request& request, Duration timeout);

 private:
  struct Idle {
    boost::asio::ip::tcp::socket socket;
    Instant since;
  };

  std::optional<boost::asio::ip::tcp::socket> take_idle();
  boost::asio::awaitable<Response> ask_on(boost::asio::ip::tcp::socket socket,
                                          const Request& request, Instant deadline);

  const HostPort where_;
  const size_t most_bytes_;
  std::deque<Idle> idle_;  // The newest last. There are no more than calls were under way at once.
};

}  // namespace tessera::monitor

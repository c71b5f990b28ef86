// Outgoing TCP and HTTP to hosts that may be given by name, for a program with an Asio loop.
#pragma once

#include <boost/asio/awaitable.hpp>
#include <boost/asio/ip/tcp.hpp>

#include "monitor/host_port.h"
#include "monitor/http.h"

namespace tessera::monitor {

// For each address. It allows for one lost packet. The kernel alone would try for two minutes, ever
// more rarely, and so notice late that the host is back.
inline constexpr Duration kConnectTime = 2s;

// Looks the name up (names.h), and tries its addresses in turn. Throws boost::system::system_error.
boost::asio::awaitable<boost::asio::ip::tcp::socket> dial(HostPort where,
                                                          Instant deadline = kNever);

// A body is sent as JSON. Throws boost::system::system_error unless a complete answer, of
// `most_bytes` at most, comes in time.
boost::asio::awaitable<Response> ask_host(HostPort where, Request request, Duration timeout,
                                          size_t most_bytes);

}  // namespace tessera::monitor

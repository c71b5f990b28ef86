// The addresses of host names, such that a slow or dead name server holds up no caller for long.
//
// Each name has one look-up at a time, on a thread of its own, which all callers share. While that
// is slow, and after it has failed, they get the last addresses found.
#pragma once

#include <boost/asio/awaitable.hpp>
#include <boost/asio/ip/tcp.hpp>

#include "base/time.h"
#include "monitor/host_port.h"

namespace tessera::monitor {

// Empty if no look-up has succeeded by the deadline.
boost::asio::awaitable<std::vector<boost::asio::ip::tcp::endpoint>> look_up(HostPort where,
                                                                            Instant deadline);
// Later look-ups give this address first, so that a dead one costs only the first connection time.
void note_reached(const HostPort& where, const boost::asio::ip::tcp::endpoint& address);

}  // namespace tessera::monitor

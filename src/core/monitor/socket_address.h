// An Address, as the kernel takes it.
#pragma once

#include <boost/asio/generic/stream_protocol.hpp>

#include "base/files.h"
#include "monitor/http.h"

namespace tessera::monitor {

struct SocketAddress {
  explicit SocketAddress(const Address& address);

  std::string name;
  Descriptor folder;  // Of a Unix socket.
  boost::asio::generic::stream_protocol::endpoint endpoint;
};

}  // namespace tessera::monitor

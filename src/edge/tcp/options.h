// What a client's user says about TCP, and is told of it.
#pragma once

#include <functional>
#include <vector>

#include "wire/endpoint.h"
#include "wire/host_port.h"

namespace tessera::tcp {

// A SOCKS5 server.
struct Proxy {
  wire::HostPort address;
  std::string user;  // Empty: it asks for none.
  std::string password;

  // Reads "socks5://HOST:PORT" or "socks5://USER:PASSWORD@HOST:PORT", with percent-encoding.
  static std::optional<Proxy> parse(std::string_view url);
};

struct Options {
  // Serving clients to which it stays connected. They count among its 16 named neighbours.
  std::vector<wire::HostPort> named;
  // Those to which it turns while it has no other way to the relays.
  std::vector<wire::HostPort> listed;
  // Gives those anew, whenever the roster is read again.
  std::function<std::vector<wire::HostPort>()> read_listed;
  // With one, the client has no UDP socket, and looks up no name but the proxy's own.
  std::optional<Proxy> proxy;
  // Where a client that serves also takes connections.
  std::optional<wire::Endpoint> serve;
};

struct TunnelView {
  wire::HostPort server;
  bool listed = false;
  // The address by which the client knows it as a neighbour, while it is connected.
  std::optional<wire::Endpoint> stand_in;
  std::string failure;  // the last, unless the server has spoken since
};

}  // namespace tessera::tcp

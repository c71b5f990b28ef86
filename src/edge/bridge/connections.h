// The two ways in which a connection to a node comes about.
#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>

#include "monitor/dial.h"
#include "wire/endpoint.h"

namespace tessera::bridge {

using Socket = boost::asio::ip::tcp::socket;
using SocketHandler = std::function<void(Socket)>;

class Acceptor {
 public:
  // Throws InputError if it cannot listen.
  Acceptor(boost::asio::io_context& io, const wire::Endpoint& address, SocketHandler on_socket);

  uint16_t port() const { return port_; }

 private:
  void accept();

  boost::asio::ip::tcp::acceptor acceptor_;
  boost::asio::steady_timer pause_;
  SocketHandler on_socket_;
  uint16_t port_ = 0;
};

// Tries until it has one connection. Then it rests until redial().
class Dialler {
 public:
  Dialler(boost::asio::io_context& io, monitor::HostPort address, SocketHandler on_socket);

  void redial();
  const monitor::HostPort& address() const { return address_; }

 private:
  boost::asio::awaitable<void> dial(Duration pause);

  boost::asio::io_context& io_;
  const monitor::HostPort address_;
  SocketHandler on_socket_;
};

}  // namespace tessera::bridge

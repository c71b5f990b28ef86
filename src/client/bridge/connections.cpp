#include "bridge/connections.h"

#include <spdlog/spdlog.h>

#include "base/error.h"
#include "net/udp.h"

namespace tessera::bridge {
namespace {

namespace asio = boost::asio;
using Error = boost::system::error_code;

constexpr Duration kPause = 1s;

asio::ip::tcp::endpoint to_tcp(const wire::Endpoint& address) {
  const auto native = net::SocketAddress::of(address);
  asio::ip::tcp::endpoint endpoint;
  std::memcpy(endpoint.data(), &native, native.size());
  return endpoint;
}

}  // namespace

Acceptor::Acceptor(asio::io_context& io, const wire::Endpoint& address, SocketHandler on_socket)
    : acceptor_(io), pause_(io), on_socket_(std::move(on_socket)) {
  try {
    acceptor_ = asio::ip::tcp::acceptor(io, to_tcp(address));
  } catch (const boost::system::system_error& error) {
    throw InputError("cannot listen for nodes on {}: {}; choose another address with --listen",
                     to_string(address), error.code().message());
  }
  port_ = acceptor_.local_endpoint().port();
  accept();
}

void Acceptor::accept() {
  acceptor_.async_accept([this](Error error, Socket socket) {
    if (!error) on_socket_(std::move(socket));
    pause_.expires_after(error ? kPause : Duration{});
    pause_.async_wait([this](Error) { accept(); });
  });
}

Dialler::Dialler(asio::io_context& io, const wire::Endpoint& address, SocketHandler on_socket)
    : address_(address), socket_(io), pause_(io), on_socket_(std::move(on_socket)) {
  dial();
}

void Dialler::dial() {
  socket_ = Socket(pause_.get_executor());
  socket_.async_connect(to_tcp(address_), [this](Error error) {
    if (error && !warned_) {
      spdlog::warn("cannot reach the node at {}: {}; trying again every second",
                   to_string(address_), error.message());
    }
    warned_ = error.failed();
    error ? redial() : on_socket_(std::move(socket_));
  });
}

void Dialler::redial() {
  pause_.expires_after(kPause);
  pause_.async_wait([this](Error) { dial(); });
}

}  // namespace tessera::bridge

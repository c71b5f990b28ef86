#include "bridge/connections.h"

#include <spdlog/spdlog.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/use_awaitable.hpp>

#include "base/error.h"
#include "net/hidden_lines.h"
#include "net/tcp.h"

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
  net::limit_segments_if_public(acceptor_.native_handle());
  port_ = acceptor_.local_endpoint().port();
  accept();
}

void Acceptor::accept() {
  acceptor_.async_accept([this](Error error, Socket socket) {
    if (!error && net::keep_off_hidden_lines(socket.native_handle())) on_socket_(std::move(socket));
    pause_.expires_after(error ? kPause : Duration{});
    // The kernel may have closed it, as `ss -K` asks.
    if (error) std::ignore = acceptor_.listen(asio::socket_base::max_listen_connections, error);
    pause_.async_wait([this](Error) { accept(); });
  });
}

Dialler::Dialler(asio::io_context& io, monitor::HostPort address, SocketHandler on_socket)
    : io_(io), address_(std::move(address)), on_socket_(std::move(on_socket)) {
  co_spawn(io_, dial(0s), asio::detached);
}

void Dialler::redial() { co_spawn(io_, dial(kPause), asio::detached); }

asio::awaitable<void> Dialler::dial(Duration pause) {
  asio::steady_timer timer(io_, pause);
  for (bool warned = false;; timer.expires_after(kPause)) {
    co_await timer.async_wait(asio::use_awaitable);
    try {
      Socket socket = co_await monitor::dial(address_);
      co_return on_socket_(std::move(socket));
    } catch (const boost::system::system_error& error) {
      if (std::exchange(warned, true)) continue;
      spdlog::warn("cannot reach the node at {}: {}; trying again every second", address_.text(),
                   error.code().message());
    }
  }
}

}  // namespace tessera::bridge

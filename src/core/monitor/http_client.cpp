#include <fcntl.h>
#include <netinet/tcp.h>
#include <poll.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/use_future.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>

#include "monitor/dial.h"
#include "monitor/names.h"
#include "monitor/socket_address.h"
#include "net/tcp.h"

// The analyser knows no coroutines, and takes their frames inside Asio for uninitialised.
// NOLINTBEGIN(clang-analyzer-core.CallAndMessage,clang-analyzer-core.NullDereference)
namespace tessera::monitor {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::use_awaitable;
using asio::ip::tcp;
using Socket = boost::beast::basic_stream<asio::generic::stream_protocol>;

constexpr unsigned kHttp11 = 11;
// Also the most of what is not body: the parser throws at a field of 64 KiB.
constexpr size_t kBufferBytes = 60'000;

// With this a host says that it has closed an idle connection.
constexpr unsigned kRequestTimeout = 408;
// A host that is told to close does so with its answer, so this allows for its scheduler.
constexpr Duration kTimeToClose = 100ms;

// `keep_alive` says whether to ask for that, and then whether it was granted.
template <class AnyStream>
asio::awaitable<Response> exchange(AnyStream& stream, const std::string& host,
                                   const Request& request, size_t most_bytes, bool& keep_alive) {
  http::request<http::span_body<const char>> message(
      http::string_to_verb(request.method), request.target, kHttp11,
      http::span_body<const char>::value_type(request.body.data(), request.body.size()));
  message.set(http::field::host, host);
  if (!request.authorization.empty()) {
    message.set(http::field::authorization, request.authorization);
  }
  if (!message.body().empty()) message.set(http::field::content_type, "application/json");
  message.keep_alive(keep_alive);
  message.prepare_payload();
  // A server may refuse a request by its head, and hang up. Its answer is still there to be read.
  boost::system::error_code error;
  co_await http::async_write(stream, message, asio::redirect_error(use_awaitable, error));
  if (error && error != asio::error::broken_pipe && error != asio::error::connection_reset) {
    throw boost::system::system_error(error);
  }
  // On a used connection the kernel delays an ACK by 40 ms, and a host that leaves Nagle's
  // algorithm on keeps the end of its answer back until then. Each write undoes this.
  const int on = 1;
  setsockopt(stream.socket().native_handle(), IPPROTO_TCP, TCP_QUICKACK, &on, sizeof on);

  boost::beast::flat_buffer buffer(kBufferBytes);
  buffer.reserve(kBufferBytes);  // Beast reads no more at a time than there is room for.
  http::response_parser<http::string_body> parser;
  parser.body_limit(most_bytes);
  co_await http::async_read(stream, buffer, parser, use_awaitable);
  keep_alive = keep_alive && !error && parser.keep_alive() && buffer.size() == 0;
  auto& answer = parser.get();
  Response response{answer.result_int(), std::move(answer.body()),
                    answer[http::field::content_type]};
  co_return response;
}

asio::awaitable<Response> ask_at(const SocketAddress& address, Request request, Duration timeout) {
  // A Unix socket is the asker's own.
  const size_t most_bytes = size_t{address.folder.get() < 0 ? 8U : 64U} << 20;
  Socket stream(co_await asio::this_coro::executor);
  stream.expires_after(timeout);
  co_await stream.async_connect(address.endpoint, use_awaitable);
  const std::string host = address.folder.get() < 0 ? address.name : "localhost";
  bool keep_alive = true;
  co_return co_await exchange(stream, host, request, most_bytes, keep_alive);
}

// The side that closes first cannot use its port again for a minute, unless it resets.
asio::awaitable<void> close_last(boost::beast::tcp_stream& stream) {
  stream.expires_after(kTimeToClose);
  boost::system::error_code error;
  std::ignore = stream.socket().set_option(tcp::socket::linger(true, 0), error);
  char more = 0;
  co_await stream.async_read_some(asio::buffer(&more, 1),
                                  asio::redirect_error(use_awaitable, error));
  if (error == asio::error::eof)
    std::ignore = stream.socket().set_option(tcp::socket::linger(false, 0), error);
}

// For Asio, which closes what it is given.
int copy_of(int descriptor) {
  const int copy = fcntl(descriptor, F_DUPFD_CLOEXEC, 0);
  if (copy < 0) throw std::system_error(errno, std::generic_category());
  return copy;
}

}  // namespace

asio::awaitable<tcp::socket> dial(HostPort where, Instant deadline) {
  const std::vector<tcp::endpoint> addresses = co_await look_up(where, deadline);
  if (addresses.empty()) throw boost::system::system_error(asio::error::host_not_found);
  std::vector<net::ConnectRace::Ends> all(addresses.size());
  for (size_t i = 0; i < all.size(); ++i)
    std::memcpy(&all[i].remote, addresses[i].data(), addresses[i].size());
  const auto executor = co_await asio::this_coro::executor;
  try {
    net::ConnectRace race(std::move(all), kConnectTime, deadline);
    std::optional<net::ConnectRace::Winner> winner;
    while (!(winner = race.advance())) {
      asio::posix::stream_descriptor news(executor, copy_of(race.descriptor()));
      co_await news.async_wait(asio::posix::stream_descriptor::wait_read, use_awaitable);
    }
    const tcp::endpoint& address = addresses[winner->index];
    note_reached(where, address);
    tcp::socket socket(executor, address.protocol(), copy_of(winner->socket.get()));
    socket.set_option(tcp::no_delay(true));
    co_return socket;
  } catch (const std::system_error& failure) {
    throw boost::system::system_error(failure.code().value(), boost::system::system_category());
  }
}

std::optional<tcp::socket> HostClient::take_idle() {
  while (!idle_.empty() && monotonic_now() - idle_.front().since > kLongestIdle) idle_.pop_front();
  while (!idle_.empty()) {
    tcp::socket socket = std::move(idle_.back().socket);
    idle_.pop_back();
    // Whatever has come meanwhile answers no request.
    if (pollfd news{socket.native_handle(), POLLIN}; poll(&news, 1, 0) == 0) return socket;
  }
  return std::nullopt;
}

asio::awaitable<Response> HostClient::ask_on(tcp::socket socket, const Request& request,
                                             Instant deadline) {
  boost::beast::tcp_stream stream(std::move(socket));
  stream.expires_after(deadline - monotonic_now());
  const std::string host = where_.text();
  bool keep_alive = request.repeatable;
  Response response = co_await exchange(stream, host, request, most_bytes_, keep_alive);
  if (keep_alive) {
    idle_.push_back({stream.release_socket(), monotonic_now()});
  } else {
    co_await close_last(stream);
  }
  co_return response;
}

asio::awaitable<Response> HostClient::ask(const Request& request, Duration timeout) {
  const Instant deadline = monotonic_now() + timeout;
  std::optional<tcp::socket> used = request.repeatable ? take_idle() : std::nullopt;
  if (used) {
    try {
      Response response = co_await ask_on(std::move(*used), request, deadline);
      if (response.status != kRequestTimeout) co_return response;
    } catch (const boost::system::system_error& failure) {
      const boost::system::error_code error = failure.code();
      if (error != http::error::end_of_stream && error != asio::error::connection_reset &&
          error != asio::error::connection_aborted)
        throw;
    }
  }
  tcp::socket socket = co_await dial(where_, deadline);
  co_return co_await ask_on(std::move(socket), request, deadline);
}

Response ask(const Address& address, const Request& request, Duration timeout) {
  const SocketAddress resolved(address);
  asio::io_context io;
  auto response = asio::co_spawn(io, ask_at(resolved, request, timeout), asio::use_future);
  io.run();
  try {
    return response.get();
  } catch (const boost::system::system_error& error) {
    throw std::system_error(error.code(), "no answer from " + resolved.name);
  }
}

}  // namespace tessera::monitor
// NOLINTEND(clang-analyzer-core.CallAndMessage,clang-analyzer-core.NullDereference)

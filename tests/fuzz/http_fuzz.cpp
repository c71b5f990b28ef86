// Whatever a caller sends, in whatever pieces, only requests with the password and within the limit
// reach the handler, and the connection ends when the caller does.
#include <sys/socket.h>

#include "base/error.h"
#include "base/files.h"
#include "monitor/http_connection.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace tessera;
  using monitor::Connection;
  constexpr size_t kMostBodyBytes = 64;
  const auto handle = [](const monitor::Request& request, const monitor::Reply& reply) {
    assert(request.authorization.ends_with(" eDp5") && request.body.size() <= kMostBodyBytes);
    reply({});
  };
  const auto io = std::make_shared<boost::asio::io_context>();
  const Connection::Service service{
      io,
      handle,
      {.body_bytes = kMostBodyBytes, .authorization = [] { return "Basic eDp5"; }},
      [](const Connection&) { return true; },
      [] {}};

  std::array<int, 2> ends{};
  checked(socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()), "cannot make a pair of sockets");
  Descriptor caller(ends[0]);
  auto connection = std::make_shared<Connection>(
      Connection::Protocol::socket(*io, Connection::Protocol(AF_UNIX, 0), ends[1]), service);
  const std::weak_ptr<Connection> alive = connection;
  std::exchange(connection, nullptr)->await_request();

  Reader in({data, size});
  const size_t piece_bytes = 1 + size_t{in.get<uint8_t>()};
  std::array<char, 65'536> answers;
  while (!in.rest().empty()) {
    const ByteView piece = in.take(std::min(piece_bytes, in.rest().size()));
    send(caller.get(), piece.data(), piece.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
    io->poll();
    recv(caller.get(), answers.data(), answers.size(), MSG_DONTWAIT);
  }
  caller = {};
  io->run();
  assert(alive.expired());
  return 0;
}

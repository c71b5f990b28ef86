#include "monitor/http.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <boost/asio/generic/stream_protocol.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/local/stream_protocol.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <list>
#include <thread>

#include "base/error.h"
#include "base/files.h"

namespace tessera::monitor {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using Protocol = asio::generic::stream_protocol;
using Stream = boost::beast::basic_stream<Protocol>;
using Error = boost::system::error_code;

// Beyond this the oldest is closed, so idle connections cannot shut a scraper out.
constexpr size_t kMaxConnections = 64;
constexpr Duration kTransferTime = 30s;
constexpr Duration kAcceptPause = 100ms;
constexpr unsigned kHttp11 = 11;

struct Resolved {
  explicit Resolved(const Address& address) {
    if (const auto* tcp = std::get_if<wire::Endpoint>(&address)) {
      name = wire::to_string(*tcp);
      const asio::ip::address_v6 host(std::to_array(tcp->address));
      endpoint = host.is_v4_mapped() ? asio::ip::tcp::endpoint(
                                           make_address_v4(asio::ip::v4_mapped, host), tcp->port)
                                     : asio::ip::tcp::endpoint(host, tcp->port);
      return;
    }
    // A socket's address holds 107 bytes, so its folder is named by a descriptor.
    const std::filesystem::path path = absolute(std::get<std::filesystem::path>(address));
    name = path.string();
    folder = Descriptor(checked(open(path.parent_path().c_str(), O_PATH | O_CLOEXEC), name));
    endpoint = asio::local::stream_protocol::endpoint(
        fmt::format("/proc/self/fd/{}/{}", folder.get(), path.filename().string()));
  }

  std::string name;
  Descriptor folder;
  Protocol::endpoint endpoint;
};

struct Service {
  std::weak_ptr<asio::io_context> io;
  Handler handler;
  ServerLimits limits;
};

// Lives for as long as one of its operations is pending.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  Connection(Protocol::socket socket, const Service& service)
      : stream_(std::move(socket)), timer_(stream_.get_executor()), service_(service) {}

  void read() {
    parser_.emplace().body_limit(service_.limits.body_bytes);
    stream_.expires_after(kTransferTime);
    http::async_read(stream_, buffer_, *parser_,
                     [self = shared_from_this()](Error error, size_t) { self->handle(error); });
  }

  void close() {
    stream_.close();
    timer_.cancel();
  }

 private:
  void handle(Error error) {
    const uint64_t turn = turn_;
    if (error == http::error::body_limit) return answer(turn, {413, "The request is too large.\n"});
    if (error) return;
    timer_.expires_after(service_.limits.reply_within);
    timer_.async_wait([self = shared_from_this(), turn](Error cancelled) {
      if (!cancelled) self->answer(turn, {503, "No answer came in time.\n"});
    });
    auto& message = parser_->get();
    const std::string_view target = message.target();
    try {
      service_.handler({message.method_string(), std::string(target.substr(0, target.find('?'))),
                        std::move(message.body()), message[http::field::authorization]},
                       make_reply(turn));
    } catch (const std::exception& failure) {
      answer(turn, {500, fmt::format("{}\n", failure.what())});
    }
  }

  Reply make_reply(uint64_t turn) {
    return [weak_io = service_.io, weak = weak_from_this(), turn](Response response) {
      const auto io = weak_io.lock();
      if (!io) return;
      asio::post(*io, [weak, turn, response = std::move(response)]() mutable {
        if (const auto self = weak.lock()) self->answer(turn, std::move(response));
      });
    };
  }

  void answer(uint64_t turn, Response response) {
    if (turn != turn_) return;
    ++turn_;
    timer_.cancel();
    response_ = {};
    response_.result(response.status);
    response_.set(http::field::content_type, response.content_type);
    response_.keep_alive(parser_->is_done() && parser_->keep_alive());
    response_.body() = std::move(response.body);
    response_.prepare_payload();
    if (parser_->get().method() == http::verb::head) response_.body().clear();
    stream_.expires_after(kTransferTime);
    http::async_write(stream_, response_, [self = shared_from_this()](Error error, size_t) {
      if (!error && self->response_.keep_alive()) self->read();
    });
  }

  Stream stream_;
  asio::steady_timer timer_;
  const Service& service_;
  boost::beast::flat_buffer buffer_;
  std::optional<http::request_parser<http::string_body>> parser_;
  http::response<http::string_body> response_;
  uint64_t turn_ = 0;  // Counts answers, so that a late reply is not taken for the next one.
};

}  // namespace

class Server::Impl {
 public:
  Impl(const Address& address, Handler handler, ServerLimits limits)
      : service_{io_, std::move(handler), limits} {
    const Resolved resolved(address);
    try {
      acceptor_.open(resolved.endpoint.protocol());
      acceptor_.set_option(asio::socket_base::reuse_address(true));
      if (const auto* path = std::get_if<std::filesystem::path>(&address)) {
        if (is_socket(*path)) remove(*path);
        // On Linux the file takes this mode, so it is never open to others.
        checked(fchmod(acceptor_.native_handle(), 0600), resolved.name);
      }
      acceptor_.bind(resolved.endpoint);
      acceptor_.listen();
    } catch (const boost::system::system_error& failure) {
      throw InputError("cannot listen on {}: {}", resolved.name, failure.code().message());
    }
    port_ =
        ntohs(reinterpret_cast<const sockaddr_in*>(acceptor_.local_endpoint().data())->sin_port);
    accept();
    thread_ = std::jthread([this] { io_->run(); });
  }
  ~Impl() { io_->stop(); }

  uint16_t port() const { return port_; }

 private:
  void accept() {
    acceptor_.async_accept([this](Error error, Protocol::socket socket) {
      if (error) {  // Most likely out of descriptors, which trying again at once does not mend.
        pause_.expires_after(kAcceptPause);
        return pause_.async_wait([this](Error) { accept(); });
      }
      connections_.remove_if([](const auto& connection) { return connection.expired(); });
      if (connections_.size() == kMaxConnections) {
        connections_.front().lock()->close();
        connections_.pop_front();
      }
      const auto connection = std::make_shared<Connection>(std::move(socket), service_);
      connections_.push_back(connection);
      connection->read();
      accept();
    });
  }

  std::shared_ptr<asio::io_context> io_ = std::make_shared<asio::io_context>();
  Service service_;
  asio::basic_socket_acceptor<Protocol> acceptor_{*io_};
  asio::steady_timer pause_{*io_};
  std::list<std::weak_ptr<Connection>> connections_;
  uint16_t port_ = 0;
  std::jthread thread_;
};

Server::Server(const Address& address, Handler handler, ServerLimits limits)
    : impl_(std::make_unique<Impl>(address, std::move(handler), limits)) {}
Server::~Server() = default;
uint16_t Server::port() const { return impl_->port(); }

Response ask(const Address& address, const Request& request, Duration timeout) {
  const Resolved resolved(address);
  asio::io_context io;
  Stream stream(io);
  stream.expires_after(timeout);
  // Beast's deadline applies only to asynchronous operations.
  const auto check = [&](Error error, auto...) {
    if (error) throw std::system_error(error, "no answer from " + resolved.name);
  };
  const auto finish = [&] {
    io.run();
    io.restart();
  };

  http::request<http::string_body> message(http::string_to_verb(request.method), request.target,
                                           kHttp11, request.body);
  message.set(http::field::host, resolved.folder.get() < 0 ? resolved.name : "localhost");
  if (!request.authorization.empty()) {
    message.set(http::field::authorization, request.authorization);
  }
  if (!request.body.empty()) message.set(http::field::content_type, "application/json");
  message.prepare_payload();
  stream.async_connect(resolved.endpoint, check);
  finish();
  http::async_write(stream, message, check);
  finish();
  boost::beast::flat_buffer buffer;
  http::response<http::string_body> answer;
  http::async_read(stream, buffer, answer, check);
  finish();
  return {answer.result_int(), std::move(answer.body()), answer[http::field::content_type]};
}

}  // namespace tessera::monitor

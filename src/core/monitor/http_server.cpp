#include <sys/stat.h>

#include <boost/asio/ip/tcp.hpp>
#include <thread>

#include "base/error.h"
#include "base/log.h"
#include "base/warm_heap.h"
#include "monitor/http_connection.h"
#include "monitor/socket_address.h"
#include "net/hidden_lines.h"
#include "net/tcp.h"

namespace tessera::monitor {
namespace {

namespace asio = boost::asio;
using Protocol = Connection::Protocol;
using Error = boost::system::error_code;

constexpr Duration kAcceptPause = 100ms;
constexpr ptrdiff_t kBodiesAtOnce = 8;
// As many as a bridge lets wait with a block.
constexpr size_t kSlowBodies = 128;

}  // namespace

class Server::Impl {
 public:
  Impl(const Address& address, Handler handler, ServerLimits limits)
      : service_{io_, std::move(handler), std::move(limits), std::bind_front(&Impl::has_room, this),
                 [this] { limit_answers(); }} {
    const SocketAddress resolved(address);
    try {
      acceptor_.open(resolved.endpoint.protocol());
      acceptor_.set_option(asio::socket_base::reuse_address(true));
      if (const auto* path = std::get_if<std::filesystem::path>(&address)) {
        if (is_socket(*path)) remove(*path);
        // On Linux the file takes this mode, so it is never open to others.
        checked(fchmod(acceptor_.native_handle(), 0600), resolved.name);
      }
      acceptor_.bind(resolved.endpoint);
      net::limit_segments_if_public(acceptor_.native_handle());
      acceptor_.listen();
    } catch (const boost::system::system_error& failure) {
      throw InputError("cannot listen on {}: {}", resolved.name, failure.code().message());
    }
    port_ =
        ntohs(reinterpret_cast<const sockaddr_in*>(acceptor_.local_endpoint().data())->sin_port);
    accept();
    thread_ = std::jthread([this] { run(); });
  }
  ~Impl() { stop(); }

  uint16_t port() const { return port_; }

  void post(std::function<void()> task, Duration delay) {
    if (delay <= 0s) return asio::post(*io_, std::move(task));
    const auto timer = std::make_shared<asio::steady_timer>(*io_, delay);
    timer->async_wait([timer, task = std::move(task)](Error /*never*/) { task(); });
  }

  void stop() {
    io_->stop();
    thread_ = {};
  }

 private:
  // What one connection throws ends that connection, as nothing holds it any more.
  void run() {
    while (!io_->stopped()) {
      try {
        if (!service_.limits.preview) io_->run();
        io_->run_for(1s);
        keep_heap_warm(4);  // A block's text, the block and its index.
      } catch (const std::exception& error) {
        log_line("an HTTP connection is closed: {}", error.what());
      }
    }
  }

  void accept() {
    acceptor_.async_accept([this](Error error, Protocol::socket socket) {
      if (error) {  // Most likely out of descriptors, which trying again at once does not mend.
        pause_.expires_after(kAcceptPause);
        return pause_.async_wait([this](Error ignored) {
          // The kernel may have closed it, as `ss -K` asks.
          std::ignore = acceptor_.listen(asio::socket_base::max_listen_connections, ignored);
          accept();
        });
      }
      accept();
      if (!net::keep_off_hidden_lines(socket.native_handle())) return;
      const auto open = open_connections();
      if (open.size() >= service_.limits.connections) open.back()->close();
      std::ignore = socket.set_option(asio::ip::tcp::no_delay(true), error);  // TCP only
      const auto connection = std::make_shared<Connection>(std::move(socket), service_);
      connections_.push_back(connection);
      connection->await_request();
    });
  }

  // The quietest last.
  std::vector<std::shared_ptr<Connection>> open_connections() {
    std::erase_if(connections_, [](const auto& each) { return each.expired(); });
    std::vector<std::shared_ptr<Connection>> open(connections_.begin(), connections_.end());
    std::erase_if(open, [](const auto& each) { return !each->is_open(); });
    std::ranges::sort(open, std::greater{}, &Connection::worth_keeping_until);
    return open;
  }

  // Those that have got furthest always go on, and their ends make room for the others. So bodies
  // take at most twice what they share. But a slow one would keep its turn for as long as its
  // caller liked, so those go on beside the turns, and only their memory is bounded.
  bool has_room(const Connection& reader) {
    const size_t most = kBodiesAtOnce * service_.limits.body_bytes;
    size_t kept = 0;
    size_t slow = 0;
    ptrdiff_t ahead = 0;
    for (const auto& each : open_connections()) {
      const size_t bytes = each->body_bytes();
      if (bytes == 0) continue;
      const bool is_crowded = kept + slow + bytes + service_.limits.body_bytes > most;
      if ((is_crowded && each->stands_still()) ||
          (each->is_slow() && slow + bytes > kSlowBodies * service_.limits.body_bytes)) {
        each->close();
      } else if (each->is_slow()) {
        slow += bytes;
      } else {
        kept += bytes;
        ahead += std::pair(bytes, &std::as_const(*each)) > std::pair(reader.body_bytes(), &reader);
      }
    }
    return reader.is_slow() || kept < most || ahead < kBodiesAtOnce;
  }

  void limit_answers() {
    size_t kept = 0;
    for (const auto& each : open_connections()) {
      const size_t bytes = each->answer_bytes();
      if (kept >= service_.limits.answer_bytes && bytes > 0) each->close();
      kept += bytes;
    }
  }

  std::shared_ptr<asio::io_context> io_ = std::make_shared<asio::io_context>();
  Connection::Service service_;
  asio::basic_socket_acceptor<Protocol> acceptor_{*io_};
  asio::steady_timer pause_{*io_};
  std::vector<std::weak_ptr<Connection>> connections_;
  uint16_t port_ = 0;
  std::jthread thread_;
};

Server::Server(const Address& address, Handler handler, ServerLimits limits)
    : impl_(std::make_unique<Impl>(address, std::move(handler), std::move(limits))) {}
Server::~Server() = default;
uint16_t Server::port() const { return impl_->port(); }
void Server::post(std::function<void()> task, Duration delay) {
  impl_->post(std::move(task), delay);
}
void Server::stop() { impl_->stop(); }

}  // namespace tessera::monitor

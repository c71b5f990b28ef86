#include "bridge/bridge.h"

#include <spdlog/spdlog.h>

#include <boost/asio/post.hpp>
#include <future>

#include "bridge/client_metrics.h"
#include "bridge/coordinator.h"
#include "bridge/pool_server.h"

namespace tessera::bridge {
namespace {

namespace asio = boost::asio;

std::string with_port(wire::Endpoint address, uint16_t port) {
  address.port = port;
  return to_string(address);
}

}  // namespace

class Bridge::Impl {
 public:
  Impl(const runner::Options& client, const Options& options)
      : coordinator_(io_, client, options), acceptor_(io_, options.listen, [this](Socket socket) {
          coordinator_.adopt(std::move(socket), nullptr);
        }) {
    if (options.rpc) {
      rpc_.emplace(io_, coordinator_, *options.rpc, options.rpc_credentials);
      spdlog::info("taking submitblock on {}", with_port(*options.rpc, rpc_->port()));
    }
    if (options.metrics) open_metrics(*options.metrics);
    spdlog::info("listening for nodes on {}", with_port(options.listen, acceptor_.port()));
    for (const monitor::HostPort& node : options.connect) {
      diallers_.emplace_back(io_, node, [this, index = diallers_.size()](Socket socket) {
        coordinator_.adopt(std::move(socket), &diallers_[index]);
      });
    }
  }

  void run() {
    auto client = std::async(std::launch::async, [this] {
      const auto guard = stop_at_exit();
      coordinator_.runner().run();
    });
    {
      const auto guard = stop_at_exit();
      io_.run();
    }
    client.get();
  }

  void stop() {
    coordinator_.runner().stop();
    io_.stop();
  }

  void summarise(std::function<void(const Summary&)> take) {
    asio::post(io_, [this, take = std::move(take)] { take(coordinator_.summary()); });
  }

  // The client's thread answers at once that it knows no such block.
  void probe(std::function<void()> on_alive) {
    runner().fetch({}, [this, on_alive = std::move(on_alive)] { asio::post(io_, on_alive); });
  }

  runner::Runner& runner() { return coordinator_.runner(); }

  Ports ports() const {
    const auto port_of = [](const auto& server) { return server ? server->port() : uint16_t{0}; };
    return {acceptor_.port(), port_of(rpc_), port_of(metrics_)};
  }

 private:
  // If either thread ends, for whatever reason, so does the other.
  std::shared_ptr<void> stop_at_exit() {
    return {nullptr, [this](void*) { stop(); }};
  }

  void open_metrics(const wire::Endpoint& address) {
    metrics_.emplace(address, [this](const monitor::Request& request, monitor::Reply reply) {
      asio::post(
          io_, [this, target = request.target, reply = std::move(reply)] { reply(page(target)); });
    });
    spdlog::info("serving metrics on {}", with_port(address, metrics_->port()));
  }

  monitor::Response page(std::string_view target) const {
    return client_page(target, coordinator_.diagnosis(),
                       [&](monitor::Metrics& metrics) { coordinator_.write_metrics(metrics); });
  }

  asio::io_context io_;
  Coordinator coordinator_;
  Acceptor acceptor_;
  std::deque<Dialler> diallers_;
  std::optional<PoolServer> rpc_;
  std::optional<monitor::Server> metrics_;
};

Bridge::Bridge(runner::Options client, const Options& options) {
  client.catch_up = false;  // Old blocks are fetched only if a node asks for them.
  client.watch_lowest_block = true;
  client.kept_heights = client::kWeekOfHeights;
  client.on_state_error = [](std::string_view cause) {
    if (cause.empty()) return spdlog::info("the state is being saved again");
    spdlog::error("{}; the bridge goes on, and tries again every second", cause);
  };
  impl_ = std::make_unique<Impl>(client, options);
}
Bridge::~Bridge() = default;
void Bridge::run() { impl_->run(); }
void Bridge::stop() { impl_->stop(); }
void Bridge::summarise(std::function<void(const Summary&)> take) {
  impl_->summarise(std::move(take));
}
void Bridge::probe(std::function<void()> on_alive) { impl_->probe(std::move(on_alive)); }
runner::Runner& Bridge::runner() { return impl_->runner(); }
Bridge::Ports Bridge::ports() const { return impl_->ports(); }

}  // namespace tessera::bridge

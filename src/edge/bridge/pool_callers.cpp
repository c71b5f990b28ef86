#include "bridge/pool_callers.h"

#include <boost/asio/use_awaitable.hpp>

#include "bridge/call_router.h"

// The analyser knows no coroutines.
// NOLINTBEGIN(clang-analyzer-core.CallAndMessage)
namespace tessera::bridge {
namespace {

namespace asio = boost::asio;

// A result; a call that is not on the password's list; and an error such as "warming up".
constexpr std::array<unsigned, 3> kPastThePassword{200, 403, 500};

}  // namespace

bool PoolCallers::is_known(const std::string& authorization) const {
  const auto is_the_bridges = [&](const RpcNodes::Node& node) {
    return !authorization.empty() && node.rpc.authorization() == authorization;
  };
  const auto taken = std::ranges::find(taken_, CallRouter::id_of(authorization), &Taken::caller);
  return nodes_.empty() || std::ranges::any_of(nodes_, is_the_bridges) ||
         (taken != taken_.end() && monotonic_now() < taken->at + kMemory);
}

void PoolCallers::note(const std::string& authorization, unsigned status) {
  const bool is_taken = std::ranges::count(kPastThePassword, status) > 0;
  if (!is_taken && status != kUnauthorized) return;
  const ledger::Hash caller = CallRouter::id_of(authorization);
  const auto known = std::ranges::find(taken_, caller, &Taken::caller);
  if (known != taken_.end()) taken_.erase(known);
  if (const auto denied = std::ranges::find(denied_, caller); denied != denied_.end())
    denied_.erase(denied);
  is_taken ? taken_.push_back({caller, monotonic_now()}) : denied_.push_back(caller);
}

asio::awaitable<monitor::Response> PoolCallers::overhear(std::string authorization,
                                                         asio::awaitable<monitor::Response> call) {
  monitor::Response response = co_await std::move(call);
  note(authorization, response.status);
  co_return response;
}

asio::awaitable<bool> PoolCallers::is_taken(std::string authorization, Duration patience,
                                            std::function<void()> on_doubt) {
  asio::steady_timer pause(co_await asio::this_coro::executor);
  std::set<const RpcNodes::Node*> denying;
  for (const Instant until = monotonic_now() + patience; monotonic_now() < until;) {
    for (RpcNodes::Node& node : nodes_) {
      if (node.is_down() || denying.contains(&node)) continue;
      const std::optional<unsigned> status =
          co_await node.rpc.status_for(authorization, RpcNodes::kLongestSilence);
      if (status == kUnauthorized) denying.insert(&node);
      if (status) note(authorization, *status);
      if (is_known(authorization)) co_return true;
    }
    if (!authorization.empty() &&
        std::ranges::count(denied_, CallRouter::id_of(authorization)) == 0)
      on_doubt();
    if (denying.size() == nodes_.size()) break;
    pause.expires_after(RpcNodes::kWatchPeriod);
    co_await pause.async_wait(asio::use_awaitable);
  }
  co_return false;
}

}  // namespace tessera::bridge
// NOLINTEND(clang-analyzer-core.CallAndMessage)

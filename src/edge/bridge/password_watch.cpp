#include "bridge/password_watch.h"

#include <boost/asio/as_tuple.hpp>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/use_awaitable.hpp>

// The analyser knows no coroutines.
// NOLINTBEGIN(clang-analyzer-core.CallAndMessage)
namespace tessera::bridge {
namespace {

namespace asio = boost::asio;

// The password is right, and the call is not on its list: Bitcoin Core's rpcwhitelist.
constexpr unsigned kForbidden = 403;
constexpr Duration kCheckTime = 10s;

}  // namespace

void PasswordWatch::on_served(const Caller& caller, const std::string& authorization,
                              NodeRpc& node) {
  const Instant now = monotonic_now();
  if (const auto known = watched_.find(caller); known != watched_.end()) {
    known->second->served = now;
    if (known->second->node == &node) return;
    withdraw(caller);
  }
  if (watched_.size() == Handover::kMostModels) {
    const auto served = [](const auto& each) { return each.second->served; };
    withdraw(std::ranges::min_element(watched_, {}, served)->first);
  }
  watched_[caller] = std::make_shared<Watched>(Watched{.authorization = authorization,
                                                       .node = &node,
                                                       .served = now,
                                                       .pause = asio::steady_timer(executor_),
                                                       .patience = asio::steady_timer(executor_)});
  co_spawn(executor_, watch(caller, watched_[caller]), asio::detached);
}

const NodeRpc* PasswordWatch::node_of(const Caller& caller) const {
  const auto watched = watched_.find(caller);
  return watched != watched_.end() ? watched->second->node : nullptr;
}

void PasswordWatch::withdraw(Caller caller) {
  watched_.erase(caller);
  on_withdrawn_(caller);
}

void PasswordWatch::ask_now(Watched& watched) {
  if (watched.asked != kNever) return;
  watched.asked = monotonic_now();
  watched.patience.expires_after(kPatience);
  watched.pause.cancel();
}

asio::awaitable<void> PasswordWatch::confirm(Caller caller) {
  if (!watched_.contains(caller)) co_return;
  const WatchedPtr watched = watched_.at(caller);
  ask_now(*watched);
  co_await watched->patience.async_wait(asio::as_tuple(asio::use_awaitable));
}

asio::awaitable<void> PasswordWatch::watch(Caller caller, WatchedPtr watched) {
  const auto is_current = [&] { return watched_.contains(caller) && watched_[caller] == watched; };
  for (bool was_allowed = false; is_current();) {
    ask_now(*watched);
    const auto answer = co_await watched->node->status_for(watched->authorization, kCheckTime);
    const unsigned status = answer.value_or(kUnauthorized);  // Silence counts as a denial.
    if (is_current() && (status == kUnauthorized || (status == kForbidden && was_allowed)))
      withdraw(caller);
    was_allowed = status != kForbidden;
    watched->asked = kNever;
    watched->patience.cancel();
    watched->pause.expires_after(kPeriod);
    co_await watched->pause.async_wait(asio::as_tuple(asio::use_awaitable));
  }
}

}  // namespace tessera::bridge
// NOLINTEND(clang-analyzer-core.CallAndMessage)

#include "monitor/names.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <map>
#include <mutex>
#include <thread>

// The analyser knows no coroutines.
// NOLINTBEGIN(clang-analyzer-core.CallAndMessage,clang-analyzer-core.NullDereference)
namespace tessera::monitor {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using Addresses = std::vector<tcp::endpoint>;

constexpr Duration kRenewAfter = 1s;
// A sound name server answers within this, so a host that has moved is found at once.
constexpr Duration kPatience = 100ms;

class Name : public std::enable_shared_from_this<Name> {
 public:
  explicit Name(HostPort where) : where_(std::move(where)) {}

  void renew() {
    const std::scoped_lock lock(mutex_);
    if (under_way_ || (!found_.empty() && monotonic_now() < asked_ + kRenewAfter)) return;
    try {
      std::thread([self = shared_from_this()] { self->resolve(); }).detach();
    } catch (const std::system_error&) {
      return;  // No thread is to be had just now.
    }
    under_way_ = true;
    asked_ = monotonic_now();
  }

  // Nothing while it is worth waiting.
  std::optional<Addresses> addresses(Instant deadline) {
    const std::scoped_lock lock(mutex_);
    if (!found_.empty()) deadline = std::min(deadline, asked_ + kPatience);
    if (under_way_ && monotonic_now() < deadline) return std::nullopt;
    Addresses addresses = found_;
    std::ranges::stable_partition(addresses, [&](const auto& each) { return each == reached_; });
    return addresses;
  }

  void note_reached(const tcp::endpoint& address) {
    const std::scoped_lock lock(mutex_);
    reached_ = address;
  }

 private:
  void resolve() {
    asio::io_context io;
    boost::system::error_code error;
    const auto found = tcp::resolver(io).resolve(where_.host, std::to_string(where_.port),
                                                 tcp::resolver::numeric_service, error);
    const std::scoped_lock lock(mutex_);
    if (!error) found_.assign(found.begin(), found.end());
    under_way_ = false;
  }

  const HostPort where_;
  std::mutex mutex_;
  Addresses found_;
  tcp::endpoint reached_;
  Instant asked_;
  bool under_way_ = false;
};

// Names come from the operator's settings, so they are few.
std::shared_ptr<Name> name_of(const HostPort& where) {
  static std::mutex mutex;
  static std::map<std::string, std::shared_ptr<Name>> names;
  const std::scoped_lock lock(mutex);
  return names.try_emplace(where.text(), std::make_shared<Name>(where)).first->second;
}

}  // namespace

asio::awaitable<Addresses> look_up(HostPort where, Instant deadline) {
  boost::system::error_code is_name;
  const auto address = asio::ip::make_address(where.host, is_name);
  if (!is_name) co_return Addresses(1, {address, where.port});
  const std::shared_ptr<Name> name = name_of(where);
  name->renew();
  // The caller's loop may be gone when the look-up ends, so that cannot call back.
  asio::steady_timer pause(co_await asio::this_coro::executor);
  for (Duration step = 1ms;; step = std::min(2 * step, kPatience / 4)) {
    if (std::optional<Addresses> found = name->addresses(deadline)) co_return std::move(*found);
    pause.expires_after(step);
    co_await pause.async_wait(asio::use_awaitable);
  }
}

void note_reached(const HostPort& where, const tcp::endpoint& address) {
  name_of(where)->note_reached(address);
}

}  // namespace tessera::monitor
// NOLINTEND(clang-analyzer-core.CallAndMessage,clang-analyzer-core.NullDereference)

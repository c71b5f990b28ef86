#include "daemon/opening.h"

#include <spdlog/spdlog.h>

#include <csignal>
#include <thread>

#include "base/error.h"

namespace tessera::daemon {
namespace {

constexpr Duration kFirstBackoff = 50ms;
constexpr Duration kLongestBackoff = 1s;

bool told_to_end() {
  sigset_t pending;
  sigpending(&pending);
  return sigismember(&pending, SIGINT) == 1 || sigismember(&pending, SIGTERM) == 1;
}

}  // namespace

bool Opening::set(std::string& text, std::string_view to) {
  const std::lock_guard lock(mutex_);
  return std::exchange(text, to) != to;
}

auto Opening::until_done(const auto& action) {
  for (Duration backoff = kFirstBackoff;; backoff = std::min(2 * backoff, kLongestBackoff)) {
    try {
      return action();
    } catch (const store::AccessDenied& error) {
      throw InputError("{}", error.what());
    } catch (const store::DiskError& error) {
      if (told_to_end()) throw;
      if (set(error_, error.what())) spdlog::warn("{}; trying again", error.what());
    }
    std::this_thread::sleep_for(backoff);
  }
}

store::Chain Opening::open(const ledger::ChainParams& params, store::Options options) {
  options.on_step = [this](std::string_view step) { set(step_, step); };
  return until_done([&] { return store::Chain(disk_, params, options); });
}

void Opening::read(std::string_view what, const std::function<void()>& action) {
  until_done([&] {
    set(step_, fmt::format("reading {}", what));
    action();
  });
}

std::string Opening::doing() const {
  const std::lock_guard lock(mutex_);
  return fmt::format("it is opening its store ({}; {} MB read){}{}", step_,
                     disk_.bytes_read() / 1'000'000,
                     error_.empty() ? "" : "; the last try ended with: ", error_);
}

}  // namespace tessera::daemon

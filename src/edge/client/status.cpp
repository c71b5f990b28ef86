#include "client/status.h"

#include <fmt/format.h>

#include <array>

namespace tessera::client {
namespace {

struct Words {
  std::string_view name;
  std::string_view meaning;
};

constexpr std::array<Words, kReasons> kWords{{
    {"none", "in order"},
    {"no_answer", "no answer"},
    {"other_version", "answering in another version of the protocol"},
    {"wrong_keys", "answering with another key or number than the roster has"},
    {"unknown_pool_key", "not taking the pool's key, so this client is served as a node"},
    {"other_chain", "on another chain than the roster's"},
    {"relay_not_ready", "starting, resyncing or stalled"},
    {"relay_behind", "behind the other relays"},
    {"relay_isolated", "hearing less than half of the roster"},
    {"small_datagrams_only", "small datagrams arrive, but no large ones"},
    {"block_overdue", "an announced block, or one below it, has not come"},
    {"claimed_by_one_relay",
     "only one relay has announced it, and it has not come; it may be withheld or lost"},
    {"clock_behind", "an announced block is dated too far ahead of this host's clock"},
    {"slow_disk", "a tip is waiting for the disk, or for the program that takes it"},
}};

}  // namespace

std::string_view to_string(Status status) {
  constexpr std::array<std::string_view, 3> kNames{"fresh", "isolated", "stale"};
  return kNames.at(static_cast<size_t>(status));
}

std::string_view to_string(Reason reason) { return kWords.at(static_cast<size_t>(reason)).name; }
std::string_view explain(Reason reason) { return kWords.at(static_cast<size_t>(reason)).meaning; }

std::string to_string(const Diagnosis& diagnosis) {
  if (diagnosis.reason == Reason::none) return std::string(to_string(diagnosis.status));
  return fmt::format("{} ({}): {}", to_string(diagnosis.status), to_string(diagnosis.reason),
                     diagnosis.detail);
}

}  // namespace tessera::client

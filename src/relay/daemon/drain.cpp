#include "daemon/drain.h"

#include <fmt/ranges.h>

#include <thread>

#include "base/log.h"
#include "daemon/commands.h"
#include "overview/record.h"

namespace tessera::daemon {
namespace {

namespace fs = std::filesystem;

constexpr size_t kRelaysThatSave = 2;

struct Reason {
  const char* name;
  std::string_view words;
};
// In the order of fastpath::Holdouts::Reason.
constexpr std::array<Reason, 4> kReasons{{
    {"unknown",
     "not known to have another relay, until a block comes: older than 0.6.0, or deaf to this one"},
    {"no_other_relay", "served by no other relay"},
    {"no_blocks_elsewhere", "answered by another relay, but not getting blocks from it"},
    {"no_other_front", "reaching no other front, or still sent here by the router"},
}};

// A line for each thing that keeps this front from being drained.
std::string obstacles_of(const Status& front) {
  if (!front.value("heard", true))
    return "  It is not heard, so its clients are unknown. Mend it, or remove its [[front]].\n";
  std::string text;
  const Status left = front.value("left", Status::object());
  for (const auto& [name, words] : kReasons) {
    if (const uint32_t count = left.value(name, 0); count > 0)
      text += fmt::format("  {} {} {}.\n", count, count == 1 ? "client is" : "clients are", words);
  }
  if (text.empty()) return "  Clients still come to it, and no other front may be serving.\n";
  return text + fmt::format("  Their networks include {}.\n",
                            fmt::join(left["networks"].get<std::vector<std::string>>(), ", "));
}

std::string obstacles_in(const Status& status) {
  if (!status.contains("fronts")) return obstacles_of(status);
  std::string text = status.value("needed_because", "");
  if (!text.empty()) text = fmt::format("  It is needed: {}.\n", text);
  for (const Status& front : status["fronts"]) {
    if (front["drained"]) continue;
    if (const std::string name = front["name"]; status["fronts"].size() > 1)
      text += name.empty() ? "Its own front:\n" : fmt::format("Front {}:\n", name);
    text += obstacles_of(front);
  }
  return text.empty() ? "  Its slow path is starting, so nothing is known of its clients.\n" : text;
}

// `status` has the answer.
int ask(const fs::path& config_file, const monitor::Request& request, Status& status) {
  return ask_relay(config_file, request, 10s, [&](const std::string& body) {
    status = Status::parse(body);
    return EXIT_SUCCESS;
  });
}

int cancel_drain(const fs::path& config_file) {
  Status status;
  if (const int code = ask(config_file, {"POST", "/drain", "false"}, status)) return code;
  if (status.at("draining")) {
    log_line("Its whole relay is draining. Cancel that on the relay's own machine.");
    return kExitSilent;
  }
  fmt::print("It takes clients again.\n");
  return EXIT_SUCCESS;
}

}  // namespace

Status status_of(const fastpath::Holdouts::Tally& left) {
  Status status{{"networks", Status::array()}};
  for (size_t i = 0; i < kReasons.size(); ++i) status[kReasons.at(i).name] = left.by_reason.at(i);
  for (const wire::Network network : left.networks)
    status["networks"].push_back(to_string(overview::Prefix::of(network)));
  return status;
}

std::string second_drain_refusal(wire::RelayId peer) {
  return fmt::format("relay {} is draining; stop it or cancel that first", peer);
}

std::string needed_because(const overview::Witnesses& known, wire::RelayId own, Instant now) {
  const size_t roster = known.relays().size();
  size_t remaining = 0;
  for (const auto& [id, relay] : known.relays()) {
    if (id == own || now > relay.heard + overview::Witnesses::kBreak || !relay.vitals.advertising ||
        relay.vitals.behind)
      continue;
    const size_t hears = relay.vitals.peers_heard + 1;
    if (2 * hears < roster) continue;
    if (2 * (hears - 1) < roster)
      return fmt::format("without it, relay {} would hear less than half of the roster", id);
    ++remaining;
  }
  if (remaining >= std::min(kRelaysThatSave, roster - 1)) return "";
  return fmt::format("it knows of {} other relay(s) that serve, and saving a block takes {}",
                     remaining, kRelaysThatSave);
}

int drain(const fs::path& config_file, bool cancel) {
  constexpr Duration kPatience = 1min;
  if (cancel) return cancel_drain(config_file);
  // It orders once, and then only watches.
  monitor::Request request{"POST", "/drain", "true"};
  Status status;
  for (const Instant end = monotonic_now() + kPatience; monotonic_now() < end;) {
    if (const int code = ask(config_file, request, status)) return code;
    if (!status.at("draining")) {
      log_line("It is not drained: a cancel or a restart has made it take clients again.");
      return kExitSilent;
    }
    // Of two that began before either had heard of the other, the higher gives way.
    if (const Status peer = status.value("draining_peer", Status());
        !peer.is_null() && peer < status["relay"]) {
      cancel_drain(config_file);
      throw InputError("{}", second_drain_refusal(peer));
    }
    if (status.at("drained")) {
      const bool saves_without =
          !status.contains("fronts") || status["roster"]["relays"] > kRelaysThatSave;
      fmt::print("Drained. {}\n", saves_without
                                      ? "It can be stopped."
                                      : "While it is stopped no block is saved: that takes two "
                                        "relays, and the roster has no third.");
      return EXIT_SUCCESS;
    }
    request = {.target = "/status"};
    std::this_thread::sleep_for(100ms);
  }
  log_line("It is not drained.\n{}It goes on draining until `drain --cancel`.",
           obstacles_in(status));
  return kExitSilent;
}

}  // namespace tessera::daemon

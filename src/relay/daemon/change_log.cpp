#include "daemon/change_log.h"

#include <spdlog/spdlog.h>

namespace tessera::daemon {
namespace {

// A reason may hold a count that changes all the time.
constexpr Duration kReasonPeriod = 5s;

// The same for two reasons that differ only in heights, counts or relays.
std::string wording_of(std::string reason) {
  std::erase_if(reason, [](uint8_t c) { return std::isalpha(c) == 0; });
  return reason;
}

}  // namespace

void ChangeLog::log(const slowpath::Report& report, Instant now) {
  const bool switched = std::exchange(advertising_, report.advertising) != report.advertising;
  const bool reason_due = now >= reason_logged_ + kReasonPeriod;
  if (switched) wordings_.clear();
  if (switched && report.advertising) {
    spdlog::info("advertising block {} at height {}", report.tip.hex(), report.height);
  } else if (!report.advertising && (wordings_.insert(wording_of(report.silent_because)).second ||
                                     (reason_due && report.silent_because != silent_because_))) {
    silent_because_ = report.silent_because;
    reason_logged_ = now;
    spdlog::info("silent: {}", silent_because_);
  }
  if (reason_due && report.held_back_because != held_back_because_) {
    held_back_because_ = report.held_back_because;
    reason_logged_ = now;
    if (held_back_because_.empty()) {
      spdlog::info("accepting blocks again");
    } else {
      spdlog::warn("holding blocks back: {}", held_back_because_);
    }
  }
  const std::string behind = report.advertising ? report.behind_because : "";
  if (behind != behind_because_ && (behind.empty() || now >= behind_logged_ + kReasonPeriod)) {
    behind_because_ = behind;
    if (!behind.empty()) {
      behind_logged_ = now;
      spdlog::warn("behind its peers, so it proves no freshness: {}", behind);
    } else if (report.advertising) {
      spdlog::info("no longer behind its peers, at height {}", report.height);
    }
  }
  for (const slowpath::Report::Peer& peer : report.peers) {
    if (std::exchange(heard_[peer.id], peer.heard) == peer.heard) continue;
    spdlog::log(peer.heard ? spdlog::level::info : spdlog::level::warn, "{} relay {}",
                peer.heard ? "hears" : "no longer hears", peer.id);
  }
}

}  // namespace tessera::daemon

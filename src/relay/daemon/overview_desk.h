// The daemon's side of the overview: the log and the hook for incidents, and the control socket's
// pages.
#pragma once

#include "base/hook.h"
#include "monitor/http.h"
#include "overview/overview.h"

namespace tessera::daemon {

// Each is a Record.
inline constexpr std::string_view kFindingsPage = "/findings";
inline constexpr std::string_view kPrefixesPage = "/prefixes";
// It is JSON.
inline constexpr std::string_view kPathsPage = "/paths";

class OverviewDesk {
 public:
  explicit OverviewDesk(const std::string& on_incident)
      : hook_("on_incident", on_incident, Hook::Runs::each, "tessera-relay") {}

  // Tells of each incident that has begun or ended.
  void watch(overview::Overview& overview);
  static bool has_page(std::string_view target) {
    return target == kFindingsPage || target == kPrefixesPage || target == kPathsPage;
  }
  static monitor::Response page(std::string_view target, const overview::Overview& overview);

 private:
  Hook hook_;
};

}  // namespace tessera::daemon

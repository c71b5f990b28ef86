// The flags that several commands take.
#pragma once

#include <CLI/CLI.hpp>

#include "notify/notifier.h"
#include "runner/runner.h"

namespace tessera::client_cli {

class CommonFlags {
 public:
  void add_to(CLI::App& command);
  // Those of a command that follows the chain.
  void add_following_to(CLI::App& command);

  const std::string& state() const { return state_; }
  bool has_proxy() const { return proxy_.has_value(); }
  bool has_roster() const { return !roster_.empty(); }
  const std::optional<wire::Endpoint>& api() const { return api_; }

  runner::Options load() const;

 private:
  tcp::Options load_tcp(std::vector<wire::HostPort> listed) const;
  wire::SecretKey load_pool_key(const wire::Roster& roster) const;

  std::string roster_;
  std::string key_;
  std::optional<std::string> site_;
  std::string state_;
  std::vector<std::string> bind_;
  std::vector<std::string> hidden_bind_;
  std::vector<std::string> neighbours_;
  bool relays_only_ = false;
  bool no_forecasts_ = false;
  std::optional<std::string> proxy_;
  bool follows_ = false;
  client::Risk::Limits risk_;
  std::optional<wire::Endpoint> api_;
  std::optional<std::string> serve_;
  std::optional<std::string> serve_tcp_;
  double serve_mbit_ = client::Serving{}.mbit;
  double serve_gb_per_day_ = client::Serving{}.gb_per_day;
  std::optional<uint16_t> serve_outside_port_;
};

// Beside hidden addresses, these throw unless the flag's port is closed to their lines.
void require_off_hidden_lines(const runner::Options& client, std::string_view flag,
                              const std::optional<wire::Endpoint>& address);
void require_off_hidden_lines(const runner::Options& client, const notify::Options& notify);

void add_notify_flags(CLI::App& flags, notify::Options& options);

}  // namespace tessera::client_cli

#include "lab_cli/front_files.h"

#include "base/files.h"
#include "config/addresses.h"
#include "config/key_file.h"
#include "lab_cli/network.h"

namespace tessera::lab {

std::filesystem::path front_file(const scenario::Scenario& scenario,
                                 const deployment::Deployment& deployment, uint32_t machine) {
  return deployment.relay_dir(scenario.relay_of(machine)) /
         fmt::format("front-{}.toml", scenario.front_of(machine));
}

void write_front_files(const scenario::Scenario& scenario, const deployment::Deployment& deployment,
                       const RelayOptions& options) {
  for (uint32_t relay = 0; relay < scenario.relays && scenario.fronts_per_relay > 1; ++relay) {
    const auto new_key = [&](const std::string& name) {
      return config::to_text(
          config::create_key(deployment.relay_dir(relay) / name, deployment.new_secret())
              .public_key());
    };
    const auto listen = [&](uint32_t machine) {
      return config::to_text(front_addresses(scenario, machine));
    };
    const std::string feed = to_string(feed_address(relay));
    const std::string feed_key = new_key("feed.key");
    std::string listed;
    for (uint32_t front = 1; front < scenario.fronts_per_relay; ++front) {
      const uint32_t machine = scenario.machine_of(relay, front);
      const std::string key = fmt::format("front-{}.key", front);
      listed += fmt::format("{{name = 'front-{}', key = '{}'}},", front, new_key(key));
      write_file(
          front_file(scenario, deployment, machine),
          bytes_of_text(fmt::format(
              "feed = '{}'\nfeed_key = '{}'\nkey = '{}'\nlisten = {}\nmonitor = 'off'\n{}", feed,
              feed_key, key, listen(machine), serving_settings(scenario, relay, options))));
    }
    const std::filesystem::path file = deployment.relay_file(relay);
    write_file(file, bytes_of_text(fmt::format(
                         "feed_listen = '{}'\nfeed_key = 'feed.key'\nlisten = {}\nfront = [{}]\n{}",
                         feed, listen(relay), listed, read_text(file))));
  }
}

std::string serving_settings(const scenario::Scenario& scenario, uint32_t relay,
                             const RelayOptions& options) {
  return fmt::format(
      "uplink_mbit = {:f}\nserving_threads = {}\nxdp_interfaces = [{}]\n[lab]\nallow_no_gate = "
      "{}\n",
      scenario.relay_uplink_mbit[relay], options.serving, options.xdp ? "'port'" : "",
      scenario.during<scenario::Flood>().empty());
}

}  // namespace tessera::lab

#include "settings/front_config.h"

#include "base/files.h"
#include "config/addresses.h"

namespace tessera::settings {

using namespace config;
namespace {

namespace fs = std::filesystem;

FrontConfig complete(MachineConfig known) {
  FrontConfig config{std::move(known)};
  const Table top = Table::parse(source(config, config.file), config.file);
  if (top.find("roster") && top.find("keys")) {
    throw InputError(
        "{} is a relay's. A front has settings of its own, with no relay key: see docs/fronts.md",
        config.file.string());
  }
  top.allow_only({"feed", "feed_key", "key", "listen", "control_socket", "monitor", "uplink_mbit",
                  "expected_clients", "serving_threads", "xdp_interfaces", "lab"});
  config.feed = read_address(top.at("feed"));
  const wire::SecretKey key = read_key(config, top.at("key"));
  config.key = key.public_key();
  config.secret = key.agree(read_public_key(top.at("feed_key"))).value();
  config.listen = read_addresses(top.at("listen"));
  config.control_socket = front_control_socket(top, config.file);
  read_serving(top, config);
  if (const auto lab = top.table("lab", {"allow_no_gate"}))
    config.lab.allow_no_gate = lab->get("allow_no_gate", false);
  return config;
}

}  // namespace

bool is_front_file(const fs::path& file) {
  return Table::parse(read_text(file), file).find("feed").has_value();
}

fs::path front_control_socket(const Table& top, const fs::path& file) {
  return top.get("control_socket", fs::absolute(file).replace_extension("sock"));
}

FrontConfig load_front_config(const fs::path& file) {
  return complete({.file = fs::absolute(file)});
}

FrontConfig read_shared_front_config(int memory_file) {
  return complete(read_shared_sources(memory_file));
}

}  // namespace tessera::settings

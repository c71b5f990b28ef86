#include "settings/machine_config.h"

#include <sched.h>

#include <algorithm>

#include "base/files.h"
#include "config/addresses.h"
#include "config/key_file.h"
#include "settings/shared_file.h"

namespace tessera::settings {

using namespace config;
namespace {

namespace fs = std::filesystem;

// A few threads fill any port; more only take cores from validation.
constexpr unsigned kMostServingThreadsByDefault = 4;

std::optional<wire::Endpoint> read_monitor(const std::optional<Value>& value) {
  if (!value) return wire::parse_endpoint(kDefaultMonitor);
  if (value->as<std::string>() == "off") return std::nullopt;
  return read_address(*value);
}

}  // namespace

void share_config(int memory_file, const MachineConfig& config) {
  Bytes bytes;
  const auto put = [&](std::string_view text) {
    append_compact_size(bytes, text.size());
    append(bytes, bytes_of_text(text));
  };
  put(config.file.native());
  for (const auto& [file, text] : config.sources) {
    put(file.native());
    put(text);
  }
  write_shared(memory_file, bytes);
}

MachineConfig read_shared_sources(int memory_file) {
  const Bytes bytes = read_shared(memory_file);
  Reader in(bytes);
  const auto take = [&] {
    const ByteView text = in.take(in.compact_size());
    return std::string(text.begin(), text.end());
  };
  MachineConfig config{.file = take()};
  while (!in.rest().empty()) {
    const fs::path file = take();
    config.sources[file] = take();
  }
  return config;
}

unsigned usable_cores() {
  cpu_set_t cores;
  checked(sched_getaffinity(0, sizeof cores, &cores), "cannot count the cores");
  return std::min(static_cast<unsigned>(CPU_COUNT(&cores)), kMaxThreads);
}

const std::string& source(MachineConfig& config, const fs::path& file,
                          std::string (*read)(const fs::path&)) {
  if (!config.sources.contains(file))
    config.sources.emplace(file, read != nullptr ? read(file) : read_text(file));
  return config.sources.at(file);
}

wire::SecretKey read_key(MachineConfig& config, const Value& file) {
  const auto path = file.as<fs::path>();
  return parse_key(source(config, path, read_private_text), path);
}

wire::PublicKey read_public_key(const Value& value) {
  return value.parsed(parse_public_key, "a public key as `tessera-relay keygen` prints it");
}

std::vector<wire::Endpoint> read_addresses(const Value& list) {
  std::vector<wire::Endpoint> addresses;
  for (const Value& value : list.list()) addresses.push_back(read_address(value));
  if (addresses.empty()) list.fail("must hold at least one address");
  return addresses;
}

void read_serving(const Table& top, MachineConfig& config) {
  config.monitor = read_monitor(top.find("monitor"));
  const unsigned serving = std::clamp(usable_cores() / 8, 1U, kMostServingThreadsByDefault);
  if (const std::optional<Value> uplink = top.find("uplink_mbit")) {
    constexpr double kLeastMbit = 0.001;
    constexpr double kMostMbit = 10'000'000;
    config.uplink_mbit = uplink->as<double>() == 0 ? 0 : uplink->between(kLeastMbit, kMostMbit);
  }
  if (const std::optional<Value> clients = top.find("expected_clients"))
    config.expected_clients = clients->between(uint32_t{1000}, kMostClients);
  config.serving_threads = top.get("serving_threads", serving, 1U, kMaxThreads);
  for (const Value& name : top.list("xdp_interfaces")) {
    config.xdp_interfaces.push_back(name.as<std::string>());
  }
}

}  // namespace tessera::settings

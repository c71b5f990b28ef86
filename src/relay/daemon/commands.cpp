#include "daemon/commands.h"

#include <set>
#include <thread>

#include "base/log.h"
#include "config/addresses.h"
#include "config/key_file.h"
#include "config/roster_editor.h"
#include "config/roster_file.h"
#include "daemon/front_status.h"
#include "daemon/host_check.h"
#include "daemon/status.h"
#include "daemon/twin_search.h"
#include "monitor/logging.h"
#include "net/interfaces.h"
#include "overview/views/document.h"
#include "supervisor/supervisor.h"

namespace tessera::daemon {
namespace {

namespace fs = std::filesystem;

bool somebody_listens(const std::system_error& error) {
  return error.code() != std::errc::no_such_file_or_directory &&
         error.code() != std::errc::connection_refused;
}

Status status_at(const fs::path& socket) {
  return Status::parse(monitor::ask(socket, {.target = "/status"}, 2s).body, {}, false);
}

// Throws if another answers, whose relay.toml may have been copied.
bool answers_at_own_socket(const settings::RelayConfig& config) try {
  const Status status = status_at(config.control_socket);
  if (!status.contains("relay") || status["relay"] == config.id) return true;
  throw InputError("{}: {} is in use by relay {}; give each its own data_dir and control_socket",
                   config.file.string(), config.control_socket.string(), status["relay"].dump());
} catch (const std::system_error& error) {
  return somebody_listens(error);
}

// A relay that is starting, or busy, or of an earlier release, does not say which it holds.
MayHold addresses_held(const fs::path& socket) try {
  const Status status = status_at(socket);
  if (!status.contains("addresses")) return [](const wire::Endpoint&) { return true; };
  return [held = status["addresses"].get<std::set<std::string>>()](const wire::Endpoint& address) {
    return std::ranges::any_of(held, [&](const std::string& text) {
      return collide(wire::parse_endpoint(text).value_or(wire::Endpoint{}), address);
    });
  };
} catch (const std::system_error& error) {
  return [runs = somebody_listens(error)](const wire::Endpoint&) { return runs; };
}

int print(const std::string& body) {
  fmt::print("{}", body);
  return EXIT_SUCCESS;
}

bool is_ready(const fs::path& socket) try {
  return monitor::ask(socket, {.target = "/readyz"}, 1s).status == 200;
} catch (const std::system_error&) {
  return false;
}

std::string_view role_of(const wire::PublicKey& key, const wire::KeyPair& listed) {
  if (key == listed.current) return "current";
  return key == listed.next ? "next" : "not on the roster";
}

void judge(const settings::RelayConfig& config, const settings::RelayConfig* running) {
  // At a reload, the supervisor goes on to bind whichever are new.
  check_host(config, [running](const wire::Endpoint&) { return running != nullptr; });
  if (running == nullptr) answers_at_own_socket(config);
  if (running == nullptr || running->feed.listen == config.feed.listen) return;
  check_feed_port(config,
                  std::bind_front(collide, running->feed.listen.value_or(wire::Endpoint{})));
}

int check_front(const fs::path& config_file) {
  const settings::FrontConfig config = settings::load_front_config(config_file);
  const Judgement judged = check_host(config, addresses_held(config.control_socket));
  fmt::print(
      "{} is sound.\nfront of the relay at {}\nclients  {}\nuplink   {}\nmonitor  {}\nkey      "
      "{}\n",
      config_file.string(), to_string(config.feed), config::to_text(judged.ports.clients),
      judged.ports.uplink, config.monitor ? to_string(*config.monitor) : "off",
      config::to_text(config.key));
  for (const std::string& remark : judged.remarks) fmt::print("note     {}\n", remark);
  return EXIT_SUCCESS;
}

}  // namespace

int ask_relay(const fs::path& config_file, const monitor::Request& request, Duration timeout,
              const std::function<int(const std::string&)>& use) {
  const fs::path socket = settings::control_socket_of(config_file);
  monitor::Response response;
  try {
    response = monitor::ask(socket, request, timeout);
  } catch (const std::system_error& error) {
    if (error.code() == std::errc::permission_denied) {
      throw InputError("only the relay's own user, or root, may use {}", socket.string());
    }
    log_line("The relay is not running, or is still starting ({}).", error.what());
    return kExitNotRunning;
  }
  if (response.status != 200) throw InputError("{}", response.body);
  return use(response.body);
}

int run_relay(const fs::path& config_file) {
  monitor::start_logging("supervisor");
  return supervisor::supervise(config_file, judge);
}

int run_front(const fs::path& config_file) {
  monitor::start_logging("supervisor");
  const settings::FrontConfig config = settings::load_front_config(config_file);
  check_host(config, [](const wire::Endpoint&) { return false; });
  return supervisor::supervise(config);
}

int check(const fs::path& config_file) {
  if (settings::is_front_file(config_file)) return check_front(config_file);
  const settings::RelayConfig config = settings::load_relay_config(config_file);
  const MayHold held = addresses_held(config.control_socket);
  auto [ports, prefixes, remarks] = check_host(config, held);
  check_floor_dir(config);
  // The unit checks before each start, which must not wait for the feeds' link.
  if (!config.feed.listen || net::is_own_address(*config.feed.listen)) {
    check_feed_port(config, held);
  } else {
    remarks.push_back(fmt::format("{} is not an address of this host now, so no front can connect",
                                  to_string(*config.feed.listen)));
  }
  if (!answers_at_own_socket(config)) refuse_claimed_data(config);
  if (const auto remark = check_stored_data(config)) remarks.push_back(*remark);
  refuse_twin(config, ports.mesh);

  fmt::print("{} is sound.\nrelay {} of {} on chain {}; pools: {}\n", config_file.string(),
             config.id, config.roster->relays.size(), config.roster->chain.name,
             config.roster->pools.size());
  fmt::print("clients  {}\nmesh     {}\nuplink   {}\nmonitor  {}\ndata     {}\n",
             config::to_text(ports.clients), config::to_text(ports.mesh), ports.uplink,
             config.monitor ? wire::to_string(*config.monitor) : "off", config.data_dir.string());
  fmt::print("floor    {} (floor_dir)\n", config.floor_dir.string());
  for (const wire::SecretKey& key : config.keys) {
    fmt::print("key      {} ({})\n", config::to_text(key.public_key()),
               role_of(key.public_key(), config.roster->find(config.id)->keys));
  }
  if (config.feed.listen) {
    fmt::print("feed     {}, with the key {}; fronts: {}\n", to_string(*config.feed.listen),
               config::to_text(config.feed.key), config.feed.fronts.size());
  }
  if (prefixes > 0) fmt::print("AS map   {} prefixes\n", prefixes);
  if (const std::string edition = describe_edition(config); !edition.empty()) {
    fmt::print("roster   {}", edition);
  }
  for (const std::string& warning : config.warnings) fmt::print("warning  {}\n", warning);
  for (const std::string& remark : remarks) fmt::print("note     {}\n", remark);
  return EXIT_SUCCESS;
}

int show_status(const fs::path& config_file, bool as_json, bool all, Duration wait) {
  const fs::path socket = settings::control_socket_of(config_file);
  for (const Instant end = monotonic_now() + wait; monotonic_now() < end && !is_ready(socket);) {
    std::this_thread::sleep_for(100ms);
  }
  return ask_relay(config_file, {.target = "/status"}, 10s, [&](const std::string& body) {
    const Status status = Status::parse(body);
    // Between an upgrade and the restart, the relay's document has other fields.
    const bool readable = status.value("version", "") == TESSERA_VERSION;
    if (all && status.contains("feed"))
      throw InputError("a front has no view of the network; ask its relay");
    if (all && !status.contains("network")) {
      throw InputError(
          "the relay has no view of the network: it is starting, or of an earlier release");
    }
    if (all) {
      const Status& network = status["network"];
      fmt::print("{}", as_json ? overview::to_text(network) + '\n'
                               : for_terminal(overview::describe_network(network)));
    } else {
      fmt::print("{}", as_json || !readable      ? body
                       : status.contains("feed") ? describe_front(status)
                                                 : describe(status));
    }
    return status.value("ready", status.value("advertising", false)) ? EXIT_SUCCESS : kExitSilent;
  });
}

int reload(const fs::path& config_file) {
  if (settings::is_front_file(config_file))
    throw InputError(
        "a front has nothing to reload; for new settings, drain it and start it again");
  return ask_relay(config_file, {"POST", "/reload"}, 30s, print);
}

int export_roster(const fs::path& config_file) {
  return ask_relay(config_file, {.target = "/roster"}, 10s, print);
}

int make_snapshot(const fs::path& config_file, const SnapshotOrder& order) {
  const Status asked = order.block ? Status{{"block", order.block->hex()}, {"depth", 0}}
                                   : Status{{"depth", order.depth}};
  return ask_relay(
      config_file, {"POST", "/snapshot", asked.dump()}, 1h, [&](const std::string& body) {
        const Status made = Status::parse(body);
        const wire::RosterSnapshot snapshot{
            ledger::Anchor::from_text(made.at("anchor").get<std::string>()).value(),
            ledger::Hash::from_hex(made.at("digest").get<std::string>()).value()};
        fmt::print("# Block {} at height {}; {} bytes.\n{}", snapshot.anchor.header.hash().hex(),
                   snapshot.anchor.height, made.at("bytes").dump(), config::to_text(snapshot));
        if (order.update_roster) {
          config::RosterEditor(settings::load_relay_config(config_file).roster_file)
              .set_snapshot(snapshot);
        }
        return EXIT_SUCCESS;
      });
}

}  // namespace tessera::daemon

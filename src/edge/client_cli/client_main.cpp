// The program `tessera-client`: its command line.
#include <sys/resource.h>

#include <CLI/CLI.hpp>

#include "base/command_line.h"
#include "base/error.h"
#include "base/hangup.h"
#include "bridge/bridge.h"
#include "client_cli/follow.h"
#include "client_cli/signals.h"
#include "client_cli/status.h"
#include "client_cli/status_report.h"
#include "client_cli/submit.h"
#include "config/key_file.h"
#include "config/roster_file.h"
#include "monitor/logging.h"
#include "wire/networks.h"

namespace tessera::client_cli {
namespace {

// A day of 30 s blocks.
constexpr uint32_t kDefaultHistory = 2880;

constexpr double kLeastServeMbit = 0.25;
constexpr double kMostServeMbit = 1'000'000;

wire::Endpoint udp_port(std::string_view flag, const std::string& text) {
  const auto address = wire::parse_endpoint(text);
  if (address && address->port != 0) return *address;
  throw InputError(
      "{} must be an address and a port, such as 192.0.2.1:8405 or [2001:db8::1]:8405, not {:?}",
      flag, text);
}

wire::Endpoint local_address(std::string_view flag, const std::string& text) {
  if (const auto address = wire::parse_endpoint(text)) return *address;
  throw InputError("{} must be an address such as 192.0.2.1 or [2001:db8::1]:8400, not {:?}", flag,
                   text);
}

// What all commands take.
class CommonFlags {
 public:
  void add_to(CLI::App& command) {
    command.add_option("--roster", roster_, "The roster file")->required()->type_name("FILE");
    command.add_option("--key", key_, "A pool's key file")->type_name("FILE");
    command.add_option("--state", state_, "Keep headers, tip and tickets here across restarts")
        ->type_name("DIR");
    command.add_option("--bind", bind_, "A local address to use; may be repeated (default: any)")
        ->type_name("ADDR")
        ->allow_extra_args(false);
    command.add_option("--neighbour", neighbours_, "A serving client to use; may be repeated")
        ->type_name("ADDR:PORT")
        ->allow_extra_args(false);
    command.add_flag("--relays-only", relays_only_,
                     "Send to nobody but the roster's relays and each --neighbour");
  }

  void add_following_to(CLI::App& command) {
    command.add_flag("--no-forecasts", no_forecasts_,
                     "Fetch no transaction before its block exists");
    command
        .add_option("--hidden-bind", hidden_bind_,
                    "An address on a second line, at which a pool is a plain node; may be repeated")
        ->type_name("ADDR")
        ->allow_extra_args(false);
    command.add_option("--serve", serve_, "Also serve other clients on this UDP port")
        ->type_name("ADDR:PORT")
        ->excludes("--key", "--relays-only", "--hidden-bind");
    command.add_option("--serve-mbit", serve_mbit_, "The most to send them, in Mbit/s")
        ->type_name("N")
        ->capture_default_str()
        ->needs("--serve");
    command
        .add_option("--serve-gb-per-day", serve_gb_per_day_,
                    "The most to send them in a day; half is kept for those with no relay")
        ->type_name("N")
        ->capture_default_str()
        ->needs("--serve");
    command
        .add_option("--serve-outside-port", serve_outside_port_,
                    "The port that the relays should list, where a NAT translates it")
        ->type_name("N")
        ->check(CLI::Range(1, 65535))
        ->needs("--serve");
  }

  const std::string& state() const { return state_; }
  bool has_roster() const { return !roster_.empty(); }

  runner::Options load() const {
    runner::Options options{.roster = config::load_roster(roster_), .state = state_};
    options.read_roster = [*this] { return load().roster; };  // It is judged as at a start.
    if (!key_.empty()) options.pool_key = load_pool_key(*options.roster);
    for (const std::string& text : bind_) options.bind.push_back(local_address("--bind", text));
    for (const std::string& text : hidden_bind_)
      options.hidden_bind.push_back(local_address("--hidden-bind", text));
    for (const std::string& text : neighbours_) {
      options.neighbours.push_back(udp_port("--neighbour", text));
      if (scope_of(options.neighbours.back()) == wire::Scope::none) {
        throw InputError("--neighbour must name one host, not {:?}", text);
      }
    }
    options.relays_only = relays_only_;
    options.forecasts = !no_forecasts_;
    if (serve_) options.serve = udp_port("--serve", *serve_);
    if (!(serve_mbit_ >= kLeastServeMbit && serve_mbit_ <= kMostServeMbit)) {
      throw InputError("--serve-mbit must be from {} to {}, not {}", kLeastServeMbit,
                       kMostServeMbit, serve_mbit_);
    }
    if (!(serve_gb_per_day_ > 0))
      throw InputError("--serve-gb-per-day must be above 0, not {}", serve_gb_per_day_);
    options.serve_mbit = serve_mbit_;
    options.serve_gb_per_day = serve_gb_per_day_;
    options.serve_outside_port = serve_outside_port_;
    return options;
  }

 private:
  wire::SecretKey load_pool_key(const wire::Roster& roster) const {
    const wire::SecretKey key = config::load_key(key_);
    for (const wire::RosterPool& pool : roster.pools) {
      if (std::ranges::count(pool.keys.all(), key.public_key()) > 0) return key;
    }
    throw InputError("{} holds the key {}, which belongs to no pool in {}", key_,
                     config::to_text(key.public_key()), roster_);
  }

  std::string roster_;
  std::string key_;
  std::string state_;
  std::vector<std::string> bind_;
  std::vector<std::string> hidden_bind_;
  std::vector<std::string> neighbours_;
  bool relays_only_ = false;
  bool no_forecasts_ = false;
  std::optional<std::string> serve_;
  double serve_mbit_ = client::Serving{}.mbit;
  double serve_gb_per_day_ = client::Serving{}.gb_per_day;
  std::optional<uint16_t> serve_outside_port_;
};

// A port alone is on loopback.
std::string with_host(const std::string& text) {
  return text.find_first_not_of("0123456789") == std::string::npos ? "127.0.0.1:" + text : text;
}

wire::Endpoint tcp_address(std::string_view flag, const std::string& text) {
  const auto address = wire::parse_endpoint(with_host(text));
  if (!address || (address->port == 0 && !with_host(text).ends_with(":0"))) {
    throw InputError("{} must be a port, or an address such as 127.0.0.1:8333, not {:?}", flag,
                     text);
  }
  return *address;
}

void add_notify_flags(CLI::App& flags, notify::Options& options) {
  const auto hook = [&](const std::string& name, std::string& command, const std::string& help) {
    flags.add_option(name, command, help)->type_name("CMD");
  };
  hook("--on-tip", options.on_tip,
       "Run for each tip, with TESSERA_HASH, _HEIGHT, _WORK, _PARENT and _HEADER set");
  hook("--on-newest-tip", options.on_newest_tip, "Like --on-tip, but skips to the newest tip");
  hook("--on-header", options.on_header, "Like --on-newest-tip, but before the body has come");
  hook("--on-stale", options.on_stale,
       "Run when the client turns stale or isolated, with TESSERA_STATE set");
  hook("--on-route", options.on_route,
       "Run when the best way to the relays changes, with TESSERA_VIA set");
  hook("--on-trouble", options.on_trouble,
       "Run when an address, the key, the node or the --serve port stops working, or works again");
  // Bitcoin Core's form, tcp://ADDRESS:PORT, is taken too.
  const auto set_zmq = [&options](const std::string& text) {
    options.zmq = text.find("://") != std::string::npos
                      ? text
                      : "tcp://" + to_string(tcp_address("--zmq", text));
  };
  flags
      .add_option_function<std::string>("--zmq", set_zmq,
                                        "Publish hashblock and rawblock here, by ZeroMQ")
      ->type_name("ADDR");
}

class Command {
 public:
  Command(CLI::App& app, const std::string& name, const std::string& description)
      : flags_(*app.add_subcommand(name, description)) {
    common_.add_to(flags_);
  }
  explicit operator bool() const { return flags_.parsed(); }

 protected:
  CLI::App& flags_;
  CommonFlags common_;
};

class FollowCommand : public Command {
 public:
  explicit FollowCommand(CLI::App& app)
      : Command(app, "follow", "Follow the chain, and print events as JSON lines") {
    common_.add_following_to(flags_);
    flags_.add_flag("--neighbour-events", follow_.neighbour_events,
                    "Also print the neighbours that it knows, when they change");
    flags_.add_option("--blocks", blocks_, "Write each block to DIR/HASH.raw")->type_name("DIR");
    flags_
        .add_option("--history", history_,
                    "On a first start, also fetch N blocks below the tip (default: 2880 with "
                    "--blocks, else 0)")
        ->type_name("N");
    flags_.add_flag("--announcements", follow_.announcements, "Also print each announcement");
    flags_.add_flag("--block-events", follow_.block_events,
                    "Also print each block, side blocks included");
    flags_
        .add_option("--mempool", follow_.mempool, "Known transactions, in hexadecimal, one a line")
        ->type_name("FILE");
    flags_.add_flag("--headers", follow_.headers,
                    "Also print each new tip's header, before its body has come");
    add_notify_flags(flags_, follow_.notify);
  }

  int run() const {
    runner::Options options = common_.load();
    options.blocks = blocks_;
    options.history = history_.value_or(blocks_.empty() ? 0 : kDefaultHistory);
    follow(std::move(options), follow_);
    return 0;
  }

 private:
  std::string blocks_;
  std::optional<uint32_t> history_;
  FollowOptions follow_;
};

class SubmitCommand : public Command {
 public:
  explicit SubmitCommand(CLI::App& app)
      : Command(app, "submit", "Submit blocks in order, and wait until they are saved") {
    flags_.add_option("--relay", relay_, "Talk to this relay only")->type_name("I");
    flags_.add_option("--timeout", timeout_s_, "Seconds to wait for each block to be saved")
        ->type_name("S")
        ->capture_default_str();
    flags_.add_option("files", files_, "One block each, raw or in hexadecimal")
        ->required()
        ->type_name("FILE");
    flags_.footer("Exit: 0 all saved, 1 one rejected, 2 bad input, 3 not saved in time.");
  }

  int run() const {
    constexpr double kMaxTimeoutSeconds = 1e7;
    if (!(timeout_s_ > 0 && timeout_s_ <= kMaxTimeoutSeconds)) {
      throw InputError("--timeout must be above 0 and at most {:.0f} seconds, not {}",
                       kMaxTimeoutSeconds, timeout_s_);
    }
    runner::Options options = common_.load();
    client::SubmitOptions how{.timeout = from_seconds(timeout_s_)};
    if (relay_) {
      if (!std::in_range<wire::RelayId>(*relay_) || !options.roster->find(*relay_)) {
        throw InputError("--relay {}: the roster has no such relay", *relay_);
      }
      how.first = {static_cast<wire::RelayId>(*relay_)};
      how.only_first = true;
    }
    return submit(std::move(options), how, {files_.begin(), files_.end()});
  }

 private:
  std::optional<int> relay_;
  double timeout_s_ = to_seconds(client::SubmitOptions{}.timeout);
  std::vector<std::string> files_;
};

monitor::HostPort node_address(const std::string& text) {
  const auto address = monitor::HostPort::parse(with_host(text));
  if (!address || address->port == 0) {
    throw InputError(
        "--connect must be a port, or a host and port such as node.example:8333, not {:?}", text);
  }
  return *address;
}

class BridgeCommand : public Command {
 public:
  explicit BridgeCommand(CLI::App& app)
      : Command(app, "bridge", "Join unmodified full nodes to the relays") {
    common_.add_following_to(flags_);
    flags_.add_option("--listen", listen_, "Where nodes connect to the bridge")
        ->type_name("ADDR")
        ->capture_default_str();
    flags_.add_option("--connect", connect_, "A node to connect to; may be repeated")
        ->type_name("HOST:PORT");
    flags_.add_option("--magic", magic_, "The network's message start (default: the node's own)")
        ->type_name("HEX");
    flags_.add_option("--rpc", rpc_, "Take submitblock calls from pool software here")
        ->type_name("ADDR");
    flags_
        .add_option("--rpc-credentials", bridge_.rpc_credentials,
                    "Holds USER:PASSWORD for --rpc; needed beyond loopback")
        ->type_name("FILE")
        ->needs("--rpc");
    flags_
        .add_option("--node-rpc", node_rpc_,
                    "Also give the node each block by submitblock, and the pool's other calls")
        ->type_name("URL");
    flags_
        .add_option("--node-rpc-credentials", bridge_.node_rpc_credentials,
                    "Holds USER:PASSWORD for --node-rpc, as a node's cookie file does")
        ->type_name("FILE")
        ->needs("--node-rpc");
    flags_.add_option("--metrics", metrics_, "Serve /metrics and /ready here")->type_name("ADDR");
    flags_
        .add_flag("--send-all-transactions", bridge_.send_all_transactions,
                  "Send ahead each node's whole mempool, not only what it announces")
        ->needs("--key");
    add_notify_flags(flags_, bridge_.notify);
    flags_.footer("In these TCP addresses, a port alone means loopback.");
  }

  int run() {
    bridge_.listen = tcp_address("--listen", listen_);
    for (const auto& text : connect_) bridge_.connect.push_back(node_address(text));
    if (!rpc_.empty()) bridge_.rpc = tcp_address("--rpc", rpc_);
    if (!node_rpc_.empty()) bridge_.node_rpc = rpc::parse_url(node_rpc_, "--node-rpc");
    if (!metrics_.empty()) bridge_.metrics = tcp_address("--metrics", metrics_);
    if (!magic_.empty()) {
      const Bytes bytes = from_hex(magic_).value_or(Bytes{});
      if (bytes.size() != sizeof(bridge::Magic)) {
        throw InputError("--magic must be 8 hexadecimal digits such as fabfb5da, not {:?}", magic_);
      }
      bridge_.magic = Reader(bytes).get<bridge::Magic>();
    }
    monitor::start_logging("bridge");
    bridge::Bridge bridge(common_.load(), bridge_);
    const StatusSocket status(common_.state(), [&](const auto& give) {
      bridge.summarise([&bridge, give](const bridge::Summary& summary) {
        give(status_report(bridge.runner().snapshot(), summary));
      });
    });
    const Signals signals(bridge.runner());
    bridge.run();
    return 0;
  }

 private:
  std::string listen_{bridge::kDefaultListen};
  std::vector<std::string> connect_;
  std::string magic_;
  std::string rpc_;
  std::string node_rpc_;
  std::string metrics_;
  bridge::Options bridge_;
};

class StatusCommand : public Command {
 public:
  explicit StatusCommand(CLI::App& app)
      : Command(app, "status", "Show each relay, path and neighbour") {
    flags_.get_option("--roster")->required(false)->description("Try these relays afresh");
    flags_.get_option("--state")->description("Ask the running client that has this directory");
    flags_.add_flag("--json", json_, "Print JSON");
    flags_.footer("Exit: 0 fresh, 1 not fresh, 2 bad input, 3 no client is running.");
  }

  int run() const {
    if (!common_.state().empty()) return show_running_client(common_.state(), json_);
    if (common_.has_roster()) return show_new_client(common_.load(), json_);
    throw InputError(
        "give --state DIR to ask a running client, or --roster FILE to try the relays");
  }

 private:
  bool json_ = false;
};

// A bridge's servers are each bounded, but together need more than the usual 1,024.
void raise_descriptor_limit() {
  constexpr rlim_t kEnough = 8192;
  rlimit limit{};
  checked(getrlimit(RLIMIT_NOFILE, &limit), "cannot read the limit on open files");
  limit.rlim_cur = std::max(limit.rlim_cur, std::min(limit.rlim_max, kEnough));
  checked(setrlimit(RLIMIT_NOFILE, &limit), "cannot raise the limit on open files");
}

[[gnu::used, gnu::section(".preinit_array")]] void (*const kAtStart)() = [] { hold_hangup(true); };

int run(int argc, char** argv) {
  CLI::App app("A client of the Tessera block relays", "tessera-client");
  app.set_version_flag("--version", TESSERA_VERSION);
  app.require_subcommand(1);
  FollowCommand follow(app);
  SubmitCommand submit(app);
  BridgeCommand bridge(app);
  StatusCommand status(app);
  if (const auto exit_code = parse_command_line(app, argc, argv)) return *exit_code;
  if (status || submit) hold_hangup(false);
  stand_in_for_init();
  raise_descriptor_limit();
  if (status) return status.run();
  return follow ? follow.run() : submit ? submit.run() : bridge.run();
}

}  // namespace
}  // namespace tessera::client_cli

int main(int argc, char** argv) {
  return tessera::run_program("tessera-client",
                              [&] { return tessera::client_cli::run(argc, argv); });
}

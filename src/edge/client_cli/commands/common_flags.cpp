#include "client_cli/commands/common_flags.h"

#include "base/error.h"
#include "base/log.h"
#include "client_cli/commands/addresses.h"
#include "client_cli/commands/config_file.h"
#include "config/key_file.h"
#include "config/roster_servers.h"
#include "runner/hidden_addresses.h"
#include "runner/tcp_side.h"
#include "wire/networks.h"
#include "wire/report.h"

namespace tessera::client_cli {
namespace {

constexpr double kLeastServeMbit = 0.25;
constexpr double kMostServeMbit = 1'000'000;

bool is_url(const std::string& text) { return text.find("://") != std::string::npos; }

std::string checked_site(const std::string& name) {
  const auto is_plain = [](unsigned char c) {
    return std::isalnum(c) != 0 || c == '.' || c == '_' || c == '-';
  };
  if (!name.empty() && name.size() <= wire::kMostSiteBytes && std::ranges::all_of(name, is_plain))
    return name;
  throw InputError("--site must be 1 to {} letters, digits, dots, dashes or underscores, not {:?}",
                   wire::kMostSiteBytes, name);
}

}  // namespace

void CommonFlags::add_to(CLI::App& command) {
  add_config_flag(command);
  command.add_option("--roster", roster_, "The roster file")->required()->type_name("FILE");
  command.add_option("--key", key_, "A pool's key file")->type_name("FILE");
  command.add_option("--state", state_, "Keep headers, tip and tickets here across restarts")
      ->type_name("DIR");
  command.add_option("--bind", bind_, "A local address to use; may be repeated (default: any)")
      ->type_name("ADDR")
      ->allow_extra_args(false);
  command.add_option("--neighbour", neighbours_, "A serving client to use; may be repeated")
      ->type_name("ADDR:PORT|tcp://HOST:PORT")
      ->allow_extra_args(false);
  command
      .add_option("--proxy", proxy_,
                  "Reach serving clients through this proxy, and send nothing by any other way")
      ->type_name("socks5://HOST:PORT")
      ->excludes("--bind");
  command.add_flag("--relays-only", relays_only_,
                   "Send to nobody but the roster's relays and each --neighbour");
}

void CommonFlags::add_following_to(CLI::App& command) {
  follows_ = true;
  command
      .add_option("--site", site_,
                  "Tells this client from others with its key, for the relays' operators")
      ->type_name("NAME")
      ->needs("--key");
  command
      .add_option_function<std::string>(
          "--api", [this](const std::string& text) { api_ = tcp_address("--api", text); },
          "Serve /events, /block/HASH and /status by HTTP here; a port alone means loopback")
      ->type_name("ADDR");
  command
      .add_option("--hold-above-dark", risk_.dark_percent,
                  "Hold safe_height while more of the mining power is cut off from the relays")
      ->type_name("PERCENT")
      ->capture_default_str();
  command
      .add_option("--hold-rival-within", risk_.rival_within,
                  "Keep safe_height below the fork of a rival branch that is no further behind")
      ->type_name("BLOCKS")
      ->check(CLI::Range(0U, wire::kForkWindow).description(""))
      ->capture_default_str();
  command.add_flag("--no-forecasts", no_forecasts_, "Fetch no transaction before its block exists");
  command
      .add_option("--hidden-bind", hidden_bind_,
                  "An address on a second line, at which a pool is a plain node; may be repeated")
      ->type_name("ADDR")
      ->allow_extra_args(false);
  command.add_option("--serve", serve_, "Also serve other clients on this UDP port")
      ->type_name("ADDR:PORT")
      ->excludes("--key", "--relays-only", "--hidden-bind");
  command.add_option("--serve-tcp", serve_tcp_, "Also take clients by TCP here")
      ->type_name("ADDR:PORT")
      ->needs("--serve");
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

tcp::Options CommonFlags::load_tcp(std::vector<wire::HostPort> listed) const {
  tcp::Options options{.listed = std::move(listed)};
  for (const std::string& text : neighbours_) {
    if (!is_url(text)) continue;
    const auto server = wire::HostPort::parse_url(text);
    if (!server)
      throw InputError("--neighbour must be ADDR:PORT or tcp://HOST:PORT, not {:?}", text);
    options.named.push_back(*server);
  }
  if (proxy_) {
    options.proxy = tcp::Proxy::parse(*proxy_);
    // The text may hold a password.
    if (!options.proxy)
      throw InputError("--proxy must be socks5://HOST:PORT or socks5://USER:PASSWORD@HOST:PORT");
  }
  if (serve_tcp_) options.serve = address_and_port("--serve-tcp", *serve_tcp_);
  return options;
}

runner::Options CommonFlags::load() const {
  config::RosterFile file = config::load_roster_file(roster_);
  runner::Options options{
      .roster = file.roster, .state = state_, .tcp = load_tcp(std::move(file.servers))};
  // It is judged as at a start.
  const auto listed = std::make_shared<std::vector<wire::HostPort>>();
  options.read_roster = [*this, listed] {
    runner::Options again = runner::with_tcp_rules(load());
    *listed = std::move(again.tcp.listed);
    return again.roster;
  };
  options.tcp.read_listed = [listed] { return *listed; };
  if (!key_.empty()) options.pool_key = load_pool_key(*options.roster);
  for (const std::string& text : bind_) options.bind.push_back(local_address("--bind", text));
  for (const std::string& text : hidden_bind_)
    options.hidden_bind.push_back(local_address("--hidden-bind", text));
  for (const std::string& text : neighbours_) {
    if (is_url(text)) continue;
    options.neighbours.push_back(address_and_port("--neighbour", text));
    if (scope_of(options.neighbours.back()) == wire::Scope::none) {
      throw InputError("--neighbour must name one host, not {:?}", text);
    }
  }
  if (site_) options.site = checked_site(*site_);
  if (!(risk_.dark_percent >= 0 && risk_.dark_percent <= 100))
    throw InputError("--hold-above-dark must be from 0 to 100, not {}", risk_.dark_percent);
  options.risk = risk_;
  options.relays_only = relays_only_;
  options.forecasts = !no_forecasts_;
  if (serve_) options.serve = address_and_port("--serve", *serve_);
  if (!(serve_mbit_ >= kLeastServeMbit && serve_mbit_ <= kMostServeMbit)) {
    throw InputError("--serve-mbit must be from {} to {}, not {}", kLeastServeMbit, kMostServeMbit,
                     serve_mbit_);
  }
  if (!(serve_gb_per_day_ > 0))
    throw InputError("--serve-gb-per-day must be above 0, not {}", serve_gb_per_day_);
  options.serve_mbit = serve_mbit_;
  options.serve_gb_per_day = serve_gb_per_day_;
  options.serve_outside_port = serve_outside_port_;
  return options;
}

wire::SecretKey CommonFlags::load_pool_key(const wire::Roster& roster) const {
  const wire::SecretKey key = config::load_key(key_);
  for (const wire::RosterPool& pool : roster.pools) {
    if (std::ranges::count(pool.keys.all(), key.public_key()) > 0) return key;
  }
  const std::string problem = fmt::format("{} holds the key {}, which belongs to no pool in {}",
                                          key_, config::to_text(key.public_key()), roster_);
  if (!follows_) throw InputError("{}", problem);
  log_line("warning: {}; the client follows as a node until the relays list it", problem);
  return key;
}

void require_off_hidden_lines(const runner::Options& client, std::string_view flag,
                              const std::optional<wire::Endpoint>& address) {
  const auto lines = runner::hidden_lines(runner::with_tcp_rules(client));
  if (!lines || !address || !lines->shows(*address)) return;
  throw InputError(
      "{0} could be called by the hidden line, which would show the pool there; give {0} a port "
      "alone, or one address of another line",
      flag);
}

// ZeroMQ also takes `*` and the names of interfaces.
void require_off_hidden_lines(const runner::Options& client, const notify::Options& notify) {
  constexpr std::string_view kTcp = "tcp://";
  const std::string_view url = notify.zmq;
  if (url.empty() || url.starts_with("ipc://")) return;
  const std::string_view host =
      url.starts_with(kTcp) ? url.substr(kTcp.size(), url.rfind(':') - kTcp.size()) : "";
  require_off_hidden_lines(client, "--zmq", wire::parse_endpoint(host).value_or(wire::Endpoint{}));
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
  hook("--on-risk", options.on_risk,
       "Run when a hold of deposits begins, changes or ends, with TESSERA_HOLD and _SAFE_HEIGHT "
       "set");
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

}  // namespace tessera::client_cli

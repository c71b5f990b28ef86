// The flags of `tessera-client bridge`.
#include "base/error.h"
#include "bridge/bridge.h"
#include "client_cli/api/api.h"
#include "client_cli/commands/addresses.h"
#include "client_cli/commands/command.h"
#include "client_cli/signals.h"
#include "client_cli/status.h"
#include "client_cli/status_report.h"
#include "monitor/logging.h"
#include "runner/hidden_addresses.h"
#include "runner/tcp_side.h"

namespace tessera::client_cli {
namespace {

monitor::HostPort node_address(std::string_view flag, const std::string& text) {
  const auto address = monitor::HostPort::parse(with_host(text));
  if (!address || address->port == 0) {
    throw InputError("{} must be a port, or a host and port such as node.example:8333, not {:?}",
                     flag, text);
  }
  return *address;
}

std::vector<rpc::NodeAccess> rpc_nodes(const std::vector<std::string>& urls,
                                       std::vector<std::string> credentials) {
  if (credentials.size() > 1 && credentials.size() != urls.size()) {
    throw InputError(
        "give --node-rpc-credentials once, or once for each of the {} --node-rpc, not {} times",
        urls.size(), credentials.size());
  }
  credentials.resize(urls.size(), credentials.empty() ? "" : credentials.front());
  std::vector<rpc::NodeAccess> nodes;
  nodes.reserve(urls.size());
  for (const std::string& url : urls)
    nodes.push_back({rpc::parse_url(url, "--node-rpc"), credentials[nodes.size()]});
  return nodes;
}

void require_way_to(const runner::Options& client, std::string_view flag,
                    const monitor::HostPort& node) {
  const auto lines = runner::hidden_lines(runner::with_tcp_rules(client));
  const std::optional<wire::Endpoint> address = wire::parse_endpoint(node.text());
  if (!lines || !address || !lines->strands(*address)) return;
  throw InputError(
      "{} {} is on the hidden line, which carries nothing of the pool's; reach the node by another "
      "interface",
      flag, node.text());
}

class BridgeCommand : public ClientCommand {
 public:
  explicit BridgeCommand(CLI::App& app)
      : ClientCommand(app, "bridge", "Join unmodified full nodes to the relays") {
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
                    "Also give the node each block by submitblock, and the pool's other calls; may "
                    "be repeated")
        ->type_name("URL")
        ->allow_extra_args(false);
    flags_
        .add_option("--node-rpc-credentials", node_credentials_,
                    "Holds USER:PASSWORD for --node-rpc, as a node's cookie file does; once for "
                    "all nodes, or once for each")
        ->type_name("FILE")
        ->allow_extra_args(false)
        ->needs("--node-rpc");
    flags_
        .add_flag("--instant-templates", bridge_.instant_templates,
                  "Give pool software a template on a new tip, filled from the node's mempool, "
                  "until the node has its own. This saves the node's time to validate, but the "
                  "pool mines on a relay's word meanwhile")
        ->needs("--rpc", "--node-rpc");
    flags_
        .add_flag_function(
            "--send-templates", [this](int64_t on) { send_templates_ = on > 0; },
            "Send ahead each template's transactions, also those that no node has announced. "
            "The relays' operators can read them")
        ->needs("--key");
    flags_
        .add_flag("--no-send-templates", no_send_templates_,
                  "Do not, even with --send-all-transactions")
        ->excludes("--send-templates");
    flags_.add_option("--metrics", metrics_, "Serve /metrics and /ready here")->type_name("ADDR");
    flags_
        .add_flag("--send-all-transactions", bridge_.send_all_transactions,
                  "Send ahead each node's whole mempool, private transactions too. The relays' "
                  "operators can read them. Without --node-rpc it implies --ask-for-transactions")
        ->needs("--key");
    flags_.add_flag("--ask-for-transactions", bridge_.ask_for_transactions,
                    "Get the nodes' transactions as a peer, not by --node-rpc. A node then takes "
                    "its own user's payment for sent, so give it only if they make none. None of "
                    "them counts as public");
    flags_
        .add_flag("--trust-node-blocks", bridge_.trust_node_blocks,
                  "Let any block of a node's leave from a hidden address, not only those given to "
                  "--rpc and their ancestors. In a hijack, a node's peer can then expose it")
        ->needs("--hidden-bind");
    flags_
        .add_option("--compare-peer", compare_peer_,
                    "Time this node's announcements beside the relays', for `report`")
        ->type_name("HOST:PORT")
        ->needs("--state");
    add_notify_flags(flags_, bridge_.notify);
    flags_.footer("In these TCP addresses, a port alone means loopback.");
  }

  bool reloads() const override { return true; }

  int run() override {
    bridge_.listen = tcp_address("--listen", listen_);
    for (const auto& text : connect_) bridge_.connect.push_back(node_address("--connect", text));
    if (compare_peer_) bridge_.compare_peer = node_address("--compare-peer", *compare_peer_);
    if (!rpc_.empty()) bridge_.rpc = tcp_address("--rpc", rpc_);
    bridge_.node_rpc = rpc_nodes(node_rpc_, node_credentials_);
    bridge_.send_templates =
        send_templates_.value_or(bridge_.send_all_transactions && !no_send_templates_);
    bridge_.ask_for_transactions |= bridge_.send_all_transactions && node_rpc_.empty();
    if (!metrics_.empty()) bridge_.metrics = tcp_address("--metrics", metrics_);
    if (!magic_.empty()) {
      const Bytes bytes = from_hex(magic_).value_or(Bytes{});
      if (bytes.size() != sizeof(bridge::Magic)) {
        throw InputError("--magic must be 8 hexadecimal digits such as fabfb5da, not {:?}", magic_);
      }
      bridge_.magic = Reader(bytes).get<bridge::Magic>();
    }
    if (common_.has_proxy()) {
      for (const auto& node : bridge_.connect) require_own_network("--connect", node);
      for (const auto& node : bridge_.node_rpc) require_own_network("--node-rpc", node.url.server);
      if (bridge_.compare_peer) require_own_network("--compare-peer", *bridge_.compare_peer);
    }
    monitor::start_logging("bridge");
    runner::Options client = common_.load();
    if (!client.hidden_bind.empty() && !common_.has_proxy() && !bridge_.rpc &&
        !bridge_.trust_node_blocks) {
      throw InputError(
          "with --hidden-bind the bridge must know which blocks are the pool's: give --rpc and "
          "have the pool software submit there, or give --trust-node-blocks");
    }
    require_off_hidden_lines(client, "--listen", bridge_.listen);
    require_off_hidden_lines(client, "--rpc", bridge_.rpc);
    require_off_hidden_lines(client, "--metrics", bridge_.metrics);
    require_off_hidden_lines(client, "--api", common_.api());
    require_off_hidden_lines(client, bridge_.notify);
    for (const auto& node : bridge_.connect) require_way_to(client, "--connect", node);
    for (const auto& node : bridge_.node_rpc) require_way_to(client, "--node-rpc", node.url.server);
    bridge::Bridge bridge(std::move(client), bridge_);
    const StatusSocket::Reporter report = [&](const auto& give) {
      bridge.summarise([&bridge, give](const bridge::Summary& summary) {
        give(status_report(bridge.runner().snapshot(), summary));
      });
    };
    const StatusSocket status(common_.state(), report);
    std::optional<Api> api;
    if (common_.api())
      api.emplace(bridge.runner(), Api::Options{.address = *common_.api(), .report = report});
    const Signals signals(bridge.runner());
    const Watchdog watchdog(std::bind_front(&bridge::Bridge::probe, &bridge));
    bridge.run();
    return 0;
  }

 private:
  std::string listen_{bridge::kDefaultListen};
  std::vector<std::string> connect_;
  std::optional<std::string> compare_peer_;
  std::string magic_;
  std::string rpc_;
  std::vector<std::string> node_rpc_;
  std::vector<std::string> node_credentials_;
  std::string metrics_;
  std::optional<bool> send_templates_;
  bool no_send_templates_ = false;
  bridge::Options bridge_;
};

}  // namespace

std::unique_ptr<Command> bridge_command(CLI::App& program) {
  return std::make_unique<BridgeCommand>(program);
}

}  // namespace tessera::client_cli

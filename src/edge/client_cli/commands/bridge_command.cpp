// The flags of `tessera-client bridge`.
#include "base/error.h"
#include "bridge/bridge.h"
#include "client_cli/commands/addresses.h"
#include "client_cli/commands/command.h"
#include "client_cli/signals.h"
#include "client_cli/status.h"
#include "client_cli/status_report.h"
#include "monitor/logging.h"

namespace tessera::client_cli {
namespace {

monitor::HostPort node_address(const std::string& text) {
  const auto address = monitor::HostPort::parse(with_host(text));
  if (!address || address->port == 0) {
    throw InputError(
        "--connect must be a port, or a host and port such as node.example:8333, not {:?}", text);
  }
  return *address;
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

  bool reloads() const override { return true; }

  int run() override {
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
    if (common_.has_proxy()) {
      for (const auto& node : bridge_.connect) require_own_network("--connect", node);
      if (bridge_.node_rpc) require_own_network("--node-rpc", bridge_.node_rpc->server);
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

}  // namespace

std::unique_ptr<Command> bridge_command(CLI::App& program) {
  return std::make_unique<BridgeCommand>(program);
}

}  // namespace tessera::client_cli

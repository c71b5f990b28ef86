// Joins unmodified full nodes to the relays, by being one more peer of each node.
//
// Nodes hear only of blocks that a relay has validated, and the relays hear of every block on a
// node's best chain. The bridge stores no blocks and nothing about its nodes, so either side may
// restart at any time. A node is trusted with the bridge's place at the relays, but not with its
// memory: all that is kept for a node is bounded.
#pragma once

#include "bridge/own_blocks.h"
#include "notify/notifier.h"
#include "rpc/url.h"
#include "runner/runner.h"

namespace tessera::bridge {

inline constexpr std::string_view kDefaultListen = "127.0.0.1:8403";

struct Options {
  wire::Endpoint listen = *wire::parse_endpoint(kDefaultListen);
  // Nodes to connect to, again and again.
  std::vector<monitor::HostPort> connect;
  // An ordinary node, whose announcements are timed beside the relays'.
  std::optional<monitor::HostPort> compare_peer;
  // Default: Bitcoin's on regtest, and otherwise that of each node's first message.
  std::optional<Magic> magic;
  std::optional<wire::Endpoint> rpc;
  std::filesystem::path rpc_credentials;
  std::vector<rpc::NodeAccess> node_rpc;  // in the order of preference
  std::optional<wire::Endpoint> metrics;
  notify::Options notify;
  // Any block of a node's may leave from a hidden address, not only those given to `rpc` and their
  // ancestors. It is off because whoever gives the node a block in a hijack then learns that
  // address. Turn it on if pool software submits to the node: see journal/whose-block.md.
  bool trust_node_blocks = false;
  // Asks nodes for transactions as a peer, which needs no `node_rpc`, and saves fetching them with
  // their block. It is off because a node then takes its own user's payment for sent. Turn it on
  // for nodes that make none: see journal/bugs/bridge-1202-swallowed-payment.md.
  bool ask_for_transactions = false;
  // With a pool's key: also send ahead what is not known to be public.
  bool send_all_transactions = false;
  // With a pool's key: send ahead, as private, what is new in each template that passes through.
  bool send_templates = false;
  // Gives pool software a template on a new tip until the node has its own. That gains the node's
  // whole time to validate, 6% of a pool's work with bcoin. It is off because the pool then mines
  // on one relay's word for up to 5 s. Turn it on if the pool trusts the relays' operators that
  // far: see journal/instant-templates.md.
  bool instant_templates = false;
};

// What the bridge has done since its start.
struct Summary {
  static constexpr size_t kRecent = 10;

  size_t nodes = 0;
  Arrivals::Totals arrivals;
  std::vector<Arrivals::Block> recent;
  // Of the blocks from pool software.
  uint64_t won = 0;
  uint64_t lost = 0;
  std::vector<OwnBlocks::Block> recent_own;
};

class Bridge {
 public:
  struct Ports {
    uint16_t nodes = 0;
    uint16_t rpc = 0;
    uint16_t metrics = 0;
  };

  // Listens, or throws InputError.
  Bridge(runner::Options client, const Options& options);
  ~Bridge();

  // Returns after stop(), its own or the runner's. Call it once.
  void run();
  // From any thread.
  void stop();
  // From any thread. `take` is called on the bridge's.
  void summarise(std::function<void(const Summary&)> take);

  // From any thread. `on_alive` is called once both the client's thread and the bridge's have run.
  void probe(std::function<void()> on_alive);

  // For addresses given with port 0.
  Ports ports() const;
  runner::Runner& runner();

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace tessera::bridge

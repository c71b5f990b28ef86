// When and by which way each new block came, and whether the bridge beat the node's other peers.
//
// The bridge was first if every node that is up took the block from it. Another peer was if a node
// had it before the bridge, or none took it. If only some took it, the others may have had it from
// those or before, so it is unknown. Its lead is the time from the relays' copy being whole here
// to a node announcing one that it had elsewhere, and is negative if the node was first. A node
// that has a block tells its peers, who then do not announce it back, so the lead of a block that
// every node took from the bridge cannot be seen.
//
// A node also announces what a call gave it, at any time before or after its answer, and may keep
// an orphan. So once a call has left, another peer was first only if the node says that it had the
// block.
//
// It does no I/O but log, and reads no clock. Only blocks that a relay has validated are counted.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>

#include "base/time.h"
#include "ledger/header_tree.h"

namespace tessera::bridge {

enum class Way : uint8_t { relay, neighbours, hidden, node, pool };
inline constexpr std::array kWays{Way::relay, Way::neighbours, Way::hidden, Way::node, Way::pool};
std::string_view to_string(Way way);

class Arrivals {
 public:
  // Of validated blocks, and of others that a node has named.
  static constexpr size_t kKept = 256;
  // One node may announce a block just before another takes it from the bridge.
  static constexpr Duration kSettling = 1s;

  struct Block {
    ledger::Hash hash;
    ledger::Height height = 0;
    Way way = Way::relay;
    WallTime came;
    std::optional<bool> bridge_first;  // Nothing while that is unknown.
    std::optional<Duration> lead;
  };
  struct Totals {
    std::map<Way, uint64_t> by_way;
    uint64_t bridge_first = 0;
    uint64_t other_peer_first = 0;
    uint64_t unknown_first = 0;
    uint64_t leads = 0;
    Duration lead_sum{};
  };
  // By name, those that are up.
  struct Nodes {
    std::vector<std::string> peers;
    std::vector<std::string> rpc_only;
    std::vector<std::string> rpc_of_peers;  // It is not known which peer each is.
  };

  // `on_first` is called when a block's `bridge_first` is set.
  explicit Arrivals(
      std::function<void(Duration)> on_lead,
      std::function<void(const Block&)> on_first = [](const Block&) {})
      : on_lead_(std::move(on_lead)), on_first_(std::move(on_first)) {}

  // A relay has validated it, and it is whole here. `way` counts unless it came otherwise before.
  // Unless it `is_news`, an earlier run of the bridge may have given it to the nodes.
  void on_validated(const ledger::Entry& entry, Way way, Instant now, WallTime wall,
                    bool is_news = true);
  // It has come from a node or from pool software.
  void on_local(const ledger::Hash& block, Way way, WallTime wall);
  // A node has it from another peer. `just_now`: it has announced that.
  void on_other_peer(const ledger::Hash& block, bool just_now, Instant now, WallTime wall);
  // A call gives it to a node; and the node has answered such a call that it had the block.
  void on_call(const ledger::Hash& block);
  void on_needless_call(const ledger::Hash& block);
  // It has answered so to the first call that it was made.
  void on_had_before(const ledger::Hash& block, Instant now);
  // A node has taken it from the bridge.
  void on_taken(const ledger::Hash& block, std::string node, bool by_rpc);
  void advance(const Nodes& nodes, Instant now);

  const Totals& totals() const { return totals_; }
  // The newest first.
  std::vector<Block> recent(size_t most) const;

 private:
  struct Record : Block {
    Instant validated = kNever;
    Instant shown = kNever;  // by a node that has it from another peer
    Instant announced = kNever;
    Instant had_before = kNever;
    bool is_news = true;
    bool is_counted = false;
    std::set<std::string> takers;
    bool taken_by_rpc = false;
    int calls = 0;  // that may have given it to a node
  };

  void count_first(Record& record, const Nodes& nodes, Instant now);
  Record* find(const ledger::Hash& block);
  Record& find_or_add(const ledger::Hash& block, Way way, WallTime wall);

  std::function<void(Duration)> on_lead_;
  std::function<void(const Block&)> on_first_;
  std::deque<Record> records_;  // the newest first
  Totals totals_;
};

}  // namespace tessera::bridge

// The two sides of the logic that serves one node. That logic does no I/O and reads no clock.
// Neither side calls back before it returns.
#pragma once

#include <stdexcept>

#include "bridge/chain_view.h"
#include "bridge/services.h"
#include "client/client.h"

namespace tessera::bridge {

// Ends the connection to a node. It will connect again, and everything starts afresh.
class Hangup : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// What a relay that answers says that it holds.
struct RelayTip {
  wire::RelayId relay = 0;
  ledger::Hash tip;
  ledger::Work work;  // Zero unless it announces that tip.
};

// Why a node's block goes to the relays. Each has its own allowance.
enum class Errand : uint8_t { news, refill };

class NodePort {
 public:
  virtual ~NodePort() = default;
  virtual void send(std::string_view command, ByteView payload) = 0;
  // The node is about to ask for all of it.
  virtual void prepare(const ledger::BlockPtr& /*block*/) {}
  // Bytes given to send() that the node has not taken yet.
  virtual size_t backlog() const = 0;
};

class RelayPort {
 public:
  virtual ~RelayPort() = default;
  virtual const ChainView& chain() const = 0;
  virtual const ledger::ChainParams& params() const = 0;
  virtual const Services& services() const = 0;
  // Whether chain() is up to date, so that what it lacks, the relays lack too.
  virtual bool in_step() const = 0;
  // What chain() has, they may lack all the same.
  virtual const std::vector<RelayTip>& relay_tips() const = 0;

  // The body comes through Peer::on_block, or else Peer::on_unavailable is called.
  virtual void fetch(const ledger::Hash& block) = 0;
  // Asks for the headers below the root of chain(). If there are any, Peer::on_root follows.
  virtual void reach_back() = 0;
  // Whether pool software has given the bridge this block, which is on its way to the relays.
  virtual bool has_from_pool(const ledger::Hash& /*block*/) const { return false; }
  // A node has listed these. If one is the pool's, this returns the newest block of the pool's.
  virtual std::optional<ledger::Hash> find_pools_block(std::span<const ledger::Header> headers) = 0;
  // All nodes together, gone ones too, may have only so much on its way to the relays.
  virtual bool has_room_to_submit(Errand errand) const = 0;
  // The result comes through Peer::on_submitted. `in_order`: after this node's earlier blocks.
  virtual void submit(ledger::BlockPtr block, bool in_order, client::SubmitOptions options) = 0;
  // For a block that is nobody's news. The result comes through Peer::on_refilled.
  virtual void refill(ledger::BlockPtr block, client::SubmitOptions options) = 0;
  // Ends either, as timed out.
  virtual void withdraw(const ledger::Hash& block) = 0;
  // In place of asking the node as a peer. `announced`: it offered that, as it does to any peer.
  virtual void read_transaction(const ledger::Hash& txid, bool announced) = 0;
  // Whether to ask the node for a transaction. Only one node is asked for each.
  virtual bool claim_transaction(const ledger::Hash& txid) = 0;
  // It is private, since nothing shows that a node of --node-rpc has it.
  virtual void add_transaction(ledger::TxPtr transaction) = 0;
  // The node has processed a new tip, this long after the bridge had it.
  virtual void record_delay(Duration delay) = 0;
  // The node is being sent this block.
  virtual void record_sent(const ledger::Hash& block) = 0;
  // It has a block that it was not sent. `just_now`: it announced that, and was not asked.
  virtual void record_from_other_peer(const ledger::Hash& block, bool just_now) = 0;
  // For the operator. `problem` follows the node's name.
  virtual void warn(std::string_view problem) = 0;
};

}  // namespace tessera::bridge

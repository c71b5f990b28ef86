// The conversation with one node: the handshake, liveness and transactions. Blocks are the business
// of its BlockSender and its BlockCollector.
#pragma once

#include <set>

#include "bridge/block_collector.h"
#include "bridge/block_sender.h"

namespace tessera::bridge {

struct PeerOptions {
  bool dialled = false;  // The bridge connected to the node, and so speaks first.
  bool ask_mempool = false;
  uint64_t nonce = 0;  // The same for all of one bridge's peers, to notice a connection to itself.
};

// Every member may throw Hangup. Call advance() after each of the others, when the node has taken
// bytes, and about once a second.
class Peer {
 public:
  static constexpr Duration kHandshakeTime = 30s;
  static constexpr Duration kPingAfter = 60s;
  // Bitcoin's own limit: a node may be busy for minutes with a reorganisation or a flush.
  static constexpr Duration kSilenceLimit = 20min;

  Peer(NodePort& node, RelayPort& relays, const PeerOptions& options, Instant now, WallTime wall);

  void on_message(std::string_view command, Bytes payload, Instant now, WallTime wall);

  // The relays' tip moved at `now`.
  void on_tip(Instant now);
  void on_side_block(const ledger::Entry& entry);
  void on_block(const ledger::BlockPtr& block) { sender_.on_block(block); }
  void on_submitted(const client::SubmitResult& result, Instant now) {
    collector_.on_submitted(result, now);
  }

  void advance(Instant now);

  // Whether the handshake is done.
  bool ready() const { return ready_; }
  // The node's, once it has said.
  const std::optional<Version>& version() const { return version_; }

 private:
  void send_version(WallTime wall);
  void on_version(const Version& version, WallTime wall);
  void on_verack();
  Locator checked_chain(Locator locator);
  void on_inventory(const std::vector<Item>& items);
  void on_missing(const std::vector<Item>& items);
  void on_transaction(Bytes bytes);

  NodePort& node_;
  RelayPort& relays_;
  const PeerOptions options_;
  BlockSender sender_;
  BlockCollector collector_;

  std::optional<Version> version_;
  bool ready_ = false;
  bool warned_of_chain_ = false;
  const Instant started_;
  Instant heard_;
  Instant pinged_;
  std::set<ledger::Hash> asked_transactions_;
};

}  // namespace tessera::bridge

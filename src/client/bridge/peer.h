// The conversation with one node: the handshake and liveness, and which part each message is for.
#pragma once

#include "bridge/block_collector.h"
#include "bridge/block_sender.h"
#include "bridge/lag_watch.h"
#include "bridge/transaction_collector.h"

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
  void on_unavailable(const ledger::Hash& block) { sender_.on_unavailable(block); }
  void on_submitted(const client::SubmitResult& result, Instant now) {
    collector_.on_submitted(result, now);
  }

  void advance(Instant now);

  // Whether the handshake is done.
  bool ready() const { return ready_; }
  bool lags() const { return lag_.lags(); }
  // The node's, once it has said.
  const std::optional<Version>& version() const { return version_; }

 private:
  void send_version(WallTime wall);
  void on_version(const Version& version, WallTime wall);
  void on_verack();
  Locator checked_chain(Locator locator);
  void on_inventory(const std::vector<Item>& items);
  void on_missing(const std::vector<Item>& items, Instant now);
  void on_compact_block(ByteView payload);

  NodePort& node_;
  RelayPort& relays_;
  const PeerOptions options_;
  BlockSender sender_;
  BlockCollector collector_;
  TransactionCollector transactions_;
  LagWatch lag_;

  std::optional<Version> version_;
  bool ready_ = false;
  bool warned_of_chain_ = false;
  const Instant started_;
  Instant heard_;
  Instant pinged_;
};

}  // namespace tessera::bridge

// The conversation with one node: the handshake and liveness, and which part each message is for.
#pragma once

#include "bridge/block_collector.h"
#include "bridge/block_sender.h"
#include "bridge/lag_watch.h"
#include "bridge/refill.h"
#include "bridge/transaction_collector.h"
#include "bridge/transaction_offers.h"

namespace tessera::bridge {

struct PeerOptions {
  bool dialled = false;  // The bridge connected to the node, and so speaks first.
  bool ask_mempool = false;
  bool ask_for_transactions = false;  // See TransactionReader.
  uint64_t nonce = 0;  // The same for all of one bridge's peers, to notice a connection to itself.
  ledger::Height last_height = 0;  // of a node that is dialled, on its last connection
};

// Every member may throw Hangup. Call advance() after each of the others, when the node has taken
// bytes, and about once a second.
class Peer {
 public:
  static constexpr Duration kHandshakeTime = 30s;
  // For the relays to supply the headers that a node far behind needs.
  static constexpr Duration kReachBackTime = 8s;
  static constexpr Duration kPingAfter = 60s;
  // Bitcoin's own limit: a node may be busy for minutes with a reorganisation or a flush.
  static constexpr Duration kSilenceLimit = 20min;

  Peer(NodePort& node, RelayPort& relays, const PeerOptions& options, Instant now, WallTime wall);

  void on_message(std::string_view command, Bytes payload, Instant now);

  // The relays' tip moved at `now`.
  void on_tip(Instant now);
  void on_root(Instant now);
  void on_side_block(const ledger::Entry& entry);
  void on_block(const ledger::BlockPtr& block) { sender_.on_block(block); }
  void on_unavailable(const ledger::Hash& block) { sender_.on_unavailable(block); }
  // Returns whether that is its last result.
  bool on_submitted(const client::SubmitResult& result, Instant now) {
    return collector_.on_submitted(result, now);
  }
  void on_held_alone(const ledger::Hash& block) {
    collector_.on_held_alone(block);
    refill_.on_held_alone(block);
  }
  void on_withheld(const ledger::Hash& block) {
    collector_.on_withheld(block);
    refill_.on_withheld(block);
  }
  void on_refilled(const client::SubmitResult& result) { refill_.on_submitted(result); }
  void offer(std::span<const ledger::TxPtr> transactions) {
    if (takes_transactions()) offers_.offer(transactions);
  }

  void advance(Instant now);

  // Whether the handshake is done.
  bool ready() const { return ready_; }
  // Whether it has shown that it keeps a chain. Pool software may connect only to hear of blocks,
  // and then neither lags nor stands in for a node that has gone.
  bool is_node() const { return ready_ && keeps_chain_; }
  // Any other hangs up on a peer that announces one.
  bool takes_transactions() const {
    return is_node() && version_->wants_transactions && version_->has_witnesses();
  }
  // Whether it has been told that old blocks are lacking, and has not gone on since.
  bool may_have_refused() const;
  Instant last_heard() const { return heard_; }
  bool is_fetching(Instant now) const { return sender_.is_at_work(now); }
  bool lags() const { return is_node() && lag_.lags(); }
  // The most that the node has shown of the relays' chain, or has stated. Zero before its version.
  ledger::Height height() const;
  // The best block that the node has listed or announced, after its work. Both may be zero.
  std::pair<ledger::Work, ledger::Hash> tip() const {
    return {collector_.node_work(), collector_.node_tip()};
  }
  // The node's, once it has said.
  const std::optional<Version>& version() const { return version_; }

 private:
  // A request for what follows a locator of which no block is known.
  struct Stranded {
    Locator locator;
    bool wants_headers = false;
    Instant since;
  };

  void shake_hands(Instant now);
  void on_version(const Version& version);
  void begin();
  void on_locator(Locator locator, bool wants_headers, Instant now);
  void warn_if_stranded(Instant now);
  void on_inventory(const std::vector<Item>& items);
  void on_missing(const std::vector<Item>& items, Instant now);
  void on_compact_block(CompactBlock block, Instant now);
  void on_block_transactions(ByteView payload, Instant now);
  void on_headers(std::vector<ledger::Header> headers);
  void on_body(Bytes bytes, Instant now);
  void note_held(const ledger::Hash& block, bool just_now);

  NodePort& node_;
  RelayPort& relays_;
  const PeerOptions options_;
  BlockSender sender_;
  BlockCollector collector_;
  Refill refill_;
  TransactionCollector transactions_;
  TransactionOffers offers_{node_};
  LagWatch lag_;

  std::optional<Version> version_;
  bool sent_verack_ = false;
  bool heard_verack_ = false;
  bool ready_ = false;
  bool keeps_chain_ = options_.dialled;
  // What the relays held when the bridge sent its version, and whether it claimed every block.
  std::optional<uint64_t> held_;
  bool claimed_all_ = false;
  std::optional<Stranded> stranded_;
  bool warned_of_chain_ = false;
  const Instant started_;
  const WallTime started_wall_;
  Instant heard_;
  Instant pinged_;
};

}  // namespace tessera::bridge

// From the relays to one node: announces blocks, and answers the node's requests in their order.
//
// Bodies that the bridge no longer holds are fetched from the relays a window ahead of the node, so
// a node that is years behind costs no more memory than one that is an hour behind.
#pragma once

#include <map>

#include "bridge/ports.h"

namespace tessera::bridge {

class BlockSender {
 public:
  // Twice what Bitcoin Core asks of one peer at a time.
  static constexpr size_t kWindow = 32;
  // After this the node is better off asking its other peers, which only a hangup makes it do.
  static constexpr Duration kFetchPatience = 60s;

  BlockSender(NodePort& node, RelayPort& relays) : node_(node), relays_(relays) {}

  // From the node.
  void prefer_headers() { prefers_headers_ = true; }
  void on_getheaders(const Locator& locator);
  void on_getblocks(const Locator& locator);
  void on_getdata(const std::vector<Item>& items, Instant now);
  void on_pong(uint64_t nonce, Instant now);

  // From the relays. `since` is when the bridge had the tip, if its delay is to be measured.
  void announce_tip(std::optional<Instant> since);
  void announce_side_block(const ledger::Entry& entry);
  void on_block(const ledger::BlockPtr& block);

  // Sends what the node has room for. Throws Hangup.
  void advance(Instant now);

 private:
  struct Timing {
    ledger::Hash block;
    Instant since;
  };
  void announce(const std::vector<const ledger::Entry*>& entries);
  void send_inventory(const std::vector<const ledger::Entry*>& entries);
  void send_headers(const std::vector<const ledger::Entry*>& entries);
  void fill_window();
  void send_block(const Item& item, const ledger::Block& block);

  NodePort& node_;
  RelayPort& relays_;
  bool prefers_headers_ = false;
  const ledger::Entry* announced_ = nullptr;
  // The last block of a full answer to getblocks. A node asks for more only when told the tip.
  std::optional<ledger::Hash> continue_after_;

  std::deque<Item> requested_;
  std::map<ledger::Hash, ledger::BlockPtr> window_;  // Null while being fetched.
  Instant progressed_{};
  Instant refetched_{};
  std::deque<Timing> timings_;
};

}  // namespace tessera::bridge

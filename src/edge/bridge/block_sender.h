// From the relays to one node: announces blocks, and answers the node's requests.
//
// Bodies that the bridge no longer holds are fetched from the relays a window ahead of the node, so
// a node that is years behind costs no more memory than one that is an hour behind. Those are sent
// in the order asked. A new block goes ahead of them, unless it is the next in their chain.
//
// Only the tip is sent as a compact block, and only while the node has few of those unfinished.
#pragma once

#include <boost/circular_buffer.hpp>
#include <map>
#include <set>

#include "bridge/arrivals.h"
#include "bridge/compact_block.h"
#include "bridge/ports.h"

namespace tessera::bridge {

class BlockSender {
 public:
  // Twice what Bitcoin Core asks of one peer at a time.
  static constexpr size_t kWindow = 32;
  // bcoin hangs up at 16 that wait for their transactions. Bitcoin Core sends none deeper than 5.
  static constexpr size_t kMostUnfinishedCompact = 4;
  // After this the node is better off asking its other peers, which only a hangup makes it do.
  static constexpr Duration kFetchPatience = 60s;

  // `salt` makes the short ids of compact blocks unlike those of other senders.
  BlockSender(NodePort& node, RelayPort& relays, uint64_t salt)
      : node_(node), relays_(relays), salt_(salt) {}

  // From the node. All may throw Hangup.
  void prefer_headers() { prefers_headers_ = true; }
  void on_compact_mode(const CompactMode& mode);
  void on_getheaders(const Locator& locator);
  void on_getblocks(const Locator& locator);
  void on_getdata(const std::vector<Item>& items, Instant now);
  void on_missing_transactions(const MissingTransactions& missing, Instant now);
  void on_pong(uint64_t nonce, Instant now);

  // From the relays. `since` is when the bridge had the tip, if that is news to the node.
  void announce_tip(std::optional<Instant> since);
  // For a node that lags, unless it is at work. It may hold the tip as an orphan, and wait for
  // this.
  void repeat_tip(Instant now);
  void announce_side_block(const ledger::Entry& entry);
  void on_block(const ledger::BlockPtr& block);
  void on_unavailable(const ledger::Hash& block);
  // Fetches anew what has not come.
  void refetch(Instant now);

  // Sends what the node has room for. Throws Hangup.
  void advance(Instant now);

  // Whether the node has asked for blocks lately.
  bool is_at_work(Instant now) const;
  // Only for a block near the tip.
  bool has_sent(const ledger::Hash& block) const { return std::ranges::count(sent_, block) > 0; }

 private:
  struct Timing {
    ledger::Hash block;
    Instant since;
    std::optional<uint64_t> ping;  // The one whose pong ends it.
  };
  struct Slot {
    ledger::BlockPtr block;  // Null while being fetched.
    bool unavailable = false;

    bool is_settled() const { return block || unavailable; }
  };
  void announce(const std::vector<const ledger::Entry*>& entries);
  void send_inventory(const std::vector<const ledger::Entry*>& entries);
  void send_headers(const std::vector<const ledger::Entry*>& entries);
  void fill_window();
  void refuse(const Item& item);
  void send_block(const Item& item, const ledger::Block& block);
  Timing* timing_of(const ledger::Hash& block);
  bool may_send_compact(const ledger::Hash& block) const;
  void await_processing(const ledger::Hash& block, bool is_compact = false);

  NodePort& node_;
  RelayPort& relays_;
  const uint64_t salt_;
  bool prefers_headers_ = false;
  bool takes_whole_tips_ = false;  // as the last block that it was sent shows
  std::optional<CompactMode> compact_;
  std::optional<ledger::Hash> announced_;
  // The last block of a full answer to getblocks. A node asks for more only when told the tip.
  std::optional<ledger::Hash> continue_after_;

  std::deque<Item> requested_;
  ptrdiff_t ahead_ = 0;             // So many at its front have jumped the queue.
  std::set<ledger::Hash> in_turn_;  // The others.
  std::map<ledger::Hash, Slot> window_;
  Instant progressed_{};
  Instant refetched_{};
  Instant repeated_ = kLongAgo;
  bool warned_of_pruning_ = false;
  std::deque<Timing> timings_;
  uint64_t pings_ = 0;
  std::deque<uint64_t> unfinished_compact_;  // the ping behind each
  boost::circular_buffer<ledger::Hash> sent_{2 * Arrivals::kKept};
};

}  // namespace tessera::bridge

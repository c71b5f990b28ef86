// Both ports of a Peer, played by a test.
#pragma once

#include <set>

#include "bridge/peer.h"

namespace tessera::bridge {

struct Stage : NodePort, RelayPort {
  explicit Stage(const PeerOptions& options = {.ask_for_transactions = true, .nonce = 1})
      : peer(*this, *this, options, now, {}) {
    held.set_held(1, 0);
  }

  void send(std::string_view command, ByteView payload) override {
    sent[std::string(command)].emplace_back(payload.begin(), payload.end());
  }
  size_t backlog() const override { return unread_bytes; }

  const ChainView& chain() const override { return view; }
  const ledger::ChainParams& params() const override { return tree.params(); }
  const Services& services() const override { return held; }
  void reach_back() override { reached_back = true; }
  bool in_step() const override { return is_in_step; }
  void fetch(const ledger::Hash& block) override { fetched.push_back(block); }
  bool has_room_to_submit(Errand /*errand*/) const override { return has_room; }
  const std::vector<RelayTip>& relay_tips() const override { return tips; }
  void refill(ledger::BlockPtr block, client::SubmitOptions options) override {
    refilled.emplace_back(std::move(block), std::move(options));
  }
  void submit(ledger::BlockPtr block, bool in_order, client::SubmitOptions options) override {
    branches.push_back(std::move(options.branch));
    submitted.emplace_back(std::move(block), in_order);
  }
  void withdraw(const ledger::Hash& /*block*/) override {}
  std::optional<ledger::Hash> find_pools_block(std::span<const ledger::Header> headers) override {
    const auto is_pools = [&](const ledger::Header& each) { return each.hash() == pools_block; };
    return std::ranges::any_of(headers, is_pools) ? std::optional(pools_block) : std::nullopt;
  }
  void read_transaction(const ledger::Hash& txid, bool announced) override {
    read.emplace_back(txid, announced);
  }
  bool claim_transaction(const ledger::Hash& txid) override { return claimed.insert(txid).second; }
  void add_transaction(ledger::TxPtr transaction) override {
    transactions.push_back(transaction->txid());
  }
  void warn(std::string_view problem) override { warnings.emplace_back(problem); }
  void record_delay(Duration delay) override { delays.push_back(delay); }
  void record_sent(const ledger::Hash& /*block*/) override {}
  void record_from_other_peer(const ledger::Hash& block, bool just_now) override {
    from_other_peers.emplace_back(block, just_now);
  }

  // The relays' tip becomes this block, whose body the bridge does not hold.
  const ledger::Entry& extend(const ledger::Header& header) {
    tree.add(header, WallTime::max());
    view.set_tip(*tree.find(header.hash()));
    return view.tip();
  }

  // Passes a message to the peer, as the coordinator does.
  void say(std::string_view command, ByteView payload = {}) {
    peer.on_message(command, {payload.begin(), payload.end()}, now);
    peer.advance(now);
  }
  void shake_hands(uint64_t more_services = 0) {
    say("version",
        encode(Version{Version::kServesBlocks | Version::kServesWitnesses | more_services, 2}, {}));
    say("verack");
  }
  void wait(Duration time) { peer.advance(now += time); }
  // The payloads of this kind that the node was sent since the last call.
  std::vector<Bytes> take(const std::string& command) { return std::exchange(sent[command], {}); }

  ledger::HeaderTree tree{ledger::ChainParams::regtest()};
  ChainView view{*tree.root()};
  bool is_in_step = true;
  std::vector<RelayTip> tips;
  bool has_room = true;
  ledger::Hash pools_block;
  Services held;
  size_t unread_bytes = 0;
  Instant now{1h};

  std::map<std::string, std::vector<Bytes>> sent;
  std::vector<ledger::Hash> fetched;
  bool reached_back = false;
  std::vector<std::pair<ledger::BlockPtr, bool>> submitted;
  std::vector<client::BranchPtr> branches;  // of those
  std::deque<std::pair<ledger::BlockPtr, client::SubmitOptions>> refilled;
  std::vector<std::pair<ledger::Hash, bool>> read;
  std::set<ledger::Hash> claimed;
  std::vector<ledger::Hash> transactions;
  std::vector<Duration> delays;
  std::vector<std::pair<ledger::Hash, bool>> from_other_peers;
  std::vector<std::string> warnings;

  Peer peer;
};

}  // namespace tessera::bridge

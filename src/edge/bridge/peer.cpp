#include "bridge/peer.h"

#include <fmt/format.h>

#include "runner/screen.h"

namespace tessera::bridge {
namespace {

bool serves_all(uint64_t services) { return (services & Version::kServesBlocks) != 0; }

// Such a node hangs up on those who ask for an older block (BIP 159).
bool serves_only_recent(uint64_t services) {
  return !serves_all(services) && (services & Version::kServesRecentBlocks) != 0;
}

template <class T>
T or_hang_up(std::optional<T> parsed, std::string_view command) {
  if (!parsed) throw Hangup(fmt::format("its {} message is malformed", command));
  return std::move(*parsed);
}

}  // namespace

Peer::Peer(NodePort& node, RelayPort& relays, const PeerOptions& options, Instant now,
           WallTime wall)
    : node_(node),
      relays_(relays),
      options_(options),
      sender_(node, relays, options.nonce),
      collector_(node, relays),
      refill_(node, relays, options.nonce),
      transactions_(node, relays, options.ask_for_transactions),
      lag_(relays),
      started_(now),
      started_wall_(wall),
      heard_(now),
      pinged_(now) {}

void Peer::on_message(std::string_view command, Bytes payload, Instant now) {
  heard_ = now;
  if (command == "version") return on_version(or_hang_up(parse_version(payload), command));
  if (command == "verack" && version_) heard_verack_ = true;
  if (command == "sendheaders") return sender_.prefer_headers();
  if (command == "sendcmpct") {
    return sender_.on_compact_mode(or_hang_up(parse_compact_mode(payload), command));
  }
  if (!ready_) return;

  const auto items = [&] { return or_hang_up(parse_items(payload), command); };
  const auto locator = [&] { return or_hang_up(parse_locator(payload), command); };
  if (command == "ping") return node_.send("pong", bytes_of(Reader(payload).get<uint64_t>()));
  if (command == "pong") return sender_.on_pong(Reader(payload).get<uint64_t>(), now);
  if (command == "getheaders") return on_locator(locator(), true, now);
  if (command == "getblocks") return on_locator(locator(), false, now);
  if (command == "getdata") return sender_.on_getdata(offers_.on_getdata(items()), now);
  if (command == "inv") return on_inventory(items());
  if (command == "notfound") return on_missing(items(), now);
  if (command == "tx") return transactions_.on_transaction(std::move(payload), now);
  if (command == "cmpctblock")
    return on_compact_block(or_hang_up(parse_compact_block(payload), command), now);
  if (command == "blocktxn") return on_block_transactions(payload, now);
  if (command == "getblocktxn") {
    return sender_.on_missing_transactions(or_hang_up(parse_missing_transactions(payload), command),
                                           now);
  }
  if (command == "block") return on_body(std::move(payload), now);
  if (command == "headers") on_headers(or_hang_up(parse_headers(payload), command));
  // The protocol grows by messages that older peers ignore.
}

void Peer::on_version(const Version& version) {
  if (version_) throw Hangup("it sent its version twice");
  if (version.nonce == options_.nonce) throw Hangup("it is this bridge itself");
  version_ = version;
  keeps_chain_ |= static_cast<int32_t>(version.height) > 0;
}

// The bridge's version says what the relays hold, so it waits until that is known.
void Peer::shake_hands(Instant now) {
  if (now - started_ > kHandshakeTime) throw Hangup("it did not finish the handshake");
  const std::optional<uint64_t> truth = relays_.services().truth();
  if (!held_ && truth && (options_.dialled || version_)) {
    const uint64_t services = relays_.services().for_node(
        version_.value_or(Version{.agent = "", .height = options_.last_height}));
    held_ = truth;
    claimed_all_ = serves_all(services);
    const Version version{services, options_.nonce, std::string(kAgent),
                          relays_.chain().tip().height};
    node_.send("version",
               encode(version, started_wall_ + floor<std::chrono::seconds>(now - started_)));
  }
  if (held_ && version_ && !std::exchange(sent_verack_, true)) node_.send("verack", {});
  if (sent_verack_ && heard_verack_) begin();
}

bool Peer::may_have_refused() const {
  return !options_.dialled && sent_verack_ && !claimed_all_ && !heard_verack_;
}

ledger::Height Peer::height() const {
  const ledger::Entry* shown = &relays_.chain().tip();
  while (shown != nullptr && shown->work > collector_.node_work()) shown = shown->parent;
  const int32_t stated = version_ ? static_cast<int32_t>(version_->height) : 0;
  return std::max<ledger::Height>(std::max(stated, 0), shown != nullptr ? shown->height : 0);
}

void Peer::begin() {
  ready_ = true;
  if (version_->protocol >= Version::kWithSendHeaders) node_.send("sendheaders", {});
  // Bitcoin Core sends such a peer each new block before it has validated that.
  if (version_->protocol >= Version::kWithCompactBlocks && version_->has_witnesses()) {
    node_.send("sendcmpct", encode(CompactMode{.high_bandwidth = true}));
  }
  if (!version_->has_witnesses()) {
    collector_.do_without_witnesses();
    refill_.do_without_witnesses();
  }
  if (serves_only_recent(version_->services)) refill_.do_with_recent_blocks();
  // A node that does not offer this hangs up on those who ask.
  if (options_.ask_mempool && (version_->services & Version::kAnswersMempool) != 0) {
    transactions_.ask_for_mempool();
  }
  sender_.announce_tip(std::nullopt);
}

void Peer::on_locator(Locator locator, bool wants_headers, Instant now) {
  wants_headers ? sender_.on_getheaders(locator) : sender_.on_getblocks(locator);
  keeps_chain_ |= !locator.hashes.empty();
  const Instant since = stranded_ ? stranded_->since : now;
  stranded_.reset();
  if (locator.hashes.empty() || relays_.chain().shared(locator) != nullptr) return;
  stranded_ = {std::move(locator), wants_headers, since};
  relays_.reach_back();
}

void Peer::on_root(Instant now) {
  collector_.on_root();
  lag_.reset();
  sender_.refetch(now);
  if (stranded_) on_locator(stranded_->locator, stranded_->wants_headers, now);
}

// A node's locator reaches back to its genesis block.
void Peer::warn_if_stranded(Instant now) {
  if (!stranded_ || warned_of_chain_) return;
  const ledger::Height root = relays_.chain().root().height;
  if (root > 0 && now - stranded_->since < kReachBackTime) return;
  warned_of_chain_ = true;
  relays_.warn(
      root == 0
          ? "shares no block with the relays: it is on another chain than the roster's"
          : fmt::format("is on another chain than the roster's, or below height {}, and the relays "
                        "have not supplied the headers before that",
                        root));
}

void Peer::on_inventory(const std::vector<Item>& items) {
  for (const Item& item : items) {
    if (item.kind() == Item::kBlock) {
      note_held(item.hash, true);
      collector_.on_announced(item.hash);
    }
    if (item.kind() == Item::kTransaction && version_->has_witnesses())
      transactions_.on_announced(item.hash);
  }
}

void Peer::on_missing(const std::vector<Item>& items, Instant now) {
  for (const Item& item : items) {
    transactions_.on_missing(item.hash, now);
    collector_.on_missing(item.hash);
    refill_.on_missing(item.hash);
  }
}

void Peer::on_compact_block(CompactBlock block, Instant now) {
  const ledger::Header header = block.header;
  if (!block.missing.positions.empty()) {
    collector_.on_compact(std::move(block));
    return on_headers({header});
  }
  // It is whole, and a node may hang up on a request for no transactions.
  const bool is_next = relays_.chain().find(header.parent) != nullptr;
  if (is_next && ledger::has_claimed_work(header, header.hash(), relays_.params()))
    on_body(block.join({}).value(), now);
  on_headers({header});
}

void Peer::on_block_transactions(ByteView payload, Instant now) {
  if (std::optional<Bytes> bytes = collector_.on_transactions(payload))
    on_body(std::move(*bytes), now);
}

void Peer::on_headers(std::vector<ledger::Header> headers) {
  for (const ledger::Header& header : headers) {
    if (!ledger::has_claimed_work(header, header.hash(), relays_.params())) {
      throw Hangup("its headers lack the work that the roster's chain demands");
    }
  }
  keeps_chain_ |= version_->has_witnesses();
  if (refill_.on_scouted(headers) || collector_.on_scouted(headers)) return;
  const bool for_refill = refill_.on_headers(headers);
  if (!headers.empty()) {
    note_held(headers.back().hash(), !for_refill && !collector_.awaits_headers());
    if (for_refill && relays_.chain().find(headers.front().parent) == nullptr) return;
  }
  if (serves_only_recent(version_->services)) {
    const auto first_new = std::ranges::find_if(headers, [&](const ledger::Header& header) {
      return relays_.chain().find(header.hash()) == nullptr;
    });
    if (std::cmp_greater(headers.end() - first_new, Version::kRecentBlocks))
      headers.erase(first_new, headers.end());
  }
  collector_.on_headers(headers);
}

void Peer::on_body(Bytes bytes, Instant now) {
  const ledger::ParsedBlock parsed =
      ledger::parse_block(std::move(bytes), {}, relays_.params().witness_time);
  // It is all that such a node has of a block with witnesses, and of no use to the relays.
  if (parsed.fault == ledger::BodyFault::wrong_witness_commitment && !version_->has_witnesses()) {
    return on_missing({{Item::kBlock, Reader(parsed.refused).get<ledger::Header>().hash()}}, now);
  }
  if (!parsed.block) {
    throw Hangup(
        fmt::format("it sent a bad block: {}", runner::screen(parsed, relays_.params()).value()));
  }
  if (!refill_.on_block(parsed.block, now) || collector_.awaits(parsed.block->hash())) {
    collector_.on_block(parsed.block, now);
  }
}

void Peer::note_held(const ledger::Hash& block, bool just_now) {
  keeps_chain_ = true;
  // What it had when it connected, it may have had from this bridge's last run.
  const ledger::Entry* entry = relays_.chain().find(block);
  if (entry != nullptr && !just_now &&
      std::cmp_less_equal(entry->height, static_cast<int32_t>(version_->height)))
    return;
  if (!sender_.has_sent(block)) relays_.record_from_other_peer(block, just_now);
}

void Peer::on_tip(Instant now) {
  if (!ready_) return;
  const bool is_news = collector_.node_work() < relays_.chain().tip().work;
  sender_.announce_tip(is_news ? std::optional(now) : std::nullopt);
}

void Peer::on_side_block(const ledger::Entry& entry) {
  if (ready_) sender_.announce_side_block(entry);
}

void Peer::advance(Instant now) {
  if (!ready_) shake_hands(now);
  if (!ready_) return;
  // Bitcoin Core dials again only after a minute, so a gain waits for the end of a download.
  const uint64_t truth = relays_.services().truth().value();
  if (*held_ != truth && ((*held_ & ~truth) != 0 || !is_fetching(now))) {
    throw Hangup(
        "the relays hold other blocks than it was told, and it learns that by connecting again");
  }
  warn_if_stranded(now);
  if (now - heard_ > kSilenceLimit) throw Hangup("it has fallen silent");
  if (now - pinged_ >= kPingAfter) {
    pinged_ = now;
    node_.send("ping", bytes_of(options_.nonce));
  }
  sender_.advance(now);
  if (lag_.advance(collector_.node_work(), is_node(), now)) collector_.compare_soon();
  if (lag_.lags()) sender_.repeat_tip(now);
  if (!claimed_all_ && lags() && !is_fetching(now) && relays_.services().truth_strands(height())) {
    throw Hangup(
        "it fetches nothing from a peer that lacks old blocks, and is told of those that it needs "
        "when it connects again");
  }
  collector_.advance(now);
  refill_.advance(collector_.base_of_news(), now);
  transactions_.advance(now);
}

}  // namespace tessera::bridge

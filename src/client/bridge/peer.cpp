#include "bridge/peer.h"

#include <fmt/format.h>

namespace tessera::bridge {
namespace {

constexpr std::string_view kAgent = "/tessera-bridge/";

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
      transactions_(node, relays),
      lag_(relays),
      started_(now),
      heard_(now),
      pinged_(now) {
  if (options_.dialled) send_version(wall);
}

void Peer::on_message(std::string_view command, Bytes payload, Instant now, WallTime wall) {
  heard_ = now;
  if (command == "version") return on_version(or_hang_up(parse_version(payload), command), wall);
  if (command == "verack") return on_verack();
  if (command == "sendheaders") return sender_.prefer_headers();
  if (command == "sendcmpct") {
    return sender_.on_compact_mode(or_hang_up(parse_compact_mode(payload), command));
  }
  if (!ready_) return;

  const auto items = [&] { return or_hang_up(parse_items(payload), command); };
  const auto locator = [&] { return checked_chain(or_hang_up(parse_locator(payload), command)); };
  if (command == "ping") return node_.send("pong", bytes_of(Reader(payload).get<uint64_t>()));
  if (command == "pong") return sender_.on_pong(Reader(payload).get<uint64_t>(), now);
  if (command == "getheaders") return sender_.on_getheaders(locator());
  if (command == "getblocks") return sender_.on_getblocks(locator());
  if (command == "getdata") return sender_.on_getdata(items(), now);
  if (command == "inv") return on_inventory(items());
  if (command == "notfound") return on_missing(items(), now);
  if (command == "tx") return transactions_.on_transaction(std::move(payload), now);
  if (command == "cmpctblock") return on_compact_block(payload);
  if (command == "getblocktxn") {
    return sender_.on_missing_transactions(or_hang_up(parse_missing_transactions(payload), command),
                                           now);
  }
  if (command == "block") return collector_.on_block(std::move(payload), now);
  if (command == "headers") collector_.on_headers(or_hang_up(parse_headers(payload), command));
  // The protocol grows by messages that older peers ignore.
}

void Peer::send_version(WallTime wall) {
  node_.send("version",
             encode(Version{Version::kServesBlocks | Version::kServesWitnesses, options_.nonce,
                            std::string(kAgent), relays_.chain().tip().height},
                    wall));
}

void Peer::on_version(const Version& version, WallTime wall) {
  if (version_) throw Hangup("it sent its version twice");
  if (version.nonce == options_.nonce) throw Hangup("it is this bridge itself");
  version_ = version;
  if (!options_.dialled) send_version(wall);
  node_.send("verack", {});
}

void Peer::on_verack() {
  if (!version_ || std::exchange(ready_, true)) return;
  node_.send("sendheaders", {});
  // The bridge serves compact blocks, and takes whole ones: a node is near.
  node_.send("sendcmpct", encode(CompactMode{}));
  // A node that does not offer this hangs up on those who ask.
  if (options_.ask_mempool && (version_->services & Version::kAnswersMempool) != 0) {
    transactions_.ask_for_mempool();
  }
  sender_.announce_tip(std::nullopt);
}

// A node's locator reaches back to its genesis block.
Locator Peer::checked_chain(Locator locator) {
  const auto is_known = [&](const ledger::Hash& hash) { return relays_.chain().find(hash); };
  if (!locator.hashes.empty() && std::ranges::none_of(locator.hashes, is_known) &&
      !std::exchange(warned_of_chain_, true)) {
    relays_.warn(
        "shares no block with the relays: it is on another chain than the roster's, or has not "
        "reached the roster's snapshot");
  }
  return locator;
}

void Peer::on_inventory(const std::vector<Item>& items) {
  const bool has_witnesses = (version_->services & Version::kServesWitnesses) != 0;
  for (const Item& item : items) {
    if (item.kind() == Item::kBlock) collector_.on_announced(item.hash);
    if (item.kind() == Item::kTransaction && has_witnesses) transactions_.on_announced(item.hash);
  }
}

void Peer::on_missing(const std::vector<Item>& items, Instant now) {
  for (const Item& item : items) {
    transactions_.on_missing(item.hash, now);
    collector_.on_missing(item.hash);
  }
}

// The bridge asks for none, so it is only an announcement.
void Peer::on_compact_block(ByteView payload) {
  Reader in(payload);
  const auto header = in.get<ledger::Header>();
  if (!in.ok()) throw Hangup("its cmpctblock message is malformed");
  collector_.on_headers({header});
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
  if (!ready_) {
    if (now - started_ > kHandshakeTime) throw Hangup("it did not finish the handshake");
    return;
  }
  if (now - heard_ > kSilenceLimit) throw Hangup("it has fallen silent");
  if (now - pinged_ >= kPingAfter) {
    pinged_ = now;
    node_.send("ping", bytes_of(options_.nonce));
  }
  sender_.advance(now);
  if (lag_.advance(collector_.node_work(), now)) collector_.compare_soon();
  collector_.advance(now);
  transactions_.advance(now);
}

}  // namespace tessera::bridge

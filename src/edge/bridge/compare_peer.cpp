#include "bridge/compare_peer.h"

#include <spdlog/spdlog.h>

#include "bridge/peer.h"

namespace tessera::bridge {

ComparePeer::ComparePeer(boost::asio::io_context& io, const monitor::HostPort& address, Magic magic,
                         uint64_t nonce, OnLead on_lead)
    : magic_(magic),
      nonce_(nonce),
      on_lead_(std::move(on_lead)),
      dialler_(io, address, std::bind_front(&ComparePeer::adopt, this)) {}

ComparePeer::~ComparePeer() {
  if (link_) link_->close();
}

void ComparePeer::adopt(Socket socket) {
  const auto on_each = [this](std::string_view command, const Bytes& payload) {
    try {
      on_message(command, payload);
    } catch (const Hangup& hangup) {
      hang_up(hangup.what());
    }
  };
  heard_ = pinged_ = monotonic_now();
  link_ = std::make_shared<MessageStream>(std::move(socket), magic_, kMaxMessageBytes);
  link_->start({on_each, [] {}, std::bind_front(&ComparePeer::hang_up, this)});
  Version version{.nonce = nonce_, .agent = std::string(kAgent), .wants_transactions = false};
  link_->send("version", encode(version, wall_now()));
}

void ComparePeer::hang_up(const std::string& reason) {
  spdlog::warn("the peer to compare with, {}, is disconnected: {}", dialler_.address().text(),
               reason);
  std::exchange(link_, nullptr)->close();
  ready_ = false;
  dialler_.redial();
}

void ComparePeer::on_message(std::string_view command, ByteView payload) {
  heard_ = monotonic_now();
  if (command == "version") {
    link_->send("verack", {});
  } else if (command == "verack" && !std::exchange(ready_, true)) {
    spdlog::info("the peer to compare with, {}, is connected", dialler_.address().text());
  } else if (command == "ping") {
    link_->send("pong", bytes_of(Reader(payload).get<uint64_t>()));
  } else if (command == "getheaders") {
    link_->send("headers", encode(std::vector<ledger::Header>{}));
  } else if (command == "cmpctblock") {
    note(from_node_, Reader(payload).get<ledger::Header>().hash(), heard_);
  } else if (command == "headers") {
    for (const ledger::Header& header :
         parse_headers(payload).value_or(std::vector<ledger::Header>{}))
      note(from_node_, header.hash(), heard_);
  } else if (command == "inv") {
    for (const Item& item : parse_items(payload).value_or(std::vector<Item>{})) {
      if (item.kind() == Item::kBlock) note(from_node_, item.hash, heard_);
    }
  }
}

void ComparePeer::note(Heard& side, const ledger::Hash& block, Instant when) {
  const auto time_at = [&](const Heard& heard) {
    const auto found = std::ranges::find(heard, block, &Heard::value_type::first);
    return found == heard.end() ? std::nullopt : std::optional(found->second);
  };
  if (time_at(side) || (!ready_ && !time_at(from_node_))) return;
  side.push_back({block, when});
  const std::optional<Instant> node = time_at(from_node_);
  const std::optional<Instant> relays = time_at(from_relays_);
  if (node && relays) on_lead_(block, *node - *relays);
}

void ComparePeer::on_relays_tip(const ledger::Hash& block, Instant when) {
  note(from_relays_, block, when);
}

void ComparePeer::advance(Instant now) try {
  if (!link_) return;
  if (now - heard_ > (ready_ ? Peer::kSilenceLimit : Peer::kHandshakeTime))
    throw Hangup("it has fallen silent");
  if (now - pinged_ < Peer::kPingAfter) return;
  pinged_ = now;
  link_->send("ping", bytes_of(nonce_));
} catch (const Hangup& hangup) {
  hang_up(hangup.what());
}

}  // namespace tessera::bridge

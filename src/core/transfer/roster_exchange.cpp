#include "transfer/roster_exchange.h"

namespace tessera::transfer {
namespace {

using wire::RosterPiece;
using Then = RosterPiece::Then;

// In one answer. The first holds an edition of 30 relays, and the second a list of 400 pools.
constexpr uint32_t kPiecesToClient = 4;
constexpr uint32_t kPiecesToPeer = 16;

}  // namespace

uint32_t send_roster(wire::Channel& channel, const wire::Roster& roster,
                     const wire::AskRoster& ask) {
  if (ask.serial == 0 || ask.serial > roster.serial()) return 0;
  const bool newest = ask.serial == roster.serial();
  Bytes pools;
  ByteView whole = roster.editions[ask.serial - 1];
  if (ask.part != wire::RosterPart::edition) {
    if (channel.to_client || !newest) return 0;
    whole = pools = wire::signed_pool_list(roster);
  }
  const uint32_t most = channel.to_client ? kPiecesToClient : kPiecesToPeer;
  uint32_t sent = 0;
  for (wire::AskRoster place = ask; place.offset < whole.size() && sent < most;
       place.offset += RosterPiece::kBytes) {
    const ByteView rest = whole.subspan(place.offset);
    Then then = ++sent < most ? Then::more_follow : Then::ask_again;
    if (rest.size() <= RosterPiece::kBytes) then = newest ? Then::done : Then::next_serial;
    channel.send(RosterPiece{place, then, rest.first(std::min(rest.size(), RosterPiece::kBytes))});
  }
  return sent;
}

RosterFetch::RosterFetch(wire::RosterPtr held, bool needs_pools) : needs_pools_(needs_pools) {
  hold(std::move(held));
}

void RosterFetch::hold(wire::RosterPtr roster) {
  newest_ = std::move(roster);
  if (newest_->editions.empty()) return;
  newest_id_ = wire::Edition::last_of(*newest_).id();
  lacks_pools_ = needs_pools_ && wire::signed_pool_list(*newest_).empty();
}

uint32_t RosterFetch::serial_of(Part part) const {
  return newest_->serial() + (part == Part::edition ? 1 : 0);
}

void RosterFetch::ask(HolderId holder, wire::Channel& channel) {
  ask_for(Part::edition, holder, channel);
  if (lacks_pools_) ask_for(Part::pools, holder, channel);
}

std::optional<wire::AskNextRoster> RosterFetch::first_question(HolderId relay) {
  if (needs_pools_ || !is_relay(relay) || !transfers_[{relay, Part::edition}].empty())
    return std::nullopt;
  return wire::AskNextRoster{newest_->serial(), newest_id_};
}

void RosterFetch::ask_for(Part part, HolderId holder, wire::Channel& channel) {
  if (const auto first = first_question(holder)) return channel.send(*first);
  const auto offset = static_cast<uint32_t>(transfers_[{holder, part}].size());
  channel.send(wire::AskRoster{serial_of(part), part, offset});
}

bool RosterFetch::on_piece(HolderId holder, wire::Channel& channel, const RosterPiece& piece) {
  const auto& [serial, part, offset] = piece.place;
  // A relay also sends unasked, to a client that has lost it.
  if (!needs_pools_ && is_relay(holder) && part == Part::edition)
    transfers_.try_emplace({holder, part});
  const auto found = transfers_.find({holder, part});
  if (found == transfers_.end() || serial != serial_of(part) || offset != found->second.size()) {
    return false;
  }
  Bytes& bytes = found->second;
  append(bytes, piece.bytes);
  if (piece.then == Then::more_follow || piece.then == Then::ask_again) {
    const size_t most = part == Part::edition ? wire::kMaxEditionBytes : wire::kMaxPoolListBytes;
    if (piece.bytes.size() < RosterPiece::kBytes || bytes.size() >= most) {
      transfers_.erase(found);
    } else if (piece.then == Then::ask_again) {
      ask_for(part, holder, channel);
    }
    return false;
  }
  if (!accept(holder, part, transfers_.extract(found).mapped())) return false;
  if (piece.then == Then::done && !lacks_pools_) return true;
  ask_for(piece.then == Then::done ? Part::pools : Part::edition, holder, channel);
  return false;
}

// A relay's peers are its only backup, so it takes from half of them what nothing else links.
bool RosterFetch::is_vouched_for(HolderId holder, ByteView edition) {
  const std::optional<wire::Edition> parsed = wire::Edition::parse(edition);
  if (!needs_pools_ || !parsed) return false;
  const ledger::Hash hash = given_[holder] = ledger::sha256(parsed->content);
  const size_t agree = std::ranges::count_if(given_, [&](auto& by) { return by.second == hash; });
  return 2 * agree >= newest_->relays.size() - 1;
}

bool RosterFetch::accept(HolderId holder, Part part, ByteView bytes) {
  auto next = std::make_shared<wire::Roster>(*newest_);
  if (part == Part::pools) {
    if (!wire::is_signed_pool_list(*next, bytes)) return false;
    append(next->pool_lists.emplace_back(), bytes);
  } else if (!wire::take_edition(*next, bytes, is_vouched_for(holder, bytes))) {
    return false;
  }
  hold(std::move(next));
  if (!lacks_pools_) untaken_ = newest_;
  transfers_.clear();
  return true;
}

}  // namespace tessera::transfer

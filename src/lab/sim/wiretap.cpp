#include "sim/wiretap.h"

#include "sim/forger.h"
#include "sim/world.h"
#include "transfer/coding/page.h"
#include "wire/carried.h"
#include "wire/catalogue.h"
#include "wire/neighbour_messages.h"
#include "wire/signed_pages.h"
#include "wire/small_blocks.h"

namespace tessera::sim {
namespace {

std::optional<wire::PageList> pages_listed_in(const Packet& packet) {
  if (const auto pages = sealed_message<wire::SignedPages>(packet)) return pages->push.list;
  const auto push = sealed_message<wire::PagePush>(packet);
  return push ? push->list : sealed_message<wire::PageList>(packet);
}

}  // namespace

// Once for each block is enough, since a block is valid for good or not at all.
void Wiretap::served(HostId host, const ledger::Hash& block, const char* how) {
  if (!served_.insert(block).second) return;
  observer_.add({.kind = check::Record::Kind::served,
                 .who = static_cast<uint32_t>(host),
                 .block = block,
                 .reason = how});
}

void Wiretap::note_request(const Packet& packet) {
  for (const wire::Type type : {wire::Type::request, wire::Type::archive_request}) {
    const auto request = sealed_message<wire::Request>(packet, type);
    if (request && !request->withdraws()) requests_[request->token] = request->block;
  }
}

void Wiretap::on_packet(const Packet& packet) {
  const size_t relays = world_.relays.size();
  if (const auto carried = wire::Carried::split(packet.bytes); carried && !carried->is_upload()) {
    note_request({.bytes = {carried->rest.begin(), carried->rest.end()}});
  }
  if (packet.from >= relays) note_request(packet);
  if (packet.to < relays) return;
  if (packet.from < relays) {
    if (const auto answer = sealed_message<wire::Attested>(packet)) {
      attested_.try_emplace(wire::peek<wire::Attestation>(answer->attestation).value().root,
                            world_.now());
    }
    return on_served(packet);
  }
  const ClientHost* sender = world_.client_at(packet.from);
  if (sender != nullptr && !sender->rogue()) on_neighbour_packet(*sender, packet);
}

void Wiretap::on_neighbour_packet(const ClientHost& sender, const Packet& packet) {
  if (sender.spec().pool_key && packet.source != sender.locals().front()) {
    observer_.add(
        {.kind = check::Record::Kind::exposed, .reason = "a neighbour its second address"}, sender);
  }
  if (!sender.spec().serves_mbit || packet.source != sender.serving_port()) return;
  on_served(packet);
  if (const auto have = sealed_message<wire::Have>(packet)) {
    const auto said = wire::peek<wire::Announcement>(have->announcement).value();
    if (!is_signed_lie(have->announcement))
      served(packet.from, said.holdings.tip.header.hash(), "passed on");
  }
}

// Work is cheap here, so a header that a relay has garbled and signed may have it by chance. No
// client can tell that from the header of a block that is on its way.
bool Wiretap::is_signed_lie(ByteView announcement) const {
  const ledger::Header tip =
      wire::peek<wire::Announcement>(announcement).value().holdings.tip.header;
  if (world_.blocks.find(tip.hash()) != nullptr) return false;
  const auto said = wire::verify<wire::Announcement>(announcement, *world_.roster);
  return said && observer_.lies(said->relay) &&
         ledger::has_claimed_work(tip, tip.hash(), world_.blocks.params());
}

void Wiretap::on_served(const Packet& packet) {
  if (wire::type_of(packet.bytes) == wire::Type::data) {
    Reader in(wire::unsealed_payload(packet.bytes));
    wire::DataHeader header;
    wire::decode(in, header);
    const auto asked = requests_.find(header.token);
    if (asked != requests_.end() && !pages_.contains(asked->second))
      served(packet.from, asked->second, "served");
  } else if (const auto list = pages_listed_in(packet)) {
    // No block can have a page's header.
    for (const wire::PageInfo& page : list->pages)
      pages_.insert(transfer::block_info(page).header.hash());
  } else if (const auto said = sealed_message<wire::Description>(packet)) {
    if (said->held) served(packet.from, said->block, "described");
  } else if (const auto some = sealed_message<wire::Descriptions>(packet)) {
    for (const wire::Description& each : some->held) served(packet.from, each.block, "described");
  } else if (const auto slice = sealed_message<wire::BlockSlice>(packet)) {
    for (const auto& start : slice->starts) served(packet.from, start.block, "served");
  } else if (const auto page = sealed_message<wire::Headers>(packet)) {
    for (const ledger::Header& header : page->headers) served(packet.from, header.hash(), "listed");
  }
}

}  // namespace tessera::sim

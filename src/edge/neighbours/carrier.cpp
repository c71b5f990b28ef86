#include "neighbours/carrier.h"

#include "transfer/coding/packer.h"
#include "wire/by_stream.h"
#include "wire/dispatch.h"

namespace tessera::neighbours {
namespace {

// One offer has faded to this after 9 s, in which the slowest blind push of a full block ends.
constexpr double kLeastOffered = 0.01;
constexpr wire::Network kPassedOn = wire::kIpv4Network << 1;
// The first relay to get it may die.
constexpr int64_t kCopies = 2;
// For each of eight relays two samples of 10 KB, and as much in offers.
constexpr int64_t kRoomBesideCopies = 320'000;
constexpr int kSidestepsPerLongShot = 8;
constexpr Duration kShortestPause = 1500ms;

// By work, since an easier branch is longer.
bool is_within_a_window(const ledger::Entry& tip, const ledger::Entry& parent,
                        const ledger::Header& header) {
  return parent.work >= tip.work ||
         (tip.work - parent.work).approximate() <
             wire::kForkWindow * ledger::work_of(header.bits).approximate();
}

// The relays in reach have their best chain, and take no side block below the window.
bool may_be_lost(const ledger::Entry& block, const RelaysTip& relays) {
  if (block.work > relays.work) return true;
  return relays.entry != nullptr && block.parent != nullptr &&
         is_within_a_window(*relays.entry, *block.parent, block.header) &&
         ledger::HeaderTree::ancestor(relays.entry, block.height) != &block;
}

// The same at every hop.
uint64_t mark_on_the_way(const wire::Carried& carried, const Hop& hop) {
  wire::CarriedHead head = carried.head;
  head.way.carriers = 0;
  const wire::Endpoint& to = hop.path.remote;
  return wire::siphash({wire::siphash({wire::network_of(to), to.port}, bytes_of(head)), 0},
                       carried.rest);
}

// A relay takes a datagram only in the name of an address that it could answer. A sign of life
// needs no answer, so toward a relay that lacks the sender's family it goes in the name of no host.
wire::Endpoint name_of_sender(const wire::Endpoint& sender, const wire::Carried& carried,
                              const wire::Roster& roster) {
  const wire::RosterRelay* relay = roster.find(carried.head.way.relay);
  const auto is_alike = [&](const wire::Endpoint& each) {
    return is_ipv4(each) == is_ipv4(sender);
  };
  if (carried.is_upload() || wire::type_of(carried.rest) != wire::Type::alive || relay == nullptr ||
      std::ranges::any_of(relay->addresses, is_alike))
    return sender;
  return is_ipv4(sender) ? wire::Endpoint{} : wire::stand_in(0, 0);
}

}  // namespace

// Its parent may be on the way too.
bool Carrier::has_unheard_work(const ledger::Header& header) const {
  const ledger::Hash hash = header.hash();
  return setup_.tree.find(hash) == nullptr &&
         ledger::has_claimed_work(header, hash, setup_.roster->chain) &&
         (setup_.tree.check(header, WallTime::max()) == ledger::HeaderVerdict::ok ||
          ledger::comparable_work(header, setup_.host.tip().header));
}

bool Carrier::is_new(const ledger::Header& header) const {
  const ledger::Entry* parent = setup_.tree.find(header.parent);
  const bool connects = parent != nullptr
                            ? is_within_a_window(setup_.host.tip(), *parent, header)
                            : std::ranges::count(rooms_, header.parent, &Room::block) > 0;
  return connects && has_unheard_work(header);
}

// Returns the room that pays for it, if any.
Carrier::Room* Carrier::on_question(const wire::Sealed& sealed, wire::Network network,
                                    Instant now) {
  Room* room = nullptr;
  wire::dispatch(sealed, [&](const wire::Offer& offer) {
    const ledger::Header& header = offer.info.header;
    if (offer.data_follows) set_open(network, false);
    const ledger::Hash hash = header.hash();
    const ledger::Entry* known = setup_.tree.find(hash);
    if (known != nullptr ? !may_be_lost(*known, setup_.host.relays_tip())
                         : !has_unheard_work(header))
      return;
    offers_.charge(network, 1, now);
    if (known != nullptr) return;
    auto found = std::ranges::find(rooms_, hash, &Room::block);
    if (found == rooms_.end()) {
      if (!is_new(header) || !transfer::plausible(offer.info, setup_.roster->chain)) return;
      rooms_.push_front({hash, network, kCopies * offer.info.body_bytes + kRoomBesideCopies});
      found = rooms_.begin();
    }
    if (found->network == network && found->bytes > 0) room = &*found;
  });
  if (room != nullptr) set_open(network, true);
  return room;
}

void Carrier::set_open(wire::Network network, bool open) {
  for (Room& room : rooms_) {
    if (room.network == network) room.open = open;
  }
}

// An upload does not name its block, so any open room of its network will do.
Carrier::Room* Carrier::room_of(wire::Network network) {
  const auto found = std::ranges::find_if(rooms_, [&](Room& room) {
    if (room.network != network || !room.open || room.bytes <= 0) return false;
    if (setup_.tree.find(room.block) != nullptr) room.bytes = 0;
    return room.bytes > 0;
  });
  return found != rooms_.end() ? &*found : nullptr;
}

std::optional<Hop> Carrier::next_hop(const wire::Path& from, const wire::Carried& carried,
                                     Instant now) const {
  // Split horizon: two servers that have chosen each other would pass it back and forth. The first
  // sends from another port than it serves at.
  const auto leads_back = [&](const wire::Path& path) {
    return std::ranges::equal(path.remote.address, from.remote.address);
  };
  const std::optional<Hop> usual = setup_.host.hop_toward(carried.head, from.remote, now);
  if (!usual) return std::nullopt;
  if (carried.sidestep == 0)
    return usual->is_relay || !leads_back(usual->path) ? usual : std::nullopt;

  const auto others_that = [&](bool answer) {
    std::vector<wire::Path> paths = setup_.host.neighbour_paths(answer);
    std::erase_if(paths,
                  [&](const wire::Path& each) { return leads_back(each) || each == usual->path; });
    return paths;
  };
  const bool knows_a_way = setup_.host.ways().nearness(carried.head.way.relay) > 0;
  const bool heard = knows_a_way == (carried.sidestep % kSidestepsPerLongShot != 0);
  std::vector<wire::Path> others = others_that(heard);
  if (others.empty()) others = others_that(!heard);
  if (others.empty()) return std::nullopt;
  // By lot, so that one that comes or goes changes no other's numbers.
  return Hop{std::ranges::min(others, {}, [&](const wire::Path& each) {
    return wire::siphash({carried.sidestep, wire::network_of(from.remote)}, bytes_of(each.remote));
  })};
}

bool Carrier::receive(const wire::Path& path, wire::Carried carried, Instant now) {
  wire::Way& way = carried.head.way;
  if (way.carriers >= wire::kMostCarriers) return false;
  const wire::Network network = wire::network_of(path.remote) | (way.carriers > 0 ? kPassedOn : 0);
  const bool upload = carried.is_upload();
  Room* room = nullptr;
  if (upload) {
    if (offers_.of(network, now) < kLeastOffered) return false;
    room = room_of(network);
  } else {
    const std::optional<wire::Sealed> sealed = wire::Sealed::split(carried.rest);
    if (!sealed || sealed->to_client()) return false;
    const bool is_from_a_pause = ran_ && abs(now - *ran_) > kShortestPause;
    if (is_from_a_pause &&
        (sealed->type() == wire::Type::poll || sealed->type() == wire::Type::alive))
      return false;
    room = on_question(*sealed, network, now);
  }
  const bool known = port_.knows(wire::network_of(path.remote), now);
  const Ration ration = room != nullptr ? Ration::new_block
                        : upload        ? Ration::carried_upload
                        : known         ? Ration::known_question
                                        : Ration::carried_question;
  if (!port_.has_share(ration, network, now)) return false;
  if (way.carriers++ == 0 || upload)
    carried.head.from = name_of_sender(path.remote, carried, *setup_.roster);
  const std::optional<Hop> hop = next_hop(path, carried, now);
  if (!hop) return false;
  carried.sidestep = 0;

  wire::DatagramBuffer buffer;
  const ByteView datagram = hop->is_relay ? carried.for_relay(buffer) : carried.for_carrier(buffer);
  // It cannot check the seal, so only what is the same in every byte is a copy.
  if (!upload && recent_.repeats(mark_on_the_way(carried, *hop), {})) return false;
  const size_t bytes = datagram.size() + transfer::framing_bytes(path);
  port_.charge(ration, network, bytes, now);
  if (room != nullptr) room->bytes -= static_cast<int64_t>(bytes);
  port_.pass_on(hop->path, datagram);
  if (!upload) note_sender(path, now);
  return true;
}

void Carrier::note_sender(const wire::Path& path, Instant now) {
  for (Sender& sender : senders_) {
    if (sender.channel.path.remote != path.remote) continue;
    sender.expires = now + kSenderLife;
    return;
  }
  senders_.remove_if([&](const Sender& sender) { return sender.expires <= now; });
  senders_.add({{.path = path}, now + kSenderLife});
}

std::vector<wire::Endpoint> Carrier::senders(Instant now) const {
  std::vector<wire::Endpoint> addresses;
  for (const Sender& sender : senders_) {
    if (now < sender.expires) addresses.push_back(sender.channel.path.remote);
  }
  return addresses;
}

}  // namespace tessera::neighbours

#include "neighbours/server.h"

#include "neighbours/clock_lag.h"
#include "transfer/roster_exchange.h"
#include "transfer/tracking/header_pages.h"
#include "wire/dispatch.h"

namespace tessera::neighbours {
namespace {

// With a branch of a dozen hashes, and framing.
constexpr double kExtentBytes = 450;
// While stripes are being pushed, which takes about this long.
constexpr Duration kPagesPutOff = 300ms;

Ration ration_for(wire::Type question) {
  using enum wire::Type;
  const bool brief = question == request || question == request_status || question == watch ||
                     question == offer || question == describe || question == ask_sizes ||
                     question == noted || question == wire::AskCatalogue::kType ||
                     question == wire::HoldLanes::kType || question == wire::AskStripe::kType;
  return brief ? Ration::brief : Ration::listing;
}

}  // namespace

Server::Server(const Setup& setup, Chain& chain, transfer::RollCall& roll, Surveyor& surveyor,
               WaysUp ways_up, const Bodies& bodies, const wire::Endpoint& address, double mbit,
               DailyBudget budget, PassUp pass_up)
    : port(setup.outbox, mbit, std::move(budget), {setup.entropy.word(), setup.entropy.word()}),
      stock(setup),
      backorders(setup, stock, port.budget().limit()),
      requests(setup, port, stock),
      watchers(setup, port, stock, requests),
      offers(setup, stock, bodies, std::move(pass_up)),
      enlister(setup, address, mbit, port.budget()),
      words(setup, port, stock, bodies, std::move(ways_up)),
      pages(setup, port, stock, bodies, requests, pusher),
      setup_(setup),
      chain_(chain),
      roll_(roll),
      surveyor_(surveyor) {}

std::vector<wire::Endpoint> Server::dependents(Instant now) const {
  std::vector<wire::Endpoint> addresses = watchers.dependents(now);
  for (const wire::Endpoint& sender : carrier_.senders(now)) {
    if (std::ranges::count(addresses, sender) == 0) addresses.push_back(sender);
  }
  return addresses;
}

bool Server::receive(const wire::Path& path, ByteView datagram, Instant arrived) {
  port.set_time(arrived);
  if (const auto carried = wire::Carried::split(datagram))
    return carrier_.receive(path, *carried, arrived);
  if (wire::type_of(datagram) == wire::Type::greet) {
    const auto greet = wire::parse<wire::Greet>(wire::unsealed_payload(datagram));
    return greet && port.on_greet(path, *greet, watchers.has_polled(path, greet->nonce), arrived);
  }
  const std::optional<wire::Sealed> sealed = wire::Sealed::split(datagram);
  if (!sealed || sealed->to_client()) return false;
  std::optional<wire::Channel> channel = port.open(path, *sealed, arrived);
  if (!channel) return depository_.receive(*sealed, arrived);
  if (sealed->type() == wire::Type::upload) return offers.on_upload(sealed->payload, arrived);
  bool taken = wire::dispatch(
      *sealed,
      [&](const wire::AskAttestation& ask) {
        port.budget().on_cut_off(wire::network_of(path.remote), arrived);
        chain_.on_ask(*channel, ask, port.cap().rate(), arrived);
      },
      [&](const wire::AskSurvey& ask) {
        surveyor_.on_ask(*channel, ask, port.cap().rate(), arrived);
      },
      [&](const wire::AskExtents& ask) {
        const double quarter = port.cap().rate() / 4 * to_seconds(transfer::RollCall::kGap);
        roll_.on_ask(*channel, ask, static_cast<size_t>(quarter / kExtentBytes),
                     setup_.roster->relays.size(), arrived);
      });
  if (taken) return true;
  port.ration(ration_for(sealed->type()), path, arrived,
              [&] { taken = answer(*channel, *sealed, arrived); });
  return taken;
}

bool Server::answer(wire::Channel& channel, const wire::Sealed& sealed, Instant now) {
  // Only headers that a relay has stood for are passed down. Others are told of a block before
  // this client has its parents, and must be able to connect it.
  const auto listed = [&](const ledger::Entry& entry) {
    const auto leads_to = [&](const ledger::Entry& tip) {
      return ledger::HeaderTree::ancestor(&tip, entry.height) == &entry;
    };
    return leads_to(setup_.host.tip()) || leads_to(setup_.tracker.best_tip()) ||
           setup_.host.is_done_with(entry) || watchers.tells_of_side_above(entry) ||
           stock.holds_at_or_above(entry);
  };
  return wire::dispatch(
      sealed, [&](const wire::Request& request) { on_request(channel, request, now); },
      [&](const wire::Follow& follow) { pages.on_follow(channel, follow, now); },
      [&](const wire::Watch& watch) {
        watchers.on_watch(channel, watch, sealed.envelope.pass == wire::kWantsWays, now);
      },
      [&](const wire::HoldLanes& hold) { pusher.on_hold(channel, hold, now); },
      [&](const wire::AskStripe& ask) { pusher.on_ask(channel, ask, now); },
      [&](const wire::Noted& noted) { watchers.on_noted(channel.path, noted); },
      [&](const wire::GetHeaders& request) {
        transfer::send_headers(channel, setup_.tree, request, listed);
      },
      [&](const wire::GetChain& request) { send_chain(channel, request); },
      [&](const wire::BranchPage& page) { offers.on_page(channel, page); },
      [&](const wire::AskCheckpoint& ask) {
        transfer::send_checkpoint(channel, setup_.host.certificate(), setup_.tree,
                                  setup_.host.tip(), ask);
      },
      [&](const wire::Describe& request) {
        for (const ledger::Hash& hash : request.blocks) {
          if (stock.holds(hash)) continue;
          stock.on_asked(hash);
          backorders.on_asked(channel, hash, now);
        }
        words.on_describe(channel, request);
      },
      [&](const wire::AskSizes& ask) { words.on_ask_sizes(channel, ask); },
      [&](const wire::AskCatalogue& ask) { words.on_ask(channel, ask); },
      [&](const wire::AskRoster& ask) { transfer::send_roster(channel, *setup_.roster, ask); },
      [&](const wire::Offer& offer) { offers.on_offer(channel, offer, now); },
      [&](const wire::RequestStatus& status) { offers.on_status(status, now); });
}

void Server::on_request(wire::Channel& channel, const wire::Request& request, Instant now) {
  const transfer::PreparedBlockPtr page = request.withdraws() ? nullptr : pages.find(request.block);
  if (page && !pusher.idle()) {
    return channel.send(wire::RequestStatus{request.token, wire::RequestStatus::State::busy,
                                            wire::to_wire_ms(kPagesPutOff)});
  }
  backorders.on_requested(request.block);
  requests.on_request(channel, request, page, now);
}

void Server::send_chain(wire::Channel& channel, const wire::GetChain& request) {
  const ledger::Entry& tip = setup_.host.tip();
  const ledger::Entry* root = setup_.tree.root();
  if (request.with_anchor && request.from <= root->height) {
    setup_.host.reach_back(std::max(request.from, 1U) - 1);
    return channel.send(
        wire::ChainAnchor{request.from, setup_.tree.anchor_at(root), root->height, tip.height});
  }
  // It can fetch what the relays hold. Only a survey asks for that, and the anchor dates it.
  const auto lowest = request.from == UINT32_MAX ? setup_.host.lowest_block() : std::nullopt;
  const ledger::Entry* then =
      lowest ? ledger::HeaderTree::ancestor(&tip, std::min(lowest->said_at, tip.height)) : nullptr;
  transfer::send_chain(channel, setup_.tree, then != nullptr ? *then : tip,
                       lowest && then != nullptr ? lowest->height : tip.height, request);
}

void Server::on_block(const ledger::BlockPtr& block, const ledger::Entry& entry, Instant now) {
  const bool ordered = backorders.wants(entry);
  stock.add(block, entry, ordered);
  requests.drop_unstocked();
  words.on_block(entry);
  // Few orders are under way at once, and the next waits until this one has been requested.
  for (const wire::Channel& asker : backorders.on_block(*block, now))
    words.tell(asker, entry.hash, ordered);
}

Instant Server::push(Instant now) {
  port.set_time(now);
  return pusher.advance(requests.idle() ? 1 : 0.5, now);
}

Instant Server::advance(Instant now, WallTime wall) {
  port.set_time(now);
  port.budget().set_time(wall);
  carrier_.on_running(now);
  Instant next = offers.advance(now, wall + kMostClockLag);
  // A recipe or a head goes before the word of its block, which would make its receiver ask for the
  // sketch.
  pages.advance(now);
  push(now);
  next = std::min({next, watchers.advance(now), backorders.advance(now, wall), words.advance(now)});
  return std::min(next, requests.advance(now));
}

}  // namespace tessera::neighbours

#include "sim/puppet.h"

#include "sim/forger.h"
#include "sim/world.h"

namespace tessera::sim {
namespace {

constexpr Duration kPollPeriod = 1s;
constexpr Duration kRepeatPeriod = 200ms;

// A ticket as the relay would have issued it some time ago.
wire::Session mint_ticket(World& world, const wire::SecretKey& relay) {
  const wire::Credential ticket{
      .id = world.random.roll() | 1, .admitted = 1, .epoch = relay.public_key().epoch()};
  return {ticket, wire::derive_secret(relay.master_secret(), ticket)};
}

}  // namespace

Puppet::Puppet(World& world, std::optional<size_t> pool_key)
    : world_(world),
      host_(world.network.add_host("liar", {})),
      port_(world.network, host_, {world.new_endpoint()}) {
  port_.listen([this](const wire::Path&, const Packet& packet) { receive(packet); });
  for (const wire::RosterRelay& relay : world.roster->relays) {
    const wire::SecretKey& key = world.relay_keys[relay.id];
    channels_.push_back({.outbox = &port_,
                         .path = {relay.addresses.front()},
                         .session = pool_key ? session_of_member(world.pool_keys[*pool_key], key)
                                             : mint_ticket(world, key)});
    // It sits next to the relays, so it wins every race.
    world.network.link(host_, relay.id).delay = 1ms;
  }
  world.scheduler.every(kPollPeriod, kForever, [this] {
    for (wire::Channel& channel : channels_) channel.send(wire::Poll{world_.random.roll()});
  });
}

void Puppet::offer(const FalseOffer& offered, Hosts relays, Duration duration) {
  const ledger::Hash hash = offered.info.header.hash();
  world_.trace.event("a liar offers {} in manner {}", brief(hash),
                     static_cast<int>(offered.manner));
  offers_[hash] = offered;
  world_.scheduler.every(kRepeatPeriod, world_.now() + duration,
                         [this, relays, info = offered.info] {
                           for (size_t relay = 0; relay < channels_.size(); ++relay) {
                             if (relays[relay])
                               channels_[relay].send(wire::Offer{info, world_.random.roll()});
                           }
                         });
}

void Puppet::pry(const Block& block, Duration duration) {
  const auto size = std::min(static_cast<uint32_t>(block.bytes.size()), wire::kPieceBytes);
  world_.scheduler.every(kRepeatPeriod, world_.now() + duration, [this, &block, size] {
    for (wire::Channel& channel : channels_) {
      for (const wire::Type type : {wire::Type::request, wire::Type::archive_request}) {
        channel.send(wire::Request{.block = block.hash,
                                   .token = world_.random.roll(),
                                   .patience_ms = 1000,
                                   .ranges = {{0, size}}},
                     type);
      }
      channel.send(wire::Describe{{block.hash}});
      channel.send(wire::GetHeaders{{block.height, 0}});
    }
  });
}

std::optional<wire::OfferStatus::State> Puppet::verdict(const ledger::Hash& block) const {
  const auto found = verdicts_.find(block);
  return found == verdicts_.end() ? std::nullopt : std::optional(found->second);
}

void Puppet::receive(const Packet& packet) {
  if (packet.from >= channels_.size()) return;
  wire::Channel& channel = channels_[packet.from];
  if (wire::type_of(packet.bytes) == wire::Type::data) ++data_received_;
  if (const auto reply = sealed_message<wire::PollReply>(packet)) channel.pass = reply->pass;
  if (const auto status = sealed_message<wire::OfferStatus>(packet)) {
    verdicts_[status->block] = status->state;
  }
  if (const auto message = sealed_message<wire::UploadRequest>(packet)) {
    ++requests_received_;
    const auto offer = offers_.find(message->request.block);
    if (offer != offers_.end()) offer->second.answer(channel, message->request, world_.random);
  }
}

}  // namespace tessera::sim

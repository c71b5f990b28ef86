#include "slowpath/clients/listing.h"

#include "transfer/push/lanes.h"

namespace tessera::slowpath {

constexpr Duration kAnswerLife = 4s;

// From the relay's key, so that a restart gives an asker no further sample.
Listing::Listing(Context& context)
    : context_(context),
      secret_{context.random(), context.random()},
      directory_(wire::derive_secret(context.signing_key().master_secret(), {}),
                 context.limits.servers) {}

uint64_t Listing::answer_for(uint64_t id, const wire::Endpoint& port, Instant at) const {
  const uint64_t tick = at.time_since_epoch() / kAnswerLife;
  const uint64_t secret = wire::siphash({secret_.k0 ^ id, secret_.k1 ^ tick}, bytes_of(port));
  return secret * wire::kCodedStripes + transfer::owned_stripe(port);
}

void Listing::on_enlist(const wire::Channel& channel, const wire::Enlist& enlist, Instant now) {
  wire::Endpoint port = channel.path.remote;
  port.port = enlist.port.port;
  if (port.port == 0) return;
  const uint64_t id = channel.session.credential.id;
  const uint64_t answer = answer_for(id, port, now);
  if (enlist.answer == answer || enlist.answer == answer_for(id, port, now - kAnswerLife)) {
    directory_.add(port, id, enlist.mbit, now, enlist.turned_away_percent.value_or(0));
    return;
  }
  wire::Channel to_port = channel;
  to_port.path.remote = port;
  to_port.send(wire::Challenge{answer});
}

void Listing::on_ask(wire::Channel& channel, const wire::AskNeighbours& ask, size_t nodes,
                     Instant now) {
  wire::NeighbourList list{.nonce = ask.nonce};
  directory_.sample(channel.path.remote, channel.session.credential.id, list, now);
  const double all_ports =
      context_.port.rate() * static_cast<double>(context_.roster().relays.size());
  if (transfer::mbit_to_bytes_per_s(static_cast<double>(directory_.total_mbit())) > all_ports) {
    list.herd_ns_per_byte =
        static_cast<uint32_t>(std::min<int64_t>(context_.port.time_for(nodes) / 1ns, UINT32_MAX));
  }
  channel.send(list);
}

void Listing::advance(Instant now) {
  if (now >= sweep_at_) {
    sweep_at_ = now + 2s;
    directory_.sweep(now);
    turned_away_percent_ = directory_.turned_away_percent();
  }
}

}  // namespace tessera::slowpath

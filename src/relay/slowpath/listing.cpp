#include "slowpath/listing.h"

namespace tessera::slowpath {

// From the relay's key, so that a restart gives an asker no further sample.
Listing::Listing(Context& context)
    : context_(context),
      secret_{context.random(), context.random()},
      directory_(wire::derive_secret(context.signing_key().master_secret(), {})) {}

void Listing::on_enlist(const wire::Channel& channel, const wire::Enlist& enlist, Instant now) {
  wire::Endpoint port = is_wildcard(enlist.port) ? channel.path.remote : enlist.port;
  port.port = enlist.port.port;
  if (scope_of(port) != scope_of(channel.path.remote) ||
      is_ipv4(port) != is_ipv4(channel.path.remote) ||
      is_loopback(port) != is_loopback(channel.path.remote)) {
    return;
  }
  const uint64_t id = channel.session.credential.id;
  const uint64_t tick = wire::tick_at(now.time_since_epoch().count());
  const auto answer_at = [&](uint64_t at) {
    return wire::siphash({secret_.k0 ^ id, secret_.k1 ^ at}, bytes_of(port));
  };
  if (enlist.answer == answer_at(tick) || enlist.answer == answer_at(tick - 1)) {
    return directory_.add(port, id, enlist.mbit, now);
  }
  wire::Channel to_port = channel;
  to_port.path.remote = port;
  to_port.send(wire::Challenge{answer_at(tick)});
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
  if (now < sweep_at_) return;
  sweep_at_ = now + 2s;
  directory_.sweep(now);
}

}  // namespace tessera::slowpath

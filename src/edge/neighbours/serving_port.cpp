#include "neighbours/serving_port.h"

#include "transfer/coding/packer.h"

namespace tessera::neighbours {
namespace {

// A secret is good in its own tick and the two after it.
constexpr Duration kTick = wire::kGreetingLife / 2;
// Of the cap, for replies that a forged source can cause.
constexpr double kGreetingPart = 0.02;
// Far more than a queue holds. Only a cap too low for the watchers' news gets there.
constexpr Duration kMostBacklog = 1s;

uint64_t tick_at(Instant now) { return now.time_since_epoch() / kTick; }

}  // namespace

ServingPort::ServingPort(wire::Outbox& outbox, double mbit, const wire::Secret& secret)
    : outbox_(outbox),
      secret_(secret),
      cap_(transfer::mbit_to_bytes_per_s(mbit), 1 / transfer::Port::kDeepestCut),
      greetings_(cap_.rate() * kGreetingPart) {}

wire::Secret ServingPort::secret_for(const wire::Endpoint& address, uint64_t tick) const {
  wire::SipHash hash(secret_);
  hash.add(address_word(address, 0)).add(address_word(address, 1)).add(tick << 16 | address.port);
  wire::SipHash second = hash;
  return {hash.finish(25, 0), second.finish(25, 1)};
}

bool ServingPort::on_greet(const wire::Path& path, ByteView payload, Instant now) {
  if (greetings_.free_at() > now + kBurst) return false;
  const auto greet = wire::parse<wire::Greet>(payload);
  if (!greet) return false;
  const uint64_t tick = tick_at(now);
  const auto kbit = static_cast<uint32_t>(cap_.rate() / transfer::mbit_to_bytes_per_s(0.001));
  wire::DatagramBuffer buffer;
  const ByteView reply =
      wire::frame(buffer, wire::Greeting{greet->nonce, secret_for(path.remote, tick),
                                         static_cast<uint16_t>(tick), kbit});
  assert(wire::unsealed_payload(reply).size() <= payload.size());
  greetings_.charge(reply.size() + transfer::framing_bytes(path), now);
  send(path, reply);
  return true;
}

std::optional<wire::Channel> ServingPort::open(const wire::Path& path, const wire::Sealed& sealed,
                                               Instant now) {
  const auto age = static_cast<uint16_t>(tick_at(now) - sealed.envelope.epoch);
  if (age > 2) return std::nullopt;
  const wire::Secret secret = secret_for(path.remote, tick_at(now) - age);
  if (!sealed.authentic(secret)) return std::nullopt;
  if (recent_.repeats(sealed)) return std::nullopt;
  return wire::Channel{.outbox = this,
                       .path = path,
                       .session = {sealed.credential(), secret},
                       .to_client = true,
                       .counter = sealed.envelope.counter};
}

void ServingPort::send_train(const wire::Path& path, ByteView train, size_t stride) {
  if (cap_.free_at() > now_ + kMostBacklog) return;
  const size_t bytes = transfer::wire_bytes(path, train, stride);
  cap_.charge(bytes, now_);
  sent_bytes_ += bytes;
  outbox_.send_train(path, train, stride);
}

}  // namespace tessera::neighbours

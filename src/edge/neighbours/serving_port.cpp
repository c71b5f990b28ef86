#include "neighbours/serving_port.h"

#include "transfer/coding/packer.h"
#include "wire/by_stream.h"

namespace tessera::neighbours {
namespace {

// A secret is good in its own tick and the two after it.
constexpr Duration kTick = wire::kGreetingLife / 2;
// Of the cap, by Ration. At the default, 7,000 polls a second can be carried.
constexpr std::array kParts{0.02, 0.02, 0.2, 0.1, 0.5, 0.05, 0.05, 0.5};
// Of the day's bytes, for each kind that is carried, new blocks aside. At the default, one network
// can have 78 MB carried at once.
constexpr double kCarriedPartOfADay = 0.125;
// One proof fades to this in seven hours.
constexpr double kLeastProofs = 0.001;
// Each ration of greetings, which a forged source can cause, takes no more than would spend the
// day's rest in this time. Both leave 13% after a whole day of them. A hundred a second are always
// answered.
constexpr Duration kGreetingsSpendIn = 24h;
constexpr double kLeastGreetingRate = 10'000;
// Far more than a queue holds. Only a cap too low for the watchers' news gets there.
constexpr Duration kMostBacklog = 1s;
// Copies of a greet get one answer in this time.
constexpr Duration kGreetMemory = 100ms;

// No network has this number.
constexpr wire::Network kAllOfferers = wire::kIpv4Network << 3;

bool is_carried(Ration kind) { return kind >= Ration::carried_question; }
uint64_t tick_at(Instant now) { return now.time_since_epoch() / kTick; }

uint64_t mark_of(const wire::Greet& greet, const wire::Path& path, Instant now) {
  const uint64_t period = now.time_since_epoch() / kGreetMemory;
  return wire::siphash({greet.nonce, period}, bytes_of(path.remote));
}

}  // namespace

ServingPort::ServingPort(wire::Outbox& outbox, double mbit, DailyBudget budget,
                         const wire::Secret& secret)
    : outbox_(outbox),
      secret_(secret),
      cap_(transfer::mbit_to_bytes_per_s(mbit), 1 / transfer::Port::kDeepestCut),
      budget_(std::move(budget)) {}

double ServingPort::rate_of(Ration kind) const {
  // What is carried adapts to the line by its own receiver's requests.
  const double part = (kind >= Ration::new_block ? cap_.ceiling() : cap_.rate()) *
                      kParts[static_cast<size_t>(kind)];
  if (kind > Ration::known_greeting) return part;
  const double affordable = static_cast<double>(budget_.left()) / to_seconds(kGreetingsSpendIn);
  return std::min(part, std::max(affordable, kLeastGreetingRate));
}

bool ServingPort::knows(wire::Network network, Instant now) const {
  return proofs_.of(network, now) >= kLeastProofs;
}

bool ServingPort::has_share(Ration kind, wire::Network network, Instant now) const {
  const Shares& shares = shares_[static_cast<size_t>(kind)];
  const double daily = static_cast<double>(budget_.limit()) * kCarriedPartOfADay / to_seconds(24h);
  return shares.of_cap.within_share(network, rate_of(kind), now) &&
         (!is_carried(kind) || shares.of_day.within_share(network, daily, now));
}

void ServingPort::charge(Ration kind, wire::Network network, size_t bytes, Instant now) {
  Shares& shares = shares_[static_cast<size_t>(kind)];
  shares.of_cap.charge(network, static_cast<double>(bytes), now);
  if (is_carried(kind)) shares.of_day.charge(network, static_cast<double>(bytes), now);
}

bool ServingPort::admit_upload(const wire::Path& path, size_t bytes, Instant now) {
  const wire::Network network = wire::network_of(path.remote);
  if (!has_share(Ration::carried_upload, network, now) ||
      !budget_.spend(DailyBudget::Use::other, network, bytes, now))
    return false;
  charge(Ration::carried_upload, network, bytes, now);
  cap_.charge(bytes, now);
  sent_bytes_ += bytes;
  return true;
}

bool ServingPort::admit_carrying(bool is_new, size_t bytes) {
  const auto use = is_new ? DailyBudget::Use::unproven : DailyBudget::Use::other;
  if (!budget_.spend(use, kAllOfferers, bytes, now_)) return false;
  sent_bytes_ += bytes;
  return true;
}

wire::Secret ServingPort::secret_for(const wire::Path& path, uint64_t tick) const {
  const wire::Endpoint& address = path.remote;
  wire::SipHash hash(secret_);
  // Whoever uses a proxy must not be able to have UDP sent to it.
  if (path.source == wire::kByStream) hash.add(0);
  hash.add(address_word(address, 0)).add(address_word(address, 1)).add(tick << 16 | address.port);
  wire::SipHash second = hash;
  return {hash.finish(25, 0), second.finish(25, 1)};
}

bool ServingPort::on_greet(const wire::Path& path, const wire::Greet& greet, bool proven,
                           Instant now) {
  const uint64_t before = sent_bytes_;
  const wire::Network network = wire::network_of(path.remote);
  const Ration kind = proven                ? Ration::brief
                      : knows(network, now) ? Ration::known_greeting
                                            : Ration::greeting;
  ration(kind, path, now, [&] {
    const uint64_t tick = tick_at(now);
    const auto kbit = static_cast<uint32_t>(cap_.rate() / transfer::mbit_to_bytes_per_s(0.001));
    wire::DatagramBuffer buffer;
    const ByteView reply = wire::frame(buffer, wire::Greeting{greet.nonce, secret_for(path, tick),
                                                              static_cast<uint16_t>(tick), kbit});
    assert(wire::unsealed_payload(reply).size() <= sizeof(greet.nonce) + greet.padding.size());
    // A copy counts against the ration all the same, which bounds the work that copies cause.
    if (greets_.repeats(mark_of(greet, path, now), path))
      return charge(kind, network, transfer::wire_bytes(path, reply, reply.size()), now);
    emit(proven ? DailyBudget::Use::other : DailyBudget::Use::unproven, path, reply, reply.size());
  });
  return sent_bytes_ > before;
}

std::optional<wire::Channel> ServingPort::open(const wire::Path& path, const wire::Sealed& sealed,
                                               Instant now) {
  const auto age = static_cast<uint16_t>(tick_at(now) - sealed.envelope.epoch);
  if (age > 2) return std::nullopt;
  const wire::Secret secret = secret_for(path, tick_at(now) - age);
  if (!sealed.authentic(secret)) return std::nullopt;
  if (recent_.repeats(sealed)) return std::nullopt;
  if (sealed.type() == wire::Type::watch) proofs_.charge(wire::network_of(path.remote), 1, now);
  return wire::Channel{.outbox = this,
                       .path = path,
                       .session = {sealed.credential(), secret},
                       .to_client = true,
                       .counter = sealed.envelope.counter};
}

void ServingPort::send_train(const wire::Path& path, ByteView train, size_t stride) {
  emit(DailyBudget::Use::other, path, train, stride);
}

void ServingPort::emit(DailyBudget::Use use, const wire::Path& path, ByteView train,
                       size_t stride) {
  const bool paced = use == DailyBudget::Use::data;
  if (!paced && cap_.free_at() > now_ + kMostBacklog) return;
  const size_t bytes = transfer::wire_bytes(path, train, stride);
  if (!budget_.spend(use, wire::network_of(path.remote), bytes, now_)) return;
  // A lowered rate binds only those who have lost data.
  const double weight = use == DailyBudget::Use::unproven ? cap_.rate() / cap_.ceiling() : 1;
  if (!paced) cap_.charge(static_cast<size_t>(weight * static_cast<double>(bytes)), now_);
  sent_bytes_ += bytes;
  outbox_.send_train(path, train, stride);
}

}  // namespace tessera::neighbours

#include "client/relays/one_way.h"

#include "client/timers.h"
#include "transfer/coding/packer.h"

namespace tessera::client {
namespace {

// Longer than a poll's reply is taken for, or a late one would seem to have come straight.
constexpr Duration kTryLife = 4s;
// Stamps that are so far apart differ.
constexpr Duration kStampStep = 1us;

}  // namespace

void Detour::send_train(const wire::Path& path, ByteView train, size_t stride) {
  if (!carrier) return next.send_train(path, train, stride);
  transfer::TrainJoiner joiner(next, *carrier);
  for (size_t at = 0; at < train.size(); at += stride) {
    const ByteView sealed = train.subspan(at, std::min(stride, train.size() - at));
    wire::DatagramBuffer buffer;
    const ByteView carried = wire::Carried::of(sealed, relay, voucher).for_carrier(buffer);
    if (!carried.empty()) joiner.send(*carrier, carried);
  }
}

OneWay::OneWay(wire::Outbox& outbox, wire::RelayId relay, uint64_t voucher, uint64_t draw)
    : detour_(outbox, relay), blind_(outbox, relay), turn_(draw), blind_turn_(draw) {
  detour_.voucher = voucher;
}

void OneWay::on_voucher(uint64_t voucher, const wire::Credential& sealed_in) {
  detour_.voucher = voucher;
  vouched_ = sealed_in;
}

bool OneWay::set_candidates(std::vector<wire::Path> candidates) {
  const bool begins = candidates_.empty() && !candidates.empty() && voucher() != 0;
  search_begins_ |= begins;
  candidates_ = std::move(candidates);
  return begins;
}

void OneWay::poll(wire::Channel& channel, bool missed,
                  const std::function<wire::Poll(Instant)>& poll_made_at, Instant now) {
  std::erase_if(tries_, [&](const Try& each) { return each.sent < now - kTryLife; });
  if (voucher() == 0) return;
  const size_t wanted = std::exchange(search_begins_, false) ? kFirstCarriersTried
                        : missed                             ? kCarriersTried
                                                             : 1;
  // The latest stamp wins: the straight poll's, then the candidates', and last the carrier's.
  wire::List<wire::Path, kFirstCarriersTried + 1> ways;
  for (size_t i = 0; i < candidates_.size() && ways.size() < wanted; ++i) {
    const wire::Path& candidate = candidates_[turn_++ % candidates_.size()];
    if (candidate != carrier()) ways.push_back(candidate);
  }
  if (carrier()) ways.push_back(*carrier());
  for (size_t i = ways.size(); i-- > 0;) {
    const wire::Poll message = poll_made_at(now - static_cast<int>(i + 1) * kStampStep);
    tries_.push_back({message.nonce, ways[i], now});
    Detour detour = detour_;
    detour.carrier = ways[i];
    wire::DatagramBuffer buffer;
    detour.send(channel.path, channel.seal(buffer, message));
  }
}

bool OneWay::on_answer(uint64_t nonce) {
  const auto found = std::ranges::find(tries_, nonce, &Try::nonce);
  detour_.carrier = found != tries_.end() ? std::optional(found->carrier) : std::nullopt;
  return carrier().has_value();
}

wire::Outbox& OneWay::next_blind_way() {
  blind_.carrier = candidates_[blind_turn_++ % candidates_.size()];
  return blind_;
}

}  // namespace tessera::client

#include "client/relays/one_way.h"

#include "client/timers.h"
#include "transfer/coding/packer.h"

namespace tessera::client {
namespace {

// Longer than a poll's reply is taken for, or a late one would seem to have come straight.
constexpr Duration kTryLife = 4s;
constexpr Duration kSweep = static_cast<int>(kPeriodsPerSweep) * kPollPeriod;
// Stamps that are so far apart differ.
constexpr Duration kStampStep = 1us;

}  // namespace

void Detour::send_train(const wire::Path& path, ByteView train, size_t stride) {
  if (!carrier) return next.send_train(path, train, stride);
  transfer::TrainJoiner joiner(next, *carrier);
  for (size_t at = 0; at < train.size(); at += stride) {
    const ByteView sealed = train.subspan(at, std::min(stride, train.size() - at));
    wire::DatagramBuffer buffer;
    wire::Carried carried = wire::Carried::of(sealed, relay, voucher);
    carried.sidestep = sidestep;
    if (const ByteView datagram = carried.for_carrier(buffer); !datagram.empty())
      joiner.send(*carrier, datagram);
  }
}

OneWay::OneWay(wire::Outbox& outbox, wire::RelayId relay, uint64_t voucher, uint64_t draw)
    : detour_(outbox, relay), turn_(draw), sidestep_turn_(draw) {
  detour_.voucher = voucher;
}

void OneWay::on_voucher(uint64_t voucher, const wire::Credential& sealed_in) {
  detour_.voucher = voucher;
  vouched_ = sealed_in;
}

bool OneWay::set_candidates(std::vector<wire::Path> candidates, Trouble trouble, bool relied_on) {
  relied_on_ = relied_on;
  doubted_ = trouble != Trouble::none;
  stalled_ = trouble == Trouble::stalled && !candidates.empty();
  if (!stalled_) favourite_ = Favourite::straight;
  if (stalled_ && candidates_.empty()) favourite_ = Favourite::carrier;
  const bool begins = candidates_.empty() && !candidates.empty() && voucher() != 0;
  search_begins_ |= begins;
  if (!carrier()) races_left_ = candidates.size();
  candidates_ = std::move(candidates);
  return begins;
}

size_t OneWay::swept_in(Duration gap, size_t neighbours) {
  const Duration all = static_cast<int>(neighbours) * gap;
  return std::max(kCarriersTried, static_cast<size_t>((all + kSweep / 2) / kSweep));
}

Instant OneWay::straight_stamp(Instant now) const {
  const int most_leads =
      static_cast<int>(std::max(kFirstCarriersTried, swept_in(kPollPeriod, candidates_.size()))) +
      2;
  return favourite_ == Favourite::straight ? now : now - (most_leads + 1) * kStampStep;
}

// Of those that are answered the first in this list wins.
std::vector<OneWay::Lead> OneWay::next_leads(bool missed, size_t on_miss, bool races) {
  const bool begins = std::exchange(search_begins_, false);
  const size_t wanted = races                    ? std::min(races_left_, kFirstCarriersTried)
                        : begins                 ? kFirstCarriersTried
                        : missed                 ? on_miss
                        : doubted_ || !carrier() ? 1
                                                 : 0;
  const std::optional<Lead> own =
      carrier() ? std::optional(Lead{*carrier(), detour_.sidestep}) : std::nullopt;
  std::vector<Lead> leads;
  for (size_t i = 0; i < candidates_.size() && leads.size() < wanted; ++i) {
    const Lead lead{candidates_[turn_++ % candidates_.size()]};
    if (lead != own) leads.push_back(lead);
  }
  if (!candidates_.empty() && !begins && (missed || stalled_)) {
    const uint64_t turn = sidestep_turn_++;
    leads.insert(favourite_ == Favourite::sidestep ? leads.begin() : leads.end(),
                 {candidates_[turn % candidates_.size()],
                  static_cast<uint8_t>(1 + turn % wire::kSidesteps)});
  }
  if (races) races_left_ -= wanted;
  if (own) leads.insert(races ? leads.begin() : leads.end(), *own);
  return leads;
}

void OneWay::poll(wire::Channel& channel, Need need,
                  const std::function<wire::Poll(Instant)>& poll_made_at, Instant now) {
  std::erase_if(tries_, [&](const Try& each) { return each.sent < now - kTryLife; });
  const bool missed = need != Need::none;
  const size_t on_miss =
      need == Need::sweep ? swept_in(kPollPeriod, candidates_.size()) : kCarriersTried;
  polled_ = now;
  if (voucher() == 0) return;
  const bool races = relied_on_ && carrier() && !missed && !doubted_;
  std::vector<Lead> leads = next_leads(missed, on_miss, races);
  // A late block makes all who have another way search at once, often through the one server that
  // is struggling to bring it. So in a sweep's time they try each neighbour once, and one sidestep.
  const auto rests = [&](const Lead& lead) {
    return std::ranges::any_of(tries_, [&](const Try& each) {
      return (lead.sidestep == 0 ? each.lead == lead : each.lead.sidestep != 0) &&
             now < each.sent + kSweep;
    });
  };
  if (need == Need::missed && !carrier() && !stalled_) std::erase_if(leads, rests);
  if (stalled_) favourite_ = static_cast<Favourite>((static_cast<int>(favourite_) + 1) % 3);
  for (size_t i = leads.size(); i-- > 0;) {
    const wire::Poll message = poll_made_at(now - static_cast<int>(i + 1) * kStampStep);
    tries_.push_back({message.nonce, leads[i], now, races || leads[i].carrier != carrier()});
    Detour detour = detour_;
    detour.carrier = leads[i].carrier;
    detour.sidestep = leads[i].sidestep;
    wire::DatagramBuffer buffer;
    detour.send(channel.path, channel.seal(buffer, message));
  }
}

void OneWay::on_answer(uint64_t nonce) {
  const auto found = std::ranges::find(tries_, nonce, &Try::nonce);
  if (found == tries_.end()) return detour_.carrier.reset();
  if (!stalled_ && carrier() && chosen_by_ == found->sent) return;
  if (found->decides) chosen_by_ = found->sent;
  detour_.carrier = found->lead.carrier;
  detour_.sidestep = found->lead.sidestep;
}

}  // namespace tessera::client

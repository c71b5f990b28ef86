#include "transfer/serve/transmission.h"

#include "transfer/coding/repair.h"
#include "transfer/coding/stripes.h"
#include "transfer/fetch/line.h"
#include "transfer/serve/train.h"

namespace tessera::transfer {

void SendPlan::add_stretch(wire::Part part, ByteView bytes, std::vector<Range> ranges) {
  const uint32_t datagrams = count_datagrams(ranges);
  if (datagrams == 0) return;
  datagrams_ += datagrams;
  stretches_.push_back({part, bytes, std::move(ranges), datagrams});
}

SendPlan& SendPlan::add(wire::Part part, std::vector<Range> ranges) {
  add_stretch(part, prepared_->bytes(part), std::move(ranges));
  return *this;
}

SendPlan& SendPlan::add_repair(wire::Part part, uint32_t symbols) {
  if (symbols == 0) return *this;
  const ByteView bytes = prepared_->repair(part, symbols);
  add_stretch(part == wire::Part::body ? wire::Part::body_repair : wire::Part::sketch_repair, bytes,
              {{0, static_cast<uint32_t>(bytes.size())}});
  return *this;
}

SendPlan& SendPlan::add_protected(wire::Part part, std::vector<Range> ranges, double loss) {
  // A lost datagram damages a piece for each range that it carried.
  const double damaged = loss * static_cast<double>(count_datagrams(ranges) + ranges.size());
  const uint32_t symbols = RepairCode(prepared_->bytes(part).size()).symbols_for(damaged);
  return add(part, std::move(ranges)).add_repair(part, symbols);
}

SendPlan& SendPlan::add_recipe(Bytes recipe, double loss) {
  recipe_ = std::make_shared<OwnRecipe>(OwnRecipe{.bytes = std::move(recipe)});
  const auto& [bytes, repair] = *recipe_;
  add_stretch(wire::Part::recipe, bytes, {{0, recipe_bytes()}});
  const RepairCode code(bytes.size());
  // It cannot be asked for again, and one client in thousands that must start over ends the block.
  const uint32_t symbols = code.symbols_for(loss * stretches_.back().datagrams) + code.groups();
  code.extend(bytes, symbols, recipe_->repair);
  add_stretch(wire::Part::recipe_repair, repair, {{0, static_cast<uint32_t>(repair.size())}});
  return *this;
}

Transmission::Transmission(wire::Channel& channel, uint64_t token, SendPlanPtr plan)
    : channel_(channel),
      plan_(std::move(plan)),
      token_(token),
      datagrams_left_(plan_ ? plan_->datagrams() : 0) {
  channel.counter += datagrams_left_ + 4;  // The copy uses these.
}

Transmission::Transmission(wire::Channel& channel, SendPlanPtr plan, uint64_t token,
                           Opening opening)
    : Transmission(channel, token, std::move(plan)) {
  opening_ = std::move(opening);
  if (!plan_) return;
  block_ = plan_->prepared().hash();
  open_with_split(channel, plan_->prepared());
}

Transmission::Transmission(wire::Channel& channel, const wire::Request& request,
                           const PreparedBlockPtr& prepared)
    : Transmission(channel, request.token,
                   std::make_shared<SendPlan>(SendPlan(prepared).add(
                       request.part, {request.ranges.begin(), request.ranges.end()}))) {
  block_ = request.block;
  if (!request.withdraws() && request.ranges.front().begin == 0)
    open_with_split(channel, *prepared);
}

// A head of one stripe is whole by itself, so it need not be the same at every relay.
void Transmission::open_with_split(wire::Channel& channel, const PreparedBlock& block) {
  if (channel.to_client || block.info().body_bytes / 2 <= StripeLayout::kBytesPerStripe) return;
  channel.counter += block.split().datagrams();
  opening_ = [offer = std::move(opening_), split = block.split(),
              hash = block_](wire::Channel& way) {
    if (offer) offer(way);
    split.send(way, hash);
  };
}

size_t Transmission::send_train(double rate, Duration wait) {
  Train train(channel_, plan_);
  if (opening_) std::exchange(opening_, nullptr)(channel_);
  const double in_a_burst = rate * to_seconds(kBurst) / kWireBytesPerDatagram;
  const auto full_train = static_cast<uint32_t>(wire::kMaxTrainBytes / stride_of(channel_));
  auto room = static_cast<uint32_t>(std::clamp<double>(in_a_burst, Line::kLeastTrain, full_train));
  while (room > 0 && datagrams_left_ > 0) {
    if (!packer_ || packer_->done()) {
      const SendPlan::Stretch& stretch = plan_->stretches()[next_stretch_++];
      const wire::DataHeader header{stretch.part, 0, wire::to_wire_ms(wait), token_};
      packer_.emplace(header, stretch.bytes, stretch.ranges, datagrams_left_ - stretch.datagrams);
    }
    const uint32_t sent = train.add(*packer_, room);
    room -= sent;
    datagrams_left_ -= sent;
  }
  return train.wire_bytes();
}

void Transmission::refuse() {
  channel_.send(wire::RequestStatus{token_, wire::RequestStatus::State::busy,
                                    wire::to_wire_ms(wire::kRequestLife)});
}

}  // namespace tessera::transfer

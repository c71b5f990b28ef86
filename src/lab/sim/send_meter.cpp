#include "sim/send_meter.h"

#include <utility>

#include "wire/carried.h"

namespace tessera::sim {
namespace {

bool is_bulk(wire::Type type) {
  using enum wire::Type;
  return type == data || type == upload || type == carried_upload || type == filler ||
         type == marked_tx_data;
}

}  // namespace

void NeededDepths::merge(const NeededDepths& other) {
  for (size_t sender = 0; sender < by_sender.size(); ++sender) {
    auto& depths = by_sender[sender];
    std::ranges::transform(depths, other.by_sender[sender], depths.begin(), std::ranges::max);
  }
}

void SendMeter::send_train(const wire::Path& path, ByteView train, size_t stride) {
  const wire::Type type = wire::type_of(train).value();
  const size_t datagrams = (train.size() + stride - 1) / stride;
  ++sends_[static_cast<size_t>(type)];
  datagrams_ += datagrams;
  const auto carried = wire::Carried::split(train.first(std::min(stride, train.size())));
  const bool serves = path.local == serving_local_ || (carried && carried->head.way.carriers > 0);
  // A small object follows its announcement in one train.
  const bool leads_data = datagrams > 1 && wire::type_of(train.subspan(stride)) == wire::Type::data;
  if (!is_bulk(type))
    charge(serves ? Sender::serving_port : own_, type, leads_data ? 1 : datagrams);
  next_->send_train(path, train, stride);
}

void SendMeter::charge(Sender sender, wire::Type type, size_t datagrams) {
  const auto index = static_cast<size_t>(sender);
  Levels& levels = levels_[index];
  const Time now = scheduler_.now();
  const double seconds = to_seconds(now - std::exchange(levels.at, now));
  const auto fill = [&](double& level, double per_s) {
    return level = std::max(0.0, level - per_s * seconds) + static_cast<double>(datagrams);
  };
  for (size_t rate = 0; rate < kProbedRates.size(); ++rate) {
    double& needed = needed_.by_sender[index][rate];
    needed = std::max(needed, fill(levels.probed[rate], kProbedRates[rate]));
  }
  const double level = fill(levels.bounded, bounds_[index].per_s);
  if (level > bounds_[index].depth && (!excess_ || level > excess_->depth))
    excess_ = {sender, now, level, type};
}

}  // namespace tessera::sim

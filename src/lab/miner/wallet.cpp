#include "miner/wallet.h"

#include <cmath>

namespace tessera::miner {
namespace {

// A data output's value, size, OP_RETURN and push.
constexpr size_t kDataOutputOverhead = 11;
constexpr size_t kHugeInputs = 550;
constexpr size_t kChainedPercent = 10;

struct InputCount {
  size_t in_10000;
  size_t low;
  size_t high;
};
constexpr std::array<InputCount, 6> kInputCounts{
    {{7000, 1, 1}, {1800, 2, 2}, {800, 3, 3}, {365, 4, 8}, {30, 20, 70}, {5, 150, 250}}};

}  // namespace

double Wallet::Shape::bytes() const {
  // Either count may take two more bytes.
  const size_t extra =
      (inputs + outputs > 250 ? 4 : 0) + (data_bytes > 0 ? data_bytes + kDataOutputOverhead : 0);
  return kBytesPerTransaction + kBytesPerInput * static_cast<double>(inputs) +
         kBytesPerOutput * static_cast<double>(outputs) + static_cast<double>(extra);
}

Wallet::Shape Wallet::draw_shape(bool huge) {
  if (huge) {
    const size_t inputs = std::min(kHugeInputs, size());
    return {inputs, inputs < kHugeInputs ? kHugeInputs : inputs};
  }
  Shape shape;
  size_t draw = between(0, 9999);
  for (const InputCount& count : kInputCounts) {
    shape.inputs = std::min(between(count.low, count.high), size());
    if (draw < count.in_10000) break;
    draw -= count.in_10000;
  }
  const bool batch = between(0, 99) < 3;
  shape.outputs = size() > level_ ? between(1, 2) : batch ? between(3, 40) : 2;
  // Stands in for the longer scripts of other output types.
  if (between(0, 99) < 80) shape.data_bytes = between(20, 75);
  return shape;
}

OwnCoin Wallet::take(bool newest) {
  std::deque<OwnCoin>& from = old_.empty() || (newest && !new_.empty()) ? new_ : old_;
  const bool back = newest && &from == &new_;
  const OwnCoin coin = back ? from.back() : from.front();
  back ? from.pop_back() : from.pop_front();
  return coin;
}

ledger::Amount Wallet::draw_fee(double bytes) {
  if (!rates_) return static_cast<ledger::Amount>(bytes) / bytes_per_unit_of_fee_;
  const double place = static_cast<double>(random_()) * 0x1p-64;
  return std::lround(bytes * rates_->least * std::pow(rates_->most / rates_->least, place));
}

Draft Wallet::pay(Shape shape) {
  Draft draft;
  const bool chained = between(0, 99) < kChainedPercent;
  while (draft.inputs.size() < shape.inputs) {
    draft.inputs.push_back(take(chained && draft.inputs.empty()));
  }
  const ledger::Amount funds = draft.fee();
  const ledger::Amount fee = std::min(draw_fee(shape.bytes()), funds / 2);
  const ledger::Amount each = (funds - fee) / static_cast<ledger::Amount>(shape.outputs);

  std::vector<uint32_t> keys(shape.outputs);
  for (uint32_t& key : keys) {
    key = between(0, kKeys - 1);
    draft.outputs.push_back({each, script_paying(key)});
  }
  if (shape.data_bytes > 0) {
    Bytes script{kOpReturn, static_cast<uint8_t>(shape.data_bytes)};
    std::generate_n(std::back_inserter(script), shape.data_bytes, std::ref(random_));
    draft.outputs.push_back({0, std::move(script)});
  }
  const ledger::Hash txid = draft.txid();
  for (uint32_t index = 0; index < keys.size(); ++index) {
    new_.push_back({{txid, index}, keys[index], each});
  }
  return draft;
}

std::vector<Draft> Wallet::plan(size_t bytes, bool huge) {
  // Each signature is half a byte off its mean; this is eight standard deviations of the sum.
  const double margin = 4 * std::sqrt(static_cast<double>(bytes) / kBytesPerInput);
  std::vector<Draft> drafts;
  for (double room = static_cast<double>(bytes) - margin; size() > 0 && room >= Shape{}.bytes();) {
    Shape shape = draw_shape(huge);
    while (shape.bytes() > room) shape = {(shape.inputs + 1) / 2, (shape.outputs + 1) / 2};
    drafts.push_back(pay(shape));
    room -= shape.bytes();
  }
  return drafts;
}

Wallet Wallet::split_off(size_t count) {
  const auto first = old_.end() - static_cast<ptrdiff_t>(std::min(count, old_.size()));
  Wallet other({first, old_.end()}, count, random_(), bytes_per_unit_of_fee_);
  old_.erase(first, old_.end());
  return other;
}

Draft Wallet::give_away() {
  // The last coin stays in the wallet, for the block's descendants, which are invalid anyway.
  const OwnCoin coin = size() > 1 ? take(false) : (old_.empty() ? new_ : old_).front();
  return {.inputs = {coin}, .outputs = {{coin.value, script_paying(coin.key)}}};
}

}  // namespace tessera::miner

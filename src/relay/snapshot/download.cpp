#include "snapshot/download.h"

#include <algorithm>

namespace tessera::snapshot {
namespace {

// 3 MB, which the mesh socket's buffer holds: 30 MB/s over a round trip of 100 ms.
constexpr double kMaxWindow = 48;
// Trains a round trip, once congestion has been met. One would overrun a narrow link's queue often.
constexpr double kGrowth = 0.5;
constexpr int kNoisePieces = kPiecesPerTrain / 10;
constexpr size_t kLeastTaken = 1 << 20;
constexpr Duration kLeastTimeout = 20ms;

}  // namespace

Download::Download(wire::Channel channel, const ledger::Hash& digest, uint64_t max_bytes,
                   Instant now)
    : channel_(channel), name_(name_of(digest)), max_bytes_(max_bytes), heard_(now) {}

uint64_t Download::pieces_of(uint32_t train) const {
  const uint64_t bytes = total_bytes_ == 0 ? kTrainBytes : total_bytes_ - train * kTrainBytes;
  return (uint64_t{1} << std::min((bytes - 1) / kPieceBytes + 1, kPiecesPerTrain)) - 1;
}

void Download::begin(uint64_t total_bytes) {
  if (total_bytes == 0 || total_bytes > max_bytes_) {
    state_ = total_bytes == 0 ? State::absent : State::too_large;
    return;
  }
  total_bytes_ = total_bytes;
  bytes_.resize(std::min(total_bytes, kTrainBytes));
  flights_.at(0).missing = pieces_of(0);
}

void Download::receive(const Piece& piece, Instant now) {
  if (state_ != State::running || piece.snapshot != name_ || flights_.empty()) return;
  if (total_bytes_ == 0) begin(piece.total_bytes);
  const auto flight = flights_.find(piece.index / kPiecesPerTrain);
  if (state_ != State::running || piece.total_bytes != total_bytes_ || flight == flights_.end()) {
    return;
  }
  const uint64_t bit = uint64_t{1} << piece.index % kPiecesPerTrain;
  const uint64_t offset = piece.index * kPieceBytes;
  if ((flight->second.missing & bit) == 0 ||
      piece.bytes.size() != std::min(kPieceBytes, total_bytes_ - offset)) {
    return;
  }
  copy_bytes(piece.bytes, ByteSpan(bytes_).subspan(offset - taken_));
  heard_ = now;
  flight->second.missing &= ~bit;
  if (flight->second.missing != 0) return;
  finish(flight->second, now);
  flights_.erase(flight);
  if (flights_.empty() && all_asked()) state_ = State::complete;
}

void Download::finish(const Flight& flight, Instant now) {
  if (!flight.repeated) {
    round_trip_ += (now - flight.asked - round_trip_) / 8;
    answered_ = std::max(answered_, flight.asked);
  }
  if (flight.asked > shrunk_) {
    window_ = std::min(kMaxWindow, window_ + (congested_once_ ? kGrowth / window_ : 1));
  }
}

void Download::ask(uint32_t train, Flight& flight, Instant now) {
  flight.asked = now;
  channel_.send(Ask{name_, train, flight.missing});
}

void Download::repeat(uint32_t train, Flight& flight, Instant now) {
  if (std::popcount(flight.missing) > kNoisePieces && flight.asked > shrunk_) {
    window_ = std::max(1.0, window_ * 0.7);
    round_trip_ = std::min<Duration>(round_trip_ * 5 / 4, 1s);
    congested_once_ = total_bytes_ != 0;
    shrunk_ = now;
  }
  flight.repeated = true;
  ask(train, flight, now);
}

Bytes Download::take() {
  const size_t whole =
      flights_.empty() ? bytes_.size() : flights_.begin()->first * kTrainBytes - taken_;
  if (whole < kLeastTaken && state_ != State::complete) return {};
  const auto end = bytes_.begin() + static_cast<ptrdiff_t>(whole);
  Bytes taken(bytes_.begin(), end);
  bytes_.erase(bytes_.begin(), end);
  taken_ += whole;
  return taken;
}

Instant Download::advance(Instant now) {
  if (flights_.empty()) heard_ = now;  // Nothing was asked, as nothing was taken.
  Instant next = heard_ + (total_bytes_ == 0 ? kFirstPatience : kPatience);
  if (state_ == State::running && now >= next) state_ = State::silent;
  if (state_ != State::running) return kNever;

  // Repeats go first, or a full queue would drop the same few pieces for ever.
  const Duration timeout = 2 * round_trip_ + kLeastTimeout;
  for (auto& [train, flight] : flights_) {
    // The peer answers in order, so a later question's answer shows a loss before any timeout.
    if (flight.asked < answered_ || now >= flight.asked + timeout) repeat(train, flight, now);
  }
  while (static_cast<double>(flights_.size()) < window_ &&
         (next_train_ == 0 || (!all_asked() && bytes_.size() < kMostBufferedBytes))) {
    const uint32_t train = next_train_++;
    bytes_.resize(std::min(total_bytes_, next_train_ * kTrainBytes) - taken_);
    ask(train, flights_[train] = {.missing = pieces_of(train)}, now);
  }
  for (const auto& [train, flight] : flights_) next = std::min(next, flight.asked + timeout);
  return next;
}

}  // namespace tessera::snapshot

#include "overview/record_exchange.h"

namespace tessera::overview {
namespace {

// Longer than any round trip between relays, but for queues.
constexpr Duration kRetry = 500ms;
constexpr Duration kPatience = 10 * kRetry;
// A window then takes a fifth of 1 Mbit/s, and is still tried three times within the patience.
constexpr Duration kBackoff = 3 * kRetry;

}  // namespace

void RecordGiver::on_ask(wire::Channel& peer, const AskRecord& ask,
                         const std::function<Bytes()>& copy, Instant now) {
  if (copy_.empty()) {
    copy_ = copy();
    made_ = now;
  }
  asked_ = now;
  const ByteView all = copy_;
  RecordPiece piece{.checksum = Reader(all.last(sizeof(uint64_t))).get<uint64_t>(),
                    .age_ms = static_cast<uint32_t>(std::max<int64_t>((now - made_) / 1ms, 0)),
                    .size = static_cast<uint32_t>(all.size()),
                    .offset = ask.offset < all.size() ? ask.offset : 0};
  const size_t end = std::min(all.size(), piece.offset + kWindowBytes);
  for (; piece.offset < end; piece.offset += kPieceBytes) {
    piece.bytes = all.subspan(piece.offset, std::min(kPieceBytes, end - piece.offset));
    peer.send(piece);
  }
}

void RecordGiver::advance(Instant now) {
  if (!copy_.empty() && now >= asked_ + kPatience) copy_ = Bytes();
}

std::optional<Record> RecordFetch::on_piece(const RecordPiece& piece, Instant sent) {
  if (piece.size > kMostRecordBytes || piece.bytes.empty()) return std::nullopt;
  if (std::exchange(checksum_, piece.checksum) != piece.checksum) bytes_.clear();
  window_over_ |= piece.offset + piece.bytes.size() >= std::min<size_t>(window_end_, piece.size);
  if (piece.offset < bytes_.size()) backoff_ = kBackoff;
  if (piece.offset != bytes_.size() || piece.offset >= piece.size) return std::nullopt;
  append(bytes_, piece.bytes);
  progress_ = sent;
  if (bytes_.size() == window_end_ && sent < asked_ + kRetry / 2) backoff_ /= 2;
  if (bytes_.size() < piece.size) return std::nullopt;
  return parse_record(bytes_, sent - piece.age_ms * 1ms);
}

Instant RecordFetch::advance(wire::Channel& peer, Duration pause, Instant now) {
  pause = std::max(pause, backoff_);
  const auto due = [&] { return asked_ + (window_over_ ? pause : std::max(pause, kRetry)); };
  if (now >= due()) {
    peer.send(AskRecord{static_cast<uint32_t>(bytes_.size())});
    asked_ = now;
    window_end_ = bytes_.size() + kWindowBytes;
    window_over_ = false;
  }
  return due();
}

bool RecordFetch::has_failed(Instant now) const { return now >= progress_ + kPatience; }

}  // namespace tessera::overview

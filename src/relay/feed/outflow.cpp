#include "feed/outflow.h"

namespace tessera::feed {
namespace {

// 4 MB, and a fifth for its index.
constexpr size_t kLargestBlock = size_t{5} << 20;

}  // namespace

void Outflow::count(size_t bytes, Kind kind) {
  under_way_ += bytes;
  if (kind == Kind::send) answers_ += bytes;
  if (line_->out.size() <= kMostBacklog) return;
  line_->closed = true;
  line_->out = {};
}

size_t Outflow::put_piece() {
  const size_t bytes = std::min(later_.size(), kPieceBytes);
  put(Piece{later_.take(bytes)});
  if (later_.empty()) later_ = {};
  return bytes;
}

void Outflow::on_received(const Received& received) {
  line_->closed |= received.bytes > under_way_;
  under_way_ -= std::min<size_t>(received.bytes, under_way_);
  answers_ = std::min(answers_, under_way_);
}

bool Outflow::jammed() const { return under_way_ > window_ + kLargestBlock; }

}  // namespace tessera::feed

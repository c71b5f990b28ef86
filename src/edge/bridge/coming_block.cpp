#include "bridge/coming_block.h"

namespace tessera::bridge {

void ComingBlock::seek(std::string_view body) {
  while (read_ < body.size()) {
    read_ = std::min(body.find('"', read_), body.size());
    if (start_ > 0 && read_ - start_ > 2 * sizeof(ledger::Header)) {
      stage_ = Stage::coming;
      read_ = start_;
      return block_.reserve(std::max(request_bytes_, body.size()) / 2);
    }
    if (read_ < body.size()) start_ = ++read_;
  }
}

void ComingBlock::read_on(std::string_view body) {
  if (stage_ == Stage::sought) seek(body);
  if (stage_ != Stage::coming) return;
  const size_t end = body.find('"', read_);
  const bool is_whole = end != std::string_view::npos;
  const size_t digits = is_whole ? end - read_ : (body.size() - read_) / 2 * 2;
  const std::optional<Bytes> bytes = from_hex(body.substr(read_, digits));
  read_ += digits;
  if (bytes) block_.append(*bytes);
  stage_ = !bytes ? Stage::no_block : is_whole ? Stage::whole : Stage::coming;
}

std::string_view ComingBlock::text_in(std::string_view body) const {
  return stage_ == Stage::whole ? body.substr(start_, read_ - start_) : "";
}

}  // namespace tessera::bridge

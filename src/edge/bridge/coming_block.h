// What looks like the block in a pool's request, decoded and hashed while the rest still comes. It
// is the first stretch between two quotes that is longer than a header, if that is hexadecimal.
#pragma once

#include "ledger/block_stream.h"

namespace tessera::bridge {

class ComingBlock {
 public:
  explicit ComingBlock(size_t request_bytes = 0) : request_bytes_(request_bytes) {}

  // `body` is all of the request that has come. Each byte is looked at once.
  void read_on(std::string_view body);
  // Where it is in the whole body. Empty if there is none.
  std::string_view text_in(std::string_view body) const;
  // Once, and only if there is one.
  ledger::ParsedBlock parse(uint32_t witness_time) { return block_.finish(witness_time); }

 private:
  enum class Stage : uint8_t { sought, coming, whole, no_block };

  void seek(std::string_view body);

  size_t request_bytes_;
  Stage stage_ = Stage::sought;
  size_t start_ = 0;  // Behind the last quote, or 0 before the first.
  size_t read_ = 0;
  ledger::BlockStream block_;
};

}  // namespace tessera::bridge

// The record of a run: always a hash of everything that happened, and text on request.
#pragma once

#include <fmt/format.h>

#include <ostream>

#include "ledger/hash.h"
#include "sim/scheduler.h"

namespace tessera::sim {

// The last eight digits of a block's hash, as traces name it.
std::string brief(const ledger::Hash& block);
// A datagram's type and its main fields.
std::string describe(ByteView datagram);

struct TraceOptions {
  std::ostream* out = nullptr;
  bool packets = false;
};

class Trace {
 public:
  Trace(const Scheduler& scheduler, TraceOptions options)
      : scheduler_(scheduler), options_(options) {}

  template <class... Args>
  void event(fmt::format_string<Args...> format, Args&&... args) {
    const std::string text = fmt::format(format, std::forward<Args>(args)...);
    absorb(bytes_of_text(text));
    print(text);
  }
  // `fate` says whether it was sent, lost or delivered.
  void packet(std::string_view from, std::string_view to, ByteView datagram, std::string_view fate);

  uint64_t hash() const { return hash_; }

 private:
  void absorb(ByteView bytes);
  void print(std::string_view text) const;

  const Scheduler& scheduler_;
  TraceOptions options_;
  uint64_t hash_ = 0;
};

}  // namespace tessera::sim

// No sequence of pieces makes a download write outside its memory or outgrow its limit.
#include "snapshot/download.h"

namespace {

using namespace tessera;

struct Nowhere : wire::Outbox {
  void send_train(const wire::Path&, ByteView, size_t) override {}
};

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  constexpr uint64_t kLimit = 4 * snapshot::kTrainBytes;
  static const Bytes filling(2 * snapshot::kPieceBytes);
  Nowhere nowhere;
  Instant now;
  snapshot::Download download({.outbox = &nowhere}, {}, kLimit, now);
  Reader in({data, size});
  const auto total_bytes = in.get<uint32_t>() % (2 * kLimit);
  size_t taken = 0;
  while (in.ok()) {
    now += in.get<uint8_t>() * 1ms;
    download.advance(now);
    // A run of pieces, so that short inputs can complete trains.
    const uint32_t first = in.get<uint8_t>();
    const uint32_t end = first + in.get<uint8_t>();
    const size_t bytes = (snapshot::kPieceBytes + in.get<uint16_t>()) % filling.size();
    for (uint32_t index = first; index < end; ++index) {
      download.receive({0, total_bytes, index, ByteView(filling).first(bytes)}, now);
    }
    taken += download.take().size();
    assert(taken <= kLimit);
  }
  assert(download.state() != snapshot::Download::State::complete || taken == total_bytes);
  return 0;
}

#include "runner/nap.h"

namespace tessera::runner {
namespace {

// A line that leaves more between two datagrams was idle, or is so slow that wake-ups are few.
constexpr Duration kPause = 2ms;
constexpr uint32_t kLeastGaps = 2;
// A few gaps say little of the next fifty.
constexpr uint32_t kForesight = 4;

}  // namespace

void Nap::on_datagram(ByteView datagram, Instant arrived) {
  if (wire::type_of(datagram) != wire::Type::data) return;
  Reader in(wire::unsealed_payload(datagram));
  wire::DataHeader header;
  wire::decode(in, header);
  ++gaps_;
  if (std::exchange(last_, arrived) + kPause < arrived || arrived < first_)
    std::tie(first_, gaps_) = std::pair(arrived, 0);
  const uint32_t sure = std::min(gaps_, kMostDatagrams);
  // The more gaps it has seen, the closer to the reply's end it dares to wake.
  const uint32_t ahead =
      std::min({header.left * sure / (sure + 1), kMostDatagrams, sure * kForesight});
  until_ = gaps_ < kLeastGaps ? kLongAgo
                              : arrived + std::min((arrived - first_) / gaps_ * ahead, kLongest);
}

}  // namespace tessera::runner

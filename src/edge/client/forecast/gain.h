// Whether a node gains by following a forecast. That costs its upstream a request for each page,
// and the bytes of all that is never mined.
//
// 1. With a mempool it gains from a block that comes as a recipe. Any other takes the same round
//    trips with pages as without. With none it also gains if pages give a quarter of the block.
// 2. A block counts only if pages of a quarter of its size were listed since the last. One that
//    cannot fetch them in time so makes way for others.
// 3. After kMisses in a row it rests for some blocks, and then has one more try. The rest doubles
//    each time, since a try costs a whole forecast. A gain begins that anew.
#pragma once

#include <algorithm>
#include <cstdint>

namespace tessera::client {

class ForecastGain {
 public:
  // One may be a block that came just after its transactions, or at a change of relay.
  static constexpr uint32_t kMisses = 2;
  static constexpr uint32_t kFirstRest = 8;
  // Half an hour.
  static constexpr uint32_t kLongestRest = 64;

  enum class Outcome : uint8_t { gain, miss, unpaid };

  void on_block(Outcome outcome) {
    if (rest_left_ > 0) {
      --rest_left_;
    } else if (outcome == Outcome::gain) {
      *this = {};
    } else if (outcome == Outcome::miss && ++misses_ >= kMisses) {
      rest_left_ = rest_;
      rest_ = std::min(2 * rest_, kLongestRest);
    }
  }
  bool rests() const { return rest_left_ > 0; }

 private:
  uint32_t misses_ = 0;
  uint32_t rest_ = kFirstRest;  // the next
  uint32_t rest_left_ = 0;
};

}  // namespace tessera::client

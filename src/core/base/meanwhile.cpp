#include "base/meanwhile.h"

#include "base/workers.h"

namespace tessera {
namespace {

// With the caller. Three hash a block faster than a socket brings it.
constexpr unsigned kMostThreads = 4;

}  // namespace

void offer_to_helpers(std::function<void()> job) {
  // It is never destroyed, since other threads may use it while the program exits.
  static Workers& helpers =
      *new Workers(std::min(std::thread::hardware_concurrency(), kMostThreads));
  helpers.offer(std::move(job));
}

}  // namespace tessera

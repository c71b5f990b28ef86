#include "bridge/mined_file.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "runner/stored.h"

namespace tessera::bridge {
namespace {

constexpr const char* kName = "mined";
constexpr size_t kPlaces = MinedFile::kKept + 1;

constexpr off_t offset_of(size_t place) {
  return static_cast<off_t>(sizeof(runner::FormatTag) + place % kPlaces * sizeof(ledger::Hash));
}

void warn_of(const std::runtime_error& error) {
  spdlog::warn("a restart may forget which blocks are the pool's: {}", error.what());
}

}  // namespace

MinedFile::MinedFile(const std::filesystem::path& state)
    : folder_(state),
      durable_(folder_, kName),
      file_(checked(openat(folder_.descriptor(), kName, O_WRONLY | O_CLOEXEC),
                    (state / kName).string())) {
  const Bytes bytes = read_file(state / kName);
  Reader in(bytes);
  in.get<runner::FormatTag>();
  std::vector<ledger::Hash> ring(kPlaces);
  for (ledger::Hash& place : ring) {
    if (in.rest().size() >= sizeof place) place = in.get<ledger::Hash>();
  }
  next_ = static_cast<size_t>(std::ranges::find(ring, ledger::Hash{}) - ring.begin()) % kPlaces;
  for (size_t i = 0; i < kPlaces; ++i) {
    if (const ledger::Hash& each = ring[(next_ + i) % kPlaces]; each != ledger::Hash{})
      stored_.push_back(each);
  }
  // That takes its room, and a forerunner's sync may have failed.
  Bytes whole;
  append_plain(whole, runner::FormatTag{});
  for (const ledger::Hash& each : ring) append_plain(whole, each);
  try {
    durable_.write(0, whole);
  } catch (const std::runtime_error& error) {
    warn_of(error);
  }
  syncer_.post([this] { sync(1, 0, {}); });
}

void MinedFile::add(const ledger::Hash& block) {
  const size_t place = std::exchange(next_, (next_ + 1) % kPlaces);
  writer_.post([this, block, place, change = ++changes_] {
    // The sync writes the hash again, and tells of any fault.
    const ledger::Hash zero{};
    std::ignore = pwrite(file_.get(), &block, sizeof block, offset_of(place));
    std::ignore = pwrite(file_.get(), &zero, sizeof zero, offset_of(place + 1));
    syncer_.post([this, block, place, change] { sync(change, place, block.bytes); });
  });
}

void MinedFile::sync(uint64_t change, size_t place, ByteView bytes) try {
  durable_.write(offset_of(place), bytes);
  is_lapped_ |= changes_ >= change + kKept;
  if (change < changes_) return;  // The next sync does for both.
  if (is_lapped_) durable_.write(offset_of(place + 1), ledger::Hash().bytes);
  is_lapped_ = false;
  durable_.sync();
  synced_ = change;
} catch (const std::runtime_error& error) {
  warn_of(error);
}

}  // namespace tessera::bridge

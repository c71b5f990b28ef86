#include "store/memory_disk.h"

#include <algorithm>
#include <random>
#include <utility>

namespace tessera::store {

void MemoryDisk::Change::apply(Bytes& content) const {
  content.resize(bytes ? std::max<uint64_t>(content.size(), offset + bytes->size()) : offset);
  if (bytes) copy_bytes(*bytes, ByteSpan(content).subspan(offset));
}

void MemoryDisk::File::forget_failed() {
  forgotten |= failed > 0;
  unsynced.erase(unsynced.begin(), unsynced.begin() + static_cast<ptrdiff_t>(failed));
  failed = 0;
}

void MemoryDisk::File::show_device() {
  if (!std::exchange(forgotten, false)) return;
  content = synced.value_or(Bytes{});
  for (const Change& change : unsynced) change.apply(content);
}

MemoryDisk& MemoryDisk::operator=(const MemoryDisk& other) {
  if (this == &other) return *this;
  const std::scoped_lock lock(mutex_, other.mutex_);
  state_ = other.state_;
  return *this;
}

void MemoryDisk::cut_power_after(uint64_t count) {
  const std::lock_guard lock(mutex_);
  state_.power_fails_at = state_.changes + count;
}

void MemoryDisk::crash(uint64_t seed) {
  const std::lock_guard lock(mutex_);
  std::mt19937_64 random(seed);
  state_.power_fails_at = kUnlimited;
  for (auto& [name, file] : state_.files) {
    file.failed = 0;  // A failed sync may have written any part.
    file.show_device();
    if (file.unsynced.empty() || (!file.synced && random() % 4 == 0)) continue;
    file.content = file.synced.value_or(Bytes{});
    // Left to chance one by one, all of a file's changes would too rarely survive together.
    const bool keep_all = random() % 4 == 0;
    for (Change& change : std::exchange(file.unsynced, {})) {
      enum Fate : uint8_t { kept, lost, torn, fates };
      const uint64_t fate = keep_all ? uint64_t{kept} : random() % fates;
      if (fate == torn && change.bytes) change.bytes->resize(random() % (change.bytes->size() + 1));
      if (fate != lost) change.apply(file.content);
    }
    file.synced = file.content;
  }
  std::erase_if(state_.files, [](const auto& item) { return !item.second.synced; });
}

void MemoryDisk::fail_device(bool fail) {
  const std::lock_guard lock(mutex_);
  state_.device_fails = fail;
}

void MemoryDisk::end_process() {
  const std::lock_guard lock(mutex_);
  for (auto& [name, file] : state_.files) file.forget_failed();
}

void MemoryDisk::release(const std::string& name) {
  const std::lock_guard lock(mutex_);
  if (state_.files.contains(name)) state_.files.at(name).forget_failed();
}

void MemoryDisk::drop_cached(const std::string& name) const {
  const std::lock_guard lock(mutex_);
  if (state_.files.contains(name)) state_.files.at(name).show_device();
}

uint64_t MemoryDisk::room() const {
  const std::lock_guard lock(mutex_);
  return state_.capacity - std::min(state_.capacity, used());
}

void MemoryDisk::set_capacity(uint64_t bytes) {
  const std::lock_guard lock(mutex_);
  state_.capacity = bytes;
}

void MemoryDisk::damage(uint64_t seed, void (*harm)(Bytes& content, size_t place)) {
  const std::lock_guard lock(mutex_);
  uint64_t place = std::mt19937_64(seed)() % std::max<uint64_t>(used(), 1);
  for (auto& [name, file] : state_.files) {
    if (place < file.content.size()) {
      harm(file.content, place);
      if (file.synced && place < file.synced->size()) harm(*file.synced, place);
      return;
    }
    place -= file.content.size();
  }
}

void MemoryDisk::flip_byte(uint64_t seed) {
  damage(seed, [](Bytes& content, size_t place) { content[place] ^= 0xff; });
}

void MemoryDisk::flip_byte_of(ByteView bytes) {
  const std::lock_guard lock(mutex_);
  for (auto& [name, file] : state_.files) {
    const auto found = std::ranges::search(file.content, bytes);
    if (found.empty()) continue;
    found.back() ^= 1;
    file.synced = file.content;
    file.unsynced.clear();
    file.failed = 0;
    return;
  }
}

void MemoryDisk::cut_file(uint64_t seed) {
  damage(seed, [](Bytes& content, size_t place) { content.resize(place); });
}

uint64_t MemoryDisk::used() const {
  const std::lock_guard lock(mutex_);
  uint64_t total = 0;
  for (const auto& [name, file] : state_.files) total += file.content.size();
  return total;
}

uint64_t MemoryDisk::changes() const {
  const std::lock_guard lock(mutex_);
  return state_.changes;
}

uint64_t MemoryDisk::syncs() const {
  const std::lock_guard lock(mutex_);
  return state_.syncs;
}

std::vector<std::string> MemoryDisk::list() const {
  const std::lock_guard lock(mutex_);
  std::vector<std::string> names;
  names.reserve(state_.files.size());
  for (const auto& [name, file] : state_.files) names.push_back(name);
  return names;
}

uint64_t MemoryDisk::size(const std::string& name) const {
  const std::lock_guard lock(mutex_);
  const auto file = state_.files.find(name);
  return file == state_.files.end() ? 0 : file->second.content.size();
}

Bytes MemoryDisk::read(const std::string& name, uint64_t offset, size_t size) const {
  const std::lock_guard lock(mutex_);
  if (offset >= this->size(name)) return {};
  const ByteView rest = ByteView(state_.files.at(name).content).subspan(offset);
  const ByteView wanted = rest.first(std::min(size, rest.size()));
  return {wanted.begin(), wanted.end()};
}

std::unique_lock<std::recursive_mutex> MemoryDisk::begin_change() {
  std::unique_lock lock(mutex_);
  if (state_.changes >= state_.power_fails_at) throw PowerCut{};
  ++state_.changes;
  return lock;
}

void MemoryDisk::require_device(const std::string& name) const {
  if (state_.device_fails) throw DiskError("cannot write " + name + ": Input/output error");
}

void MemoryDisk::record(const std::string& name, Change change) {
  File& file = state_.files[name];
  change.apply(file.content);
  file.unsynced.push_back(std::move(change));
}

void MemoryDisk::write(const std::string& name, uint64_t offset, ByteView bytes) {
  const auto lock = begin_change();
  const uint64_t overwritten = size(name) - std::min(size(name), offset);
  const ByteView fits =
      bytes.first(std::min(bytes.size(), overwritten + std::min(room(), bytes.size())));
  record(name, {offset, Bytes(fits.begin(), fits.end())});
  if (fits.size() < bytes.size()) throw DiskFull("cannot write " + name + ": the disk is full");
}

void MemoryDisk::truncate(const std::string& name, uint64_t size) {
  const auto lock = begin_change();
  require_device(name);
  record(name, {size, std::nullopt});
}

void MemoryDisk::sync(const std::string& name) {
  const auto lock = begin_change();
  ++state_.syncs;
  File& file = state_.files[name];
  file.failed = state_.device_fails ? file.unsynced.size() : 0;
  require_device(name);
  if (!file.synced) file.synced.emplace();
  for (const Change& change : std::exchange(file.unsynced, {})) change.apply(*file.synced);
}

void MemoryDisk::rename(const std::string& from, const std::string& to) {
  const auto lock = begin_change();
  auto node = state_.files.extract(from);
  if (!node) throw DiskError("cannot rename " + from + ": no such file");
  state_.files[to] = std::move(node.mapped());
}

void MemoryDisk::remove(const std::string& name) {
  const auto lock = begin_change();
  state_.files.erase(name);
}

}  // namespace tessera::store

#include "store/bad_places.h"

namespace tessera::store {
namespace {

constexpr size_t kMostPlaces = 4096;

}  // namespace

bool BadPlaces::on_failed(const std::string& name, uint64_t offset, Instant now) {
  const std::lock_guard lock(mutex_);
  if (pages_.size() == kMostPlaces) pages_.clear();
  Failures& failures = pages_.try_emplace({name, offset / kPageBytes}, Failures{now}).first->second;
  any_ = true;
  return ++failures.count >= kFailures && now >= failures.first + kPatience;
}

void BadPlaces::on_read(const std::string& name, uint64_t offset, size_t size) {
  if (!any_ || size == 0) return;
  const std::lock_guard lock(mutex_);
  pages_.erase(pages_.lower_bound({name, offset / kPageBytes}),
               pages_.upper_bound({name, (offset + size - 1) / kPageBytes}));
  any_ = !pages_.empty();
}

}  // namespace tessera::store

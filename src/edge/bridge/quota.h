// A bound on the bytes that one kind of work holds at a time. For any thread.
#pragma once

#include <atomic>
#include <memory>

namespace tessera::bridge {

class Quota {
 public:
  // Gives its bytes back when its last copy is destroyed.
  using Share = std::shared_ptr<void>;

  // A share counts for at least `bytes / shares`, which bounds their number too.
  Quota(size_t bytes, size_t shares) : most_(bytes), least_(bytes / shares) {}

  // The last share may go over the bound, so no piece of work is too large.
  bool has_room() const { return *taken_ < most_; }
  bool is_unused() const { return *taken_ == 0; }
  Share take(size_t bytes) {
    bytes = std::max(bytes, least_);
    *taken_ += bytes;
    return {nullptr, [taken = taken_, bytes](void*) { *taken -= bytes; }};
  }

 private:
  size_t most_;
  size_t least_;
  std::shared_ptr<std::atomic<size_t>> taken_ = std::make_shared<std::atomic<size_t>>(0);
};

}  // namespace tessera::bridge

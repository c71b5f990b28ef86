// The one way in which any program writes what must outlast a power cut.
//
// Linux reports a failed write-back once, and only to descriptors that were open at the time. It
// then keeps the pages as clean: reads show the right bytes, and a later sync passes with nothing
// to write. Hence three rules.
//
// - A file is synced through the descriptor that wrote it.
// - What was written stays in memory until a sync has passed. After a failure, the next sync writes
//   all of it again.
// - A process knows nothing of its forerunner's failures. Whoever opens a file that is changed in
//   place writes its last change again before relying on it. A file that is replaced whole needs
//   only its folder's sync, since its bytes were durable before it got its name.
//
// Failures are thrown as std::system_error, and name the file.
#pragma once

#include <atomic>
#include <functional>
#include <vector>

#include "base/files.h"

namespace tessera {

// Skipping them is for filling a directory with test data, which a power cut may then spoil.
enum class Syncs : uint8_t { real, skipped };

// Is given a new file's descriptor, before that has content or its name.
using PrepareDraft = std::function<void(int draft)>;

// The names in a directory. Safe to use from several threads.
class Folder {
 public:
  explicit Folder(std::filesystem::path path, Syncs syncs = Syncs::real);

  const std::filesystem::path& path() const { return path_; }
  int descriptor() const { return folder_.get(); }

  // These are atomic, and durable on return. They may throw after taking effect.
  void replace(const std::string& name, ByteView content, mode_t mode = 0644,
               const PrepareDraft& prepare = {});
  void rename(const std::string& from, const std::string& to);
  void remove(const std::string& name);

  // Makes the folder and all names in it durable, unless they are known to be.
  void settle();
  // Removes what replace() has left in processes that died, as far as it can.
  void remove_drafts() const;

 private:
  friend class DurableFile;
  bool settled() const { return settled_ == doubts_; }
  void sync_names();
  void sync_own_name() const;

  std::filesystem::path path_;
  Syncs syncs_;
  Descriptor folder_;
  // The first doubt is that an earlier process died before a sync. Each failure adds one.
  std::atomic<uint64_t> doubts_ = 1;
  std::atomic<uint64_t> settled_ = 0;
};

// A file that is changed in place. One thread at a time may use it.
class DurableFile {
 public:
  // Creates the file if it is missing. `folder` must outlive this.
  DurableFile(Folder& folder, std::string name, mode_t mode = 0644);

  // These may throw with some of the work done.
  void write(uint64_t offset, ByteView bytes);
  void truncate(uint64_t size);
  // A hint that sync() will follow: the device may start now.
  void start_sync() const;
  // On return every change made through this object is durable, and so is the file's name.
  void sync();

 private:
  friend class Folder;
  // A write, or without bytes a truncation to `offset`.
  struct Change {
    uint64_t offset = 0;
    Bytes bytes;
  };

  void apply(uint64_t offset, ByteView bytes);
  void sync_content();
  void require(bool done);

  Folder& folder_;
  std::string name_;
  Descriptor file_;
  bool created_ = false;  // Its name is not durable yet.
  bool failed_ = false;   // The cache may show what the device lacks.
  std::vector<Change> unsynced_;
};

// As in files.h. The file is private unless `prepare` changes that.
void write_file(const std::filesystem::path& path, ByteView content, const PrepareDraft& prepare);

// Like write_file(), but content that the file shows already is written again in place, which needs
// no room. Nobody else may replace the file meanwhile.
void keep_file(const std::filesystem::path& path, ByteView content);

// Makes a directory and its parents, or takes over one that is there: on return it is settled, and
// has no dead drafts. Throws InputError if it cannot be made.
void make_directory(const std::filesystem::path& path);

}  // namespace tessera

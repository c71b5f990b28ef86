#include "validator/validated_log.h"

#include <spdlog/spdlog.h>

namespace tessera::validator {
namespace {

// A note matters only once its block is replaced, and is synced then.
constexpr size_t kMostUnsynced = 256;

}  // namespace

void ValidatedLog::add(const ledger::Block& block, ledger::Height height) try {
  if (path_.empty()) return;
  open();
  if (failing_) file_->sync();  // So that nothing piles up behind a failing disk.
  const Note note{height, ledger::sha256(block.bytes())};
  const Note former = notes_[height % kHeights];
  // An emptied relay goes through the old heights again.
  if (former.height > height || former.digest == note.digest) return;
  if (former.height == height) put(notes_.size(), former);
  if (former.height == height || unsynced_ >= kMostUnsynced) {
    file_->sync();
    unsynced_ = 0;
  }
  put(height % kHeights, note);
  failing_ = false;
} catch (const std::runtime_error& error) {
  warn(error);
}

bool ValidatedLog::has(const ledger::Block& block) try {
  if (path_.empty()) return false;
  if (!file_) read();
  return std::ranges::count(notes_, ledger::sha256(block.bytes()), &Note::digest) > 0;
} catch (const std::runtime_error& error) {
  warn(error);
  return false;
}

void ValidatedLog::read() {
  const Bytes content = exists(path_) ? read_file(path_) : Bytes{};
  notes_.clear();
  for (Reader in(content); in.rest().size() >= sizeof(Note);) notes_.push_back(in.get<Note>());
  notes_.resize(std::max(notes_.size(), kHeights));
}

void ValidatedLog::open() {
  if (file_) return;
  folder_.emplace(
      path_.parent_path());  // First, so that no disk that comes later is written unread.
  read();
  file_.emplace(*folder_, path_.filename());
}

void ValidatedLog::put(size_t place, Note note) {
  file_->write(place * sizeof(Note), bytes_of(note));
  notes_.resize(std::max(notes_.size(), place + 1));
  notes_[place] = note;
  ++unsynced_;
}

void ValidatedLog::warn(const std::exception& error) {
  if (!std::exchange(failing_, true))
    spdlog::warn("if the relay is emptied, it may not get side blocks back: {}", error.what());
}

}  // namespace tessera::validator

#include "daemon/kept_record.h"

#include <spdlog/spdlog.h>

#include "base/error.h"
#include "base/workers.h"

namespace tessera::daemon {

slowpath::Written WriteLog::attempt(const std::function<void()>& write) try {
  write();
  failing = false;
  return {};
} catch (const std::runtime_error& error) {
  const std::string failure = fmt::format("{} is not kept: {}", what, error.what());
  if (!std::exchange(failing, true)) spdlog::warn("{}", failure);
  return {failure};
}

// A folder that cannot be used now may still have the record, so it is waited for.
void KeptRecord::open() try {
  file_.reset();
  if (!disk_) disk_ = store::inspect_directory(path_.parent_path());
  file_.emplace(*disk_, params_, path_.filename(), most_bytes_);
} catch (const InputError& error) {
  throw store::DiskError(error.what());
}

void KeptRecord::read_all(std::initializer_list<KeptRecord*> records, Opening& opening) {
  Workers(records.size()).in_parallel(records.size(), [&](size_t index) {
    KeptRecord* record = records.begin()[index];
    opening.read(record->log_.what, [record] {
      record->open();
      record->found_ = record->file_->read();
    });
  });
}

bool KeptRecord::has_unseen_content() try {
  return !seen_.empty() && !seen_.contains(file_->read());
} catch (const store::DiskError&) {
  return false;  // A bad sector must not keep the file from being replaced.
}

slowpath::Written KeptRecord::write(const std::filesystem::path& folder, ByteView record) {
  const std::filesystem::path path = folder / path_.filename();
  const bool moved = std::exchange(path_, path) != path;
  // After a failure the folder may have been made or mounted anew.
  const bool anew = moved || log_.failing;
  if (!seen_.empty()) seen_.emplace(record.begin(), record.end());
  bool unseen = false;
  slowpath::Written written = log_.attempt([&] {
    if (!anew) return file_->write(record);
    disk_.reset();
    open();
    unseen = !moved && has_unseen_content();
    if (!unseen) file_->replace(record);
  });
  if (unseen) throw std::runtime_error(log_.what + " has turned up, and is read at the next start");
  if (written.durable() && !seen_.empty()) seen_ = {Bytes(), Bytes(record.begin(), record.end())};
  return written;
}

}  // namespace tessera::daemon

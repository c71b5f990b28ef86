#include "daemon/kept_record.h"

#include <spdlog/spdlog.h>

#include "base/error.h"
#include "base/workers.h"

namespace tessera::daemon {

void KeptRecord::read() {
  try {
    if (!disk_) disk_ = store::inspect_directory(path_.parent_path());
  } catch (const InputError& error) {
    return warn(error);
  }
  found_ = file_.emplace(*disk_, params_, path_.filename(), most_bytes_).read();
}

void KeptRecord::read_all(std::initializer_list<KeptRecord*> records, Opening& opening) {
  Workers(records.size()).in_parallel(records.size(), [&](size_t index) {
    KeptRecord* record = records.begin()[index];
    opening.read(record->what_, [record] { record->read(); });
  });
}

void KeptRecord::warn(const std::exception& error) {
  if (!std::exchange(failing_, true)) spdlog::warn("{} is not kept: {}", what_, error.what());
}

bool KeptRecord::write(ByteView record) {
  if (!file_) return false;
  try {
    file_->write(record);
    failing_ = false;
  } catch (const store::DiskError& error) {
    warn(error);
  }
  return !failing_;
}

}  // namespace tessera::daemon

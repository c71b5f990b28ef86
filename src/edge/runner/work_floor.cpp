#include "runner/work_floor.h"

#include "runner/stored.h"

namespace tessera::runner {

WorkFloor::WorkFloor(std::filesystem::path path, const ledger::Hash& genesis)
    : path_(std::move(path)), folder_(absolute(path_).parent_path()), genesis_(genesis) {
  if (!exists(path_)) return;
  const Bytes bytes = read_file(path_);
  if (!intact(bytes)) return;
  Reader in(bytes);
  read_format_tag(in, path_);
  if (in.get<ledger::Hash>() != genesis_) return;
  mark_ = in.get<Mark>();
}

WorkFloor::Mark WorkFloor::mark() const {
  const std::scoped_lock lock(mutex_);
  return mark_;
}

std::error_code WorkFloor::raise(const ledger::Work& work, const ledger::Hash& block) {
  const std::scoped_lock lock(mutex_);
  if (durable_ && work <= mark_.work) return {};
  if (work > mark_.work) mark_ = {work, block};
  Bytes bytes;
  append_plain(bytes, FormatTag{});
  append_plain(bytes, genesis_);
  append_plain(bytes, mark_);
  append_plain(bytes, checksum(bytes));
  durable_ = false;
  try {
    DurableFile file(folder_, path_.filename());
    file.write(0, bytes);
    file.sync();
  } catch (const std::system_error& error) {
    return error.code();
  }
  durable_ = true;
  return {};
}

}  // namespace tessera::runner

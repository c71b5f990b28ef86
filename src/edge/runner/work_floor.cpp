#include "runner/work_floor.h"

#include "runner/stored.h"

namespace tessera::runner {

WorkFloor::WorkFloor(std::filesystem::path path, const ledger::Hash& genesis)
    : path_(std::move(path)), folder_(absolute(path_).parent_path()), genesis_(genesis) {
  if (!exists(path_)) return;
  const Bytes bytes = read_file(path_);
  if (!intact(bytes)) return;
  Reader in(ByteView(bytes).first(bytes.size() - sizeof(Checksum)));
  read_format_tag(in, path_);
  if (in.get<ledger::Hash>() != genesis_) return;
  mark_ = in.get<Mark>();
  const ByteView note = in.rest();
  note_.assign(note.begin(), note.end());
}

WorkFloor::Mark WorkFloor::mark() const {
  const std::scoped_lock lock(mutex_);
  return mark_;
}

Bytes WorkFloor::note() const {
  const std::scoped_lock lock(mutex_);
  return note_;
}

std::error_code WorkFloor::raise(const ledger::Work& work, const ledger::Hash& block,
                                 ByteView note) {
  const std::scoped_lock lock(mutex_);
  if (durable_ && work <= mark_.work) return {};
  if (work > mark_.work) {
    mark_ = {work, block};
    note_.assign(note.begin(), note.end());
  }
  Bytes bytes;
  append_plain(bytes, FormatTag{});
  append_plain(bytes, genesis_);
  append_plain(bytes, mark_);
  bytes.insert(bytes.end(), note_.begin(), note_.end());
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

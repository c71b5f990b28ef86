#include "client_cli/ordered/told_note.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "runner/stored.h"

namespace tessera::client_cli {
namespace {

// Even a write to the cache can wait for a stalled disk, and a status line may be next.
constexpr Duration kNotePatience = 400ms;

// The end of the output at some moment. All zero for a final count, which is all that release 0.6.0
// wrote.
struct Place {
  uint64_t boot = 0;
  uint64_t inode = 0;
  int64_t bytes = 0;
};

Place place_of(int output, uint64_t boot) {
  struct stat facts{};
  fstat(output, &facts);
  return {boot, facts.st_ino, facts.st_size};
}

}  // namespace

ToldNote::ToldNote(std::filesystem::path path, int output)
    : path_(std::move(path)),
      output_(output),
      boot_(runner::checksum(try_read_file("/proc/sys/kernel/random/boot_id").value_or(Bytes{}))) {}

ToldNote::Count ToldNote::read() const {
  const Bytes note = try_read_file(path_).value_or(Bytes{});
  if (!runner::intact(note)) return {};
  Reader in(ByteView(note).first(note.size() - sizeof(runner::Checksum)));
  const auto printed = in.get<uint64_t>();
  const auto then = in.get<Place>();
  const Place now = place_of(output_, boot_);
  const bool has_shrunk = now.inode == then.inode && now.bytes < then.bytes;
  return {printed, then.boot == 0 || (then.boot == now.boot && !has_shrunk)};
}

void ToldNote::open() {
  file_ = Descriptor(checked(::open(path_.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0644),
                             "cannot write " + path_.string()));
}

void ToldNote::write(uint64_t printed, bool is_final) {
  Bytes note;
  append_plain(note, printed);
  append_plain(note, is_final ? Place{} : place_of(output_, boot_));
  append_plain(note, runner::checksum(note));
  const auto write = [this, note = std::move(note)] {
    // If it fails, the next run repeats the line.
    [[maybe_unused]] const ssize_t written = pwrite(file_.get(), note.data(), note.size(), 0);
  };
  writer_.post_and_wait(write, kNotePatience);
}

}  // namespace tessera::client_cli

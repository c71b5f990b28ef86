#include "base/files.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include "base/error.h"

namespace tessera {
namespace {

constexpr int kWaitForWriterMs = 1000;
constexpr int kWaitForBytesMs = 10'000;

InputError too_large(const std::filesystem::path& path, size_t most_bytes) {
  const std::string limit = most_bytes >= (1U << 20) ? fmt::format("{} MiB", most_bytes >> 20)
                                                     : fmt::format("{} bytes", most_bytes);
  return InputError("{} is too large: the limit is {}", path.string(), limit);
}

bool is_device(const struct stat& status) {
  const bool dev_null = S_ISCHR(status.st_mode) && status.st_rdev == makedev(1, 3);
  return (S_ISCHR(status.st_mode) || S_ISBLK(status.st_mode)) && !dev_null;
}

bool readable_within(const Descriptor& file, int milliseconds) {
  pollfd watch{file.get(), POLLIN};
  return TEMP_FAILURE_RETRY(poll(&watch, 1, milliseconds)) > 0;
}

}  // namespace

Descriptor::~Descriptor() {
  if (fd_ >= 0) close(fd_);
}

Bytes read_file(const std::filesystem::path& path, size_t most_bytes) {
  const std::string doing = "cannot read " + path.string();
  const Descriptor file(
      checked(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK | O_NOCTTY), doing));
  struct stat status{};
  checked(fstat(file.get(), &status), doing);
  if (is_device(status)) throw InputError("{} is a device, not a file", path.string());
  if (std::cmp_greater(status.st_size, most_bytes)) throw too_large(path, most_bytes);
  if (S_ISFIFO(status.st_mode)) readable_within(file, kWaitForWriterMs);

  Bytes content;
  content.reserve(static_cast<size_t>(status.st_size));
  std::array<uint8_t, 65536> buffer{};
  while (const ssize_t size = read(file.get(), buffer.data(), buffer.size())) {
    if (size < 0 && errno == EAGAIN) {
      if (readable_within(file, kWaitForBytesMs)) continue;
      throw InputError("{} is a pipe that gave nothing for {} s", path.string(),
                       kWaitForBytesMs / 1000);
    }
    append(content, ByteView(buffer).first(static_cast<size_t>(checked(size, doing))));
    if (content.size() > most_bytes) throw too_large(path, most_bytes);
  }
  if (S_ISFIFO(status.st_mode) && content.empty() && !readable_within(file, 0)) {
    throw InputError("{} is a pipe that nothing writes to", path.string());
  }
  return content;
}

std::string read_text(const std::filesystem::path& path, size_t most_bytes) {
  const Bytes content = read_file(path, most_bytes);
  std::string text(content.begin(), content.end());
  if (text.starts_with("\xEF\xBB\xBF")) text.erase(0, 3);
  return text;
}

std::optional<Bytes> try_read_file(const std::filesystem::path& path) {
  try {
    return read_file(path);
  } catch (const std::runtime_error&) {
    return std::nullopt;
  }
}

size_t write_whole(int descriptor, ByteView bytes) {
  size_t done = 0;
  while (done < bytes.size()) {
    const ssize_t written = write(descriptor, bytes.data() + done, bytes.size() - done);
    if (written < 0 && errno != EAGAIN) break;
    if (pollfd room{descriptor, POLLOUT}; written < 0) poll(&room, 1, -1);
    done += std::max<ssize_t>(written, 0);
  }
  return done;
}

}  // namespace tessera

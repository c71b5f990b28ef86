#include "base/files.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/error.h"

namespace tessera {

Descriptor::~Descriptor() {
  if (fd_ >= 0) close(fd_);
}

Bytes read_file(const std::filesystem::path& path) {
  const std::string doing = "cannot read " + path.string();
  const Descriptor file(checked(open(path.c_str(), O_RDONLY | O_CLOEXEC), doing));
  Bytes content;
  std::array<uint8_t, 65536> buffer{};
  while (const ssize_t size = checked(read(file.get(), buffer.data(), buffer.size()), doing)) {
    append(content, ByteView(buffer).first(static_cast<size_t>(size)));
  }
  return content;
}

std::string read_text(const std::filesystem::path& path) {
  const Bytes content = read_file(path);
  std::string text(content.begin(), content.end());
  if (text.starts_with("\xEF\xBB\xBF")) text.erase(0, 3);
  return text;
}

void write_file(const std::filesystem::path& path, ByteView content, mode_t mode) {
  const std::string doing = "cannot write " + path.string();
  const std::filesystem::path folder = std::filesystem::absolute(path).parent_path();
  const auto partial = folder / fmt::format(".{}.{}.partial", path.filename().string(), gettid());
  const Descriptor file(
      checked(open(partial.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, mode), doing));
  try {
    while (!content.empty()) {
      const ssize_t size = checked(write(file.get(), content.data(), content.size()), doing);
      content = content.subspan(static_cast<size_t>(size));
    }
    checked(fsync(file.get()), doing);
    checked(rename(partial.c_str(), path.c_str()), doing);
  } catch (...) {
    unlink(partial.c_str());
    throw;
  }
  const Descriptor directory(checked(open(folder.c_str(), O_RDONLY | O_CLOEXEC), doing));
  checked(fsync(directory.get()), doing);
}

}  // namespace tessera

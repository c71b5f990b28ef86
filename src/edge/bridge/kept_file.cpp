#include "bridge/kept_file.h"

#include <spdlog/spdlog.h>

#include "runner/stored.h"

namespace tessera::bridge {

KeptFile::KeptFile(const std::filesystem::path& state, std::string_view name, std::string subject)
    : path_(state / name), subject_(std::move(subject)) {
  if (!state.empty()) writer_.emplace([] {});
}

Bytes KeptFile::read() const try {
  if (!writer_ || !exists(path_)) return {};
  const Bytes bytes = read_file(path_);
  Reader in(bytes);
  runner::read_format_tag(in, path_);
  if (!runner::intact(bytes) || in.rest().size() < sizeof(runner::Checksum))
    throw runner::damaged(path_);
  return {in.rest().begin(), in.rest().end() - sizeof(runner::Checksum)};
} catch (const std::runtime_error&) {
  spdlog::warn("{} cannot be read, so the bridge forgets {}", path_.string(), subject_);
  return {};
}

void KeptFile::write(ByteView content) {
  if (!writer_) return;
  Bytes bytes;
  append_plain(bytes, runner::FormatTag{});
  append(bytes, content);
  append_plain(bytes, runner::checksum(bytes));
  writer_->post([this, bytes = std::move(bytes)] {
    try {
      write_file(path_, bytes);
    } catch (const std::runtime_error& error) {
      spdlog::warn("a restart will forget {}: {}", subject_, error.what());
    }
  });
}

}  // namespace tessera::bridge

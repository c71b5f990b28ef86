#include "runner/risk_file.h"

#include "runner/stored.h"

namespace tessera::runner {
namespace {

constexpr const char* kName = "risk";

}  // namespace

RiskFile::RiskFile(const std::filesystem::path& directory) : folder_(directory) {
  const Bytes bytes = try_read_file(directory / kName).value_or(Bytes{});
  if (intact(bytes)) {
    Reader in(bytes);
    read_format_tag(in, directory / kName);
    stored_ = in.get<client::RiskWatch::Memory>();
  }
  write(stored_);
}

void RiskFile::write(const client::RiskWatch::Memory& memory) {
  Bytes bytes;
  append_plain(bytes, FormatTag{});
  append_plain(bytes, memory);
  append_plain(bytes, checksum(bytes));
  const auto last = std::exchange(written_, memory);
  try {
    DurableFile file(folder_, kName);
    file.write(0, bytes);
    if (last && (memory.height < last->height || memory.was_dark > last->was_dark ||
                 memory.rival_work > last->rival_work))
      file.sync();
  } catch (const std::system_error&) {
    written_ = last;
  }
}

}  // namespace tessera::runner

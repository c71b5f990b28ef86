#include "unpack/unpack.h"

#include <boost/iostreams/device/array.hpp>
#include <boost/iostreams/filter/bzip2.hpp>
#include <boost/iostreams/filter/gzip.hpp>
#include <boost/iostreams/filtering_streambuf.hpp>

#include "base/error.h"
#include "base/files.h"

namespace tessera {

std::string read_unpacked(const std::filesystem::path& path, size_t most_bytes) {
  namespace io = boost::iostreams;
  std::string content = read_text(path, most_bytes);
  io::filtering_istreambuf input;
  if (content.starts_with("BZh")) input.push(io::bzip2_decompressor());
  if (content.starts_with("\x1F\x8B")) input.push(io::gzip_decompressor());
  if (input.empty()) return content;
  input.push(io::array_source(content.data(), content.size()));

  std::string text;
  std::array<char, 65536> buffer{};
  try {
    while (const std::streamsize size = input.sgetn(buffer.data(), buffer.size())) {
      text.append(buffer.data(), static_cast<size_t>(size));
      if (text.size() > most_bytes) {
        throw InputError("{} unpacks to more than {} MiB, which is the limit", path.string(),
                         most_bytes >> 20);
      }
    }
  } catch (const std::ios_base::failure&) {
    throw InputError("{}: the archive is cut off or damaged; download it again", path.string());
  }
  return text;
}

}  // namespace tessera

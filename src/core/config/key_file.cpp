#include "config/key_file.h"

#include <sodium.h>

#include <sstream>

#include "base/error.h"
#include "base/files.h"

namespace tessera::config {
namespace {

namespace fs = std::filesystem;

std::optional<wire::Seed> parse_32_bytes(std::string_view text) {
  const std::optional<Bytes> bytes = from_hex(text);
  if (!bytes || bytes->size() != sizeof(wire::Seed)) return std::nullopt;
  return Reader(*bytes).get<wire::Seed>();
}

}  // namespace

std::string to_text(const wire::PublicKey& key) { return to_hex(key.bytes); }

std::optional<wire::PublicKey> parse_public_key(std::string_view text) {
  const std::optional<wire::Seed> bytes = parse_32_bytes(text);
  if (!bytes || crypto_core_ed25519_is_valid_point(bytes->data()) != 1) return std::nullopt;
  return wire::PublicKey{*bytes};
}

std::string read_private_text(const fs::path& file) {
  constexpr size_t kMostBytes = 64 << 10;
  std::string text = read_text(file, kMostBytes);
  const fs::perms open_to = fs::perms::group_all | fs::perms::others_all;
  if ((fs::status(file).permissions() & open_to) != fs::perms::none) {
    throw InputError("the secret key {} is open to other users; make it private with chmod 600",
                     file.string());
  }
  return text;
}

wire::SecretKey load_key(const fs::path& file) { return parse_key(read_private_text(file), file); }

wire::SecretKey parse_key(const std::string& text, const fs::path& file) {
  std::istringstream lines(text);
  std::string digits;
  for (std::string line; std::getline(lines, line);) {
    std::istringstream words(line.substr(0, line.find('#')));
    for (std::string word; words >> word;) digits += word;
  }
  const std::optional<wire::Seed> seed = parse_32_bytes(digits);
  if (!seed) {
    throw InputError("{} is not a key file: it must hold 64 hexadecimal digits", file.string());
  }
  return wire::SecretKey(*seed);
}

wire::SecretKey create_key(const fs::path& file, const wire::Seed& seed) {
  if (fs::exists(fs::symlink_status(file))) {
    throw InputError("{} exists already, and a key is never overwritten", file.string());
  }
  const wire::SecretKey key(seed);
  const std::string text = fmt::format("# A secret Tessera key. Its public key is\n# {}\n{}\n",
                                       to_text(key.public_key()), to_hex(seed));
  write_file(file, bytes_of_text(text), 0600);
  return key;
}

}  // namespace tessera::config

#include "config/key_file.h"

#include <endian.h>
#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>
#include <sodium.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>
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

// Where a file has an ACL, the group's bits of its mode are only a cap on the ACL's entries.
bool acl_admits_only_this_user(const fs::path& file) {
  struct {
    posix_acl_xattr_header header;
    std::array<posix_acl_xattr_entry, 32> entries;
  } acl{};
  if (getxattr(file.c_str(), "system.posix_acl_access", &acl, sizeof acl) <= 0) return false;
  return std::ranges::all_of(acl.entries, [](const posix_acl_xattr_entry& entry) {
    const int tag = le16toh(entry.e_tag);
    const uid_t user = le32toh(entry.e_id);
    return entry.e_perm == 0 || tag == ACL_USER_OBJ || tag == ACL_MASK ||
           (tag == ACL_USER && (user == geteuid() || user == 0));
  });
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
  if ((fs::status(file).permissions() & open_to) != fs::perms::none &&
      !acl_admits_only_this_user(file)) {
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

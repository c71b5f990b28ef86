// Keys as text, and secret keys in files that only their owner can read.
//
// A key file holds the seed as 64 hexadecimal digits. Lines that start with '#' are comments.
#pragma once

#include <filesystem>

#include "wire/keys.h"

namespace tessera::config {

std::string to_text(const wire::PublicKey& key);
// Nothing unless the text is 64 hexadecimal digits that make a sound Ed25519 key.
std::optional<wire::PublicKey> parse_public_key(std::string_view text);

// Throws InputError if the file is malformed or open to other users.
wire::SecretKey load_key(const std::filesystem::path& file);
// Its two steps. `file` is for messages in the second.
std::string read_private_text(const std::filesystem::path& file);
wire::SecretKey parse_key(const std::string& text, const std::filesystem::path& file);

// Writes a new key with mode 0600. Throws InputError rather than replace a file.
wire::SecretKey create_key(const std::filesystem::path& file,
                           const wire::Seed& seed = wire::SecretKey::random_seed());

}  // namespace tessera::config

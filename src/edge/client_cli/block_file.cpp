#include "client_cli/block_file.h"

#include <algorithm>
#include <cctype>
#include <ranges>

#include "base/error.h"
#include "base/files.h"
#include "runner/screen.h"

namespace tessera::client_cli {
namespace {

constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

bool is_space(uint8_t c) { return std::isspace(c) != 0; }

// A raw header is never text: it holds 64 bytes of hashes.
bool is_text(std::string_view content) {
  return std::ranges::all_of(content.substr(0, sizeof(ledger::Header)),
                             [](uint8_t c) { return is_space(c) || std::isprint(c) != 0; });
}

Bytes decode_hex(std::string_view text, const std::string& name, size_t first_line) {
  std::string digits;
  digits.reserve(text.size());
  size_t line = first_line;
  for (const char c : text) {
    if (std::isxdigit(static_cast<uint8_t>(c)) != 0) {
      digits.push_back(c);
    } else if (!is_space(c)) {
      throw InputError("{}, line {}: {:?} is not a hexadecimal digit", name, line, c);
    }
    line += c == '\n' ? 1 : 0;
  }
  if (auto bytes = from_hex(digits)) return std::move(*bytes);
  throw InputError("{}, line {}: the number of hexadecimal digits is odd; is it cut short?", name,
                   first_line);
}

}  // namespace

BlockFile decode_block(Bytes content, const std::string& name, const ledger::ChainParams& chain) {
  std::string_view text(reinterpret_cast<const char*>(content.data()), content.size());
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  if (is_text(text)) content = decode_hex(text, name, 1);
  if (content.empty()) throw InputError("{} is empty", name);

  const size_t size = content.size();
  ledger::ParsedBlock parsed = ledger::parse_block(std::move(content), {}, chain.witness_time);
  if (parsed.fault == ledger::BodyFault::malformed) {
    throw InputError(
        "{} is not a block: its {} bytes are not one header and its transactions. A file holds "
        "exactly one block, raw or as hexadecimal text in ASCII or UTF-8",
        name, size);
  }
  if (auto rejection = runner::screen(parsed, chain)) return {nullptr, std::move(*rejection)};
  return {std::move(parsed.block)};
}

BlockFile read_block(const std::filesystem::path& path, const ledger::ChainParams& chain) {
  // Far more than the largest block takes as spaced hexadecimal; a wrong file must not fill memory.
  const size_t most_bytes = (size_t{64} << 20) + size_t{4} * chain.max_block_bytes;
  return decode_block(read_file(path, most_bytes), path.string(), chain);
}

std::vector<ledger::TxPtr> read_transactions(const std::filesystem::path& path) {
  const std::string name = path.string();
  // A node's whole mempool, in hexadecimal.
  constexpr size_t kMostBytes = size_t{1} << 30;
  const std::string text = read_text(path, kMostBytes);
  std::vector<ledger::TxPtr> transactions;
  size_t number = 0;
  for (const auto line : std::views::split(text, '\n')) {
    Bytes bytes = decode_hex({line.begin(), line.end()}, name, ++number);
    if (bytes.empty()) continue;
    transactions.push_back(ledger::parse_transaction(std::move(bytes)));
    if (!transactions.back()) throw InputError("{}, line {}: not a transaction", name, number);
  }
  return transactions;
}

}  // namespace tessera::client_cli

#include "bridge/protocol.h"

namespace tessera::bridge {
namespace {

// Two addresses, which a bridge neither fills in nor reads.
constexpr size_t kAddressesBytes = 2 * 26;
constexpr size_t kMaxAgentBytes = 256;

// A header is followed by a count of transactions, which is zero.
using ListedHeader = std::array<uint8_t, sizeof(ledger::Header) + 1>;

template <Plain T>
void append_list(Bytes& out, const std::vector<T>& list) {
  append_compact_size(out, list.size());
  for (const T& element : list) append_plain(out, element);
}

template <Plain T>
std::vector<T> read_list(Reader& in, size_t most) {
  const uint64_t count = in.compact_size();
  if (count > most || count * sizeof(T) > in.rest().size()) in.fail();
  std::vector<T> list(in.ok() ? count : 0);
  for (T& element : list) element = in.get<T>();
  return list;
}

template <class T>
std::optional<T> if_finished(const Reader& in, T value) {
  return in.finished() ? std::optional(std::move(value)) : std::nullopt;
}

std::array<uint8_t, 4> checksum_of(ByteView payload) {
  return Reader(ledger::sha256d(payload).bytes).get<std::array<uint8_t, 4>>();
}

}  // namespace

Frame Frame::of(const Magic& magic, std::string_view command, ByteView payload) {
  Frame frame{magic, {}, static_cast<uint32_t>(payload.size()), checksum_of(payload)};
  command.copy(frame.name.data(), frame.name.size());
  return frame;
}

bool Frame::matches(ByteView payload) const { return checksum == checksum_of(payload); }

Bytes encode(const Version& version, WallTime now) {
  Bytes out;
  append_plain(out, version.protocol);
  append_plain(out, version.services);
  append_plain(out, int64_t{now.time_since_epoch() / 1s});
  out.resize(out.size() + kAddressesBytes);
  append_plain(out, version.nonce);
  ledger::append_sized(out, bytes_of_text(version.agent));
  append_plain(out, version.height);
  out.push_back(version.wants_transactions ? 1 : 0);
  return out;
}

std::optional<Version> parse_version(ByteView payload) {
  Reader in(payload);
  Version version;
  version.protocol = in.get<uint32_t>();
  version.services = in.get<uint64_t>();
  in.take(sizeof(int64_t) + kAddressesBytes);
  version.nonce = in.get<uint64_t>();
  const ByteView agent = ledger::read_sized(in);
  version.agent.assign(agent.begin(), agent.end());
  version.height = in.get<uint32_t>();
  version.wants_transactions = in.rest().empty() || in.get<uint8_t>() != 0;
  if (!in.ok() || agent.size() > kMaxAgentBytes) return std::nullopt;
  return version;  // Later versions may add fields.
}

Bytes encode(const std::vector<Item>& items) {
  Bytes out;
  append_list(out, items);
  return out;
}

std::optional<std::vector<Item>> parse_items(ByteView payload) {
  Reader in(payload);
  auto items = read_list<Item>(in, kMaxInventory);
  return if_finished(in, std::move(items));
}

Bytes encode(const Locator& locator) {
  Bytes out;
  append_plain(out, Version::kOwn);
  append_list(out, locator.hashes);
  append_plain(out, locator.stop);
  return out;
}

std::optional<Locator> parse_locator(ByteView payload) {
  Reader in(payload);
  in.get<uint32_t>();
  Locator locator{read_list<ledger::Hash>(in, kMaxLocator), in.get<ledger::Hash>()};
  return if_finished(in, std::move(locator));
}

Bytes encode(const std::vector<ledger::Header>& headers) {
  Bytes out;
  append_compact_size(out, headers.size());
  for (const ledger::Header& header : headers) {
    append_plain(out, header);
    out.push_back(0);
  }
  return out;
}

std::optional<std::vector<ledger::Header>> parse_headers(ByteView payload) {
  Reader in(payload);
  std::vector<ledger::Header> headers;
  for (const ListedHeader& listed : read_list<ListedHeader>(in, kMaxHeaders)) {
    headers.push_back(Reader(listed).get<ledger::Header>());
  }
  return if_finished(in, std::move(headers));
}

Bytes without_witnesses(const ledger::Block& block) {
  Bytes out;
  append_plain(out, block.header());
  append_compact_size(out, block.transactions().size());
  for (const ledger::BlockTx& transaction : block.transactions()) {
    ledger::TxFields fields = ledger::fields_of(block.bytes(transaction));
    for (ledger::TxInput& input : fields.inputs) input.witness = {};
    append(out, ledger::encode(fields));
  }
  return out;
}

}  // namespace tessera::bridge

#include "wire/roster_edition.h"

#include <algorithm>

#include "ledger/transaction.h"

namespace tessera::wire {
namespace {

// A relay's statements begin with the protocol's version instead.
constexpr std::string_view kDomain = "tessera roster\n";
constexpr size_t kSignatureBytes = sizeof(PublicKey) + sizeof(Signature);

template <Plain T>
void append_list(Bytes& out, const std::vector<T>& items) {
  append_compact_size(out, items.size());
  for (const T& item : items) append_plain(out, item);
}

// No list of an edition is empty.
template <Plain T>
std::vector<T> read_list(Reader& in) {
  std::vector<T> items;
  for (uint64_t left = in.compact_size(); left > 0 && in.ok(); --left) items.push_back(in.get<T>());
  if (items.empty()) in.fail();
  return items;
}

KeyPair read_keys(Reader& in) {
  const auto keys = read_list<PublicKey>(in);
  if (keys.size() > 2) in.fail();
  if (!in.ok()) return {};
  return {keys[0], keys.size() > 1 ? std::optional(keys[1]) : std::nullopt};
}

// It lies where release 0.2.0 has a hash that it takes unread, so that release still follows.
struct Link {
  static constexpr std::array<char, 4> kMark{'l', 'i', 'n', 'k'};
  std::array<char, 4> mark = kMark;
  std::array<uint8_t, 28> previous{};

  static Link to(ByteView content) {
    return {.previous = Reader(ledger::sha256(content).bytes).get<decltype(previous)>()};
  }
  bool operator==(const Link&) const = default;
};

struct Content {
  uint32_t serial = 0;
  ledger::Hash pools;
  Link link;
  Signers signers;
  std::vector<RosterRelay> relays;
};

std::optional<Content> read_content(ByteView bytes) {
  Reader in(bytes);
  Content content{in.get<uint32_t>(), in.get<ledger::Hash>(), in.get<Link>()};
  content.signers.quorum = in.get<uint8_t>();
  content.signers.keys = read_list<PublicKey>(in);
  for (int last_id = -1; in.ok() && !in.rest().empty();) {
    const auto id = in.get<RelayId>();
    if (id <= std::exchange(last_id, id) || id >= kMaxRelays) in.fail();
    content.relays.push_back({id, read_keys(in), read_list<Endpoint>(in), read_list<Endpoint>(in)});
  }
  const auto& [signers, quorum] = content.signers;
  const bool workable = quorum >= 1 && quorum <= signers.size() && signers.size() <= kMaxSigners &&
                        !content.relays.empty();
  return in.finished() && workable ? std::optional(std::move(content)) : std::nullopt;
}

Bytes signing_input(const ledger::ChainParams& chain, ByteView content) {
  Bytes input(kDomain.begin(), kDomain.end());
  append_plain(input, chain.genesis);
  append(input, content);
  return input;
}

Bytes content_of(const Roster& roster, uint32_t serial, const Link& link) {
  Bytes out;
  append_plain(out, serial);
  append_plain(out, ledger::sha256(encode_pools(roster.pools)));
  append_plain(out, link);
  out.push_back(static_cast<uint8_t>(roster.signers.quorum));
  append_list(out, roster.signers.keys);
  for (const RosterRelay& relay : roster.relays) {
    out.push_back(relay.id);
    append_list(out, relay.keys.all());
    append_list(out, relay.addresses);
    append_list(out, relay.mesh_addresses);
  }
  return out;
}

}  // namespace

Edition Edition::next_of(const Roster& roster) {
  const Link link = roster.editions.empty() ? Link::to(SecretKey::random_seed())
                                            : Link::to(last_of(roster).content);
  return {content_of(roster, roster.serial() + 1, link)};
}

Edition Edition::last_of(const Roster& roster) { return parse(roster.editions.back()).value(); }

std::optional<Edition> Edition::parse(ByteView bytes) {
  if (bytes.size() > kMaxEditionBytes) return std::nullopt;
  Reader in(bytes);
  Edition edition;
  append(edition.content, ledger::read_sized(in));
  while (in.ok() && !in.rest().empty()) {
    const auto signer = in.get<PublicKey>();
    edition.signatures[signer] = in.get<Signature>();
  }
  if (!in.finished() || !read_content(edition.content)) return std::nullopt;
  return edition;
}

Bytes Edition::bytes() const {
  Bytes out;
  ledger::append_sized(out, content);
  for (const auto& [signer, signature] : signatures) {
    append_plain(out, signer);
    append_plain(out, signature);
  }
  return out;
}

void Edition::sign(const ledger::ChainParams& chain, const SecretKey& key) {
  signatures[key.public_key()] = key.sign(signing_input(chain, content));
}

uint32_t Edition::lacks(const ledger::ChainParams& chain, const Signers& signers) const {
  const Bytes input = signing_input(chain, content);
  uint32_t lacking = signers.quorum;
  for (const auto& [signer, signature] : signatures) {
    if (lacking == 0 || std::ranges::count(signers.keys, signer) == 0) continue;
    if (signer.verify(input, signature)) --lacking;
  }
  return lacking;
}

std::vector<Signers> Edition::awaits(const Roster& roster) const {
  std::vector<Signers> needed{roster.editions.empty() ? signers() : last_of(roster).signers()};
  if (has_link() && signers() != needed.front()) needed.push_back(signers());
  std::erase_if(needed, [&](const Signers& each) { return lacks(roster.chain, each) == 0; });
  return needed;
}

uint64_t Edition::id() const { return Reader(ledger::sha256(content).bytes).get<uint64_t>(); }

bool Edition::has_link() const { return read_content(content).value().link.mark == Link::kMark; }

Signers Edition::signers() const { return read_content(content).value().signers; }

std::vector<RosterRelay> Edition::relays() const { return read_content(content).value().relays; }

bool Edition::describes(const Roster& roster) const {
  return content == content_of(roster, serial(), read_content(content).value().link);
}

bool Edition::continues(const Roster& roster) const {
  if (serial() != roster.serial() + 1) return false;
  if (roster.editions.empty()) return true;
  const Edition last = last_of(roster);
  return has_link() ? read_content(content).value().link == Link::to(last.content)
                    : !last.has_link();
}

// Those who leave sign, and so do those who come.
bool fits_an_edition(const Roster& roster) {
  return Edition::next_of(roster).bytes().size() + 2 * kMaxSigners * kSignatureBytes <=
             kMaxEditionBytes &&
         encode_pools(roster.pools).size() <= kMaxPoolListBytes;
}

bool is_as_signed(const Roster& roster) {
  return !roster.editions.empty() && Edition::last_of(roster).describes(roster);
}

Bytes encode_pools(const std::vector<RosterPool>& pools) {
  Bytes out;
  append_compact_size(out, pools.size());
  for (const RosterPool& pool : pools) {
    ledger::append_sized(out, bytes_of_text(pool.name));
    append_list(out, pool.keys.all());
  }
  return out;
}

std::optional<std::vector<RosterPool>> decode_pools(ByteView list) {
  Reader in(list);
  std::vector<RosterPool> pools;
  for (uint64_t left = in.compact_size(); left > 0 && in.ok(); --left) {
    const ByteView name = ledger::read_sized(in);
    pools.push_back({{name.begin(), name.end()}, read_keys(in)});
  }
  return in.finished() ? std::optional(std::move(pools)) : std::nullopt;
}

bool is_signed_pool_list(const Roster& roster, ByteView list) {
  return !roster.editions.empty() &&
         read_content(Edition::last_of(roster).content).value().pools == ledger::sha256(list) &&
         decode_pools(list);
}

Bytes signed_pool_list(const Roster& roster) {
  for (const Bytes& list : roster.pool_lists) {
    if (is_signed_pool_list(roster, list)) return list;
  }
  Bytes own = encode_pools(roster.pools);
  return is_signed_pool_list(roster, own) ? std::move(own) : Bytes{};
}

}  // namespace tessera::wire

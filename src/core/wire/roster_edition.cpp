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

Bytes pool_list(const Roster& roster) {
  Bytes out;
  append_compact_size(out, roster.pools.size());
  for (const RosterPool& pool : roster.pools) {
    ledger::append_sized(out, bytes_of_text(pool.name));
    append_list(out, pool.keys.all());
  }
  return out;
}

ledger::Hash snapshot_hash(const Roster& roster) {
  if (!roster.snapshot) return {};
  return ledger::sha256(
      bytes_of_text(roster.snapshot->anchor.to_text() + roster.snapshot->digest.hex()));
}

struct Content {
  uint32_t serial = 0;
  ledger::Hash pools;
  Signers signers;
  std::vector<RosterRelay> relays;
};

std::optional<Content> read_content(ByteView bytes) {
  Reader in(bytes);
  Content content{.serial = in.get<uint32_t>(), .pools = in.get<ledger::Hash>()};
  in.get<ledger::Hash>();  // of the snapshot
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

bool is_signed_pool_list(const Roster& roster, ByteView list) {
  if (roster.editions.empty()) return false;
  const Edition last = Edition::parse(roster.editions.back()).value();
  return read_content(last.content).value().pools == ledger::sha256(list);
}

Bytes content_of(const Roster& roster, uint32_t serial) {
  Bytes out;
  append_plain(out, serial);
  append_plain(out, ledger::sha256(pool_list(roster)));
  append_plain(out, snapshot_hash(roster));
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

Edition Edition::of(const Roster& roster, uint32_t serial) { return {content_of(roster, serial)}; }

// Those who leave sign, and those who come may.
bool fits_an_edition(const Roster& roster) {
  return Edition::of(roster, 1).bytes().size() + 2 * kMaxSigners * kSignatureBytes <=
             kMaxEditionBytes &&
         pool_list(roster).size() <= kMaxPoolListBytes;
}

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

Signers Edition::next_signers() const { return read_content(content).value().signers; }

std::vector<RosterRelay> Edition::relays() const { return read_content(content).value().relays; }

bool is_as_signed(const Roster& roster) {
  return !roster.editions.empty() && Edition::parse(roster.editions.back()).value().content ==
                                         content_of(roster, roster.serial());
}

bool take_edition(Roster& roster, ByteView edition) {
  const std::optional<Edition> next = Edition::parse(edition);
  if (!next) return false;
  Content content = read_content(next->content).value();
  if (content.serial != roster.serial() + 1 || next->lacks(roster.chain, roster.signers) > 0) {
    return false;
  }
  roster.signers = std::move(content.signers);
  roster.relays = std::move(content.relays);
  roster.pools = {};
  roster.editions.emplace_back(edition.begin(), edition.end());
  roster.draft.clear();
  return true;
}

bool take_editions(Roster& roster, std::span<const Bytes> editions) {
  const uint32_t before = roster.serial();
  while (roster.serial() < editions.size() && take_edition(roster, editions[roster.serial()])) {
  }
  return roster.serial() > before;
}

Bytes signed_pool_list(const Roster& roster) {
  Bytes list = pool_list(roster);
  return is_signed_pool_list(roster, list) ? std::move(list) : Bytes{};
}

bool take_pool_list(Roster& roster, ByteView list) {
  if (!is_signed_pool_list(roster, list)) return false;
  Reader in(list);
  std::vector<RosterPool> pools;
  for (uint64_t left = in.compact_size(); left > 0 && in.ok(); --left) {
    const ByteView name = ledger::read_sized(in);
    pools.push_back({{name.begin(), name.end()}, read_keys(in)});
  }
  if (in.finished()) roster.pools = std::move(pools);
  return in.finished();
}

}  // namespace tessera::wire

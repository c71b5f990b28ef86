#include "fastpath/keyring.h"

#include <algorithm>

#include "base/error.h"
#include "wire/former_ticket.h"
#include "wire/pool_mark.h"

namespace tessera::fastpath {
namespace {

using wire::SecretKey;

struct PoolSession {
  uint64_t id;
  wire::Secret secret;
  uint64_t number;
};

uint64_t tick_of(Instant now) { return wire::tick_at(now.time_since_epoch().count()); }

// Of a valid pass.
Instant end_of(wire::Pass pass, Instant now) {
  const uint64_t issued = tick_of(now) - ((tick_of(now) - pass) & 3);
  return Instant(Duration((issued + 3) << 32));
}

// The distinct keys, with the one that signs first.
std::vector<SecretKey> order_keys(const wire::Roster& roster, wire::RelayId id,
                                  std::span<const SecretKey> keys) {
  const wire::RosterRelay* self = roster.find(id);
  if (self == nullptr) throw InputError("relay {} is not in the roster", id);
  const auto signing = std::ranges::find(keys, self->keys.current, &SecretKey::public_key);
  if (signing == keys.end()) {
    throw InputError("relay {} does not hold the key that the roster gives as its current one", id);
  }
  std::vector<SecretKey> ordered{*signing};
  for (const SecretKey& key : keys) {
    const auto twin = std::ranges::find_if(ordered, [&](const SecretKey& other) {
      return other.public_key().epoch() == key.public_key().epoch();
    });
    if (twin == ordered.end()) {
      ordered.push_back(key);
    } else if (twin->public_key() != key.public_key()) {
      throw InputError("two keys of relay {} begin alike; make another new key", id);
    }
  }
  if (ordered.size() > KeyTable::kMaxEpochs) {
    throw InputError("relay {} holds {} keys, and {} is the most; remove the oldest", id,
                     ordered.size(), KeyTable::kMaxEpochs);
  }
  return ordered;
}

std::vector<KeyTable::Member> member_sessions(const wire::Roster& roster, wire::RelayId id,
                                              std::span<const SecretKey> keys) {
  std::vector<KeyTable::Member> members;
  const auto add = [&](const wire::KeyPair& pair, SenderKind kind, uint64_t number) {
    for (const wire::PublicKey& theirs : pair.all()) {
      for (const SecretKey& ours : keys) {
        const std::optional<wire::Seed> shared = ours.agree(theirs);
        if (!shared) throw InputError("the roster's key {} is not valid", to_hex(theirs.bytes));
        const wire::Session session = wire::member_session(*shared, theirs, ours.public_key());
        members.push_back({session.credential.id, session.secret, number, kind});
      }
    }
  };
  for (const wire::RosterRelay& relay : roster.relays) {
    // The relay's session with itself finds a second slow path.
    add(relay.id == id ? wire::KeyPair{relay.keys.current} : relay.keys, SenderKind::peer,
        relay.id);
  }
  for (const wire::RosterPool& pool : roster.pools)
    add(pool.keys, SenderKind::pool, wire::mark_of(pool.name));
  if (members.size() > KeyTable::kMaxSessions) {
    throw InputError("the roster's keys times this relay's come to {}, and {} is the most",
                     members.size(), KeyTable::kMaxSessions);
  }
  return members;
}

void clear(KeyTable& table, size_t members) {
  std::ranges::fill(table.masters, KeyTable::Master{});
  table.slot_mask = std::bit_ceil(4 * members) - 1;
  std::fill_n(table.members, table.slot_mask + 1, KeyTable::Member{});
}

void insert(KeyTable& table, const KeyTable::Member& member) {
  for (uint32_t probe = 0; probe < KeyTable::kMaxProbes; ++probe) {
    KeyTable::Member& slot = table.members[table.slot_of(member.id, probe)];
    if (slot.id == 0) {
      slot = member;
      return;
    }
  }
  throw InputError("the roster repeats one key too often");
}

}  // namespace

Keyring::Keyring(const wire::Secret& pass_key) : pass_key_(pass_key) {
  keys_.write([](KeyTable& keys) { clear(keys, 0); });
}

void Keyring::load(const wire::Roster& roster, wire::RelayId id, std::span<const SecretKey> keys) {
  const std::vector<SecretKey> held = order_keys(roster, id, keys);
  const std::vector<KeyTable::Member> members = member_sessions(roster, id, held);
  keys_.write([&](KeyTable& next) {
    clear(next, members.size());
    for (size_t i = 0; i < held.size(); ++i) {
      next.masters[i] = {held[i].master_secret(), held[i].public_key().epoch()};
    }
    for (const KeyTable::Member& member : members) insert(next, member);
  });
}

Bytes Keyring::client_keys() const {
  return keys_.read([](const KeyTable& keys) {
    Bytes bytes;
    append_plain(bytes, std::to_array(keys.masters));
    for (const KeyTable::Member& member :
         std::span(keys.members).first((keys.slot_mask & (KeyTable::kSlots - 1)) + 1)) {
      if (member.kind == SenderKind::pool)
        append_plain(bytes, PoolSession{member.id, member.secret, member.number});
    }
    return bytes;
  });
}

void Keyring::load_client_keys(ByteView keys) {
  keys_.write([&](KeyTable& next) {
    clear(next, std::min<size_t>(keys.size() / sizeof(PoolSession), KeyTable::kMaxSessions));
    Reader in(keys);
    for (KeyTable::Master& master : next.masters) master = in.get<KeyTable::Master>();
    while (!in.rest().empty()) {
      const auto [id, secret, number] = in.get<PoolSession>();
      insert(next, {id, secret, number, SenderKind::pool});
    }
  });
}

std::optional<Sender> Keyring::find(const wire::Credential& credential) const {
  return keys_.read([&](const KeyTable& keys) -> std::optional<Sender> {
    if (const KeyTable::Master* master = keys.master(credential.epoch)) {
      return Sender{.session = {credential, wire::derive_secret(master->secret, credential)}};
    }
    const KeyTable::Member* member = keys.member(credential.id);
    if (credential.epoch != 0 || member == nullptr) return std::nullopt;
    return Sender{{{.id = credential.id}, member->secret}, member->kind, member->number};
  });
}

std::optional<wire::Session> Keyring::session_of(const wire::Credential& credential) const {
  const std::optional<Sender> sender = find(credential);
  return sender ? std::optional(sender->session) : std::nullopt;
}

std::optional<Sender> Keyring::open(const wire::Sealed& sealed, const wire::Endpoint& from,
                                    Instant now) const {
  if (sealed.to_client()) return std::nullopt;
  const wire::Credential credential = sealed.credential();
  std::optional<Sender> sender = find(credential);
  if (!sender || !sealed.authentic(sender->session.secret)) return std::nullopt;
  sender->proven = accepts(sealed.envelope.pass, from, credential.id, now);
  if (sender->proven) sender->proven_until = end_of(sealed.envelope.pass, now);
  return sender;
}

std::optional<Sender> Keyring::open_delivered(const wire::Sealed& sealed,
                                              const wire::Delivery& delivery, Instant now) const {
  std::optional<Sender> sender = open(sealed, delivery.path.remote, now);
  if (!sender || !delivery.voucher) return sender;
  sender->vouched = keys_.read([&](const KeyTable& keys) {
    return keys.vouches(*delivery.voucher, delivery.path.remote, sealed.envelope.id);
  });
  sender->proven &= sender->vouched;
  return sender;
}

uint64_t Keyring::voucher_for(const wire::Endpoint& host, uint64_t id) const {
  return keys_.read([](const KeyTable& keys) { return keys.masters[0]; }).voucher_for(host, id);
}

wire::Pass Keyring::pass_for(const wire::Endpoint& from, uint64_t id, Instant now) const {
  return wire::make_pass(pass_key_, from, id, tick_of(now));
}

bool Keyring::accepts(wire::Pass pass, const wire::Endpoint& from, uint64_t id, Instant now) const {
  return wire::pass_is_valid(pass, pass_key_, from, id, tick_of(now));
}

uint16_t Keyring::signing_epoch() const {
  return keys_.read(
      [](const KeyTable& keys) { return static_cast<uint16_t>(keys.masters[0].epoch); });
}

wire::Session Keyring::issue(uint64_t id, uint32_t admitted) const {
  const auto master = keys_.read([](const KeyTable& keys) { return keys.masters[0]; });
  const wire::Credential ticket{id, admitted, static_cast<uint16_t>(master.epoch)};
  return {ticket, wire::derive_secret(master.secret, ticket)};
}

wire::Welcome Keyring::welcome(const wire::Session& carrier, const wire::Credential& like,
                               const wire::Endpoint& to, Instant now) const {
  const auto [ticket, secret] = issue(like.id, like.admitted);
  return {ticket, wire::toggle_hidden(secret, carrier.secret, ticket),
          pass_for(to, ticket.id, now)};
}

std::optional<wire::Credential> Keyring::former_ticket(const wire::Join& join) const {
  const wire::FormerTicket shown = wire::FormerTicket::in(join);
  return keys_.read([&](const KeyTable& keys) -> std::optional<wire::Credential> {
    const KeyTable::Master* master = keys.master(shown.credential.epoch);
    if (master == nullptr || master == keys.masters) return std::nullopt;
    const wire::Session ticket{shown.credential,
                               wire::derive_secret(master->secret, shown.credential)};
    if (wire::FormerTicket::of(ticket, join.one_time_public).proof != shown.proof)
      return std::nullopt;
    return shown.credential;
  });
}

void Keyring::copy_table(KeyTable& out) const {
  keys_.read([&](const KeyTable& keys) {
    out = keys;
    return true;
  });
}

}  // namespace tessera::fastpath

// Everything that a relay needs to tell who sealed a datagram, and to issue tickets. It is derived
// from the relay's keys one way, so nothing in it can sign.
//
// It is plain memory without pointers (3 MB, touched in proportion to the roster), so processes may
// share it. One writer may load() while any number of threads read. It holds nothing per client.
#pragma once

#include "fastpath/key_table.h"
#include "fastpath/published.h"
#include "wire/carried.h"
#include "wire/messages.h"

namespace tessera::fastpath {

struct Sender {
  using Kind = SenderKind;
  wire::Session session;
  Kind kind = Kind::node;
  uint64_t member = 0;              // a pool's wire::PoolMark, or a relay's id
  Instant proven_until = kLongAgo;  // when its pass ends
  bool proven = false;              // its pass is valid for the address that it sends from
  bool vouched = true;  // False if it was carried, and names a host that it has never proven.
};

class Keyring {
 public:
  // `pass_key` is random. Passes last as long as it does. Nothing opens before the first load().
  explicit Keyring(const wire::Secret& pass_key);

  // `keys` are those that relay `id` holds, its current one in the roster among them. Throws
  // InputError, and changes nothing, if they or the roster's keys cannot be used.
  void load(const wire::Roster& roster, wire::RelayId id, std::span<const wire::SecretKey> keys);
  // All that opens clients' datagrams, and none of what opens peers'. It is for a front's keyring.
  Bytes client_keys() const;
  void load_client_keys(ByteView keys);
  // It is 1 before the first load, and grows with each.
  uint64_t version() const { return keys_.version(); }

  // Nothing if the datagram is forged, from an unknown sender, or marked as meant for a client.
  std::optional<Sender> open(const wire::Sealed& sealed, const wire::Endpoint& from,
                             Instant now) const;

  // The same for what may have been carried.
  std::optional<Sender> open_delivered(const wire::Sealed& sealed, const wire::Delivery& delivery,
                                       Instant now) const;
  // Nothing if its key is no longer held or listed.
  std::optional<wire::Session> session_of(const wire::Credential& credential) const;
  // That the session with this id has proven this host. It outlives a restart, and is never 0.
  uint64_t voucher_for(const wire::Endpoint& host, uint64_t id) const;

  // With `id` 0, a cookie.
  wire::Pass pass_for(const wire::Endpoint& from, uint64_t id, Instant now) const;
  bool accepts(wire::Pass pass, const wire::Endpoint& from, uint64_t id, Instant now) const;

  uint16_t signing_epoch() const;
  // The ticket with this id and admission time under the signing key.
  wire::Session issue(uint64_t id, uint32_t admitted) const;
  // To be sealed in `carrier`. The ticket has the id and the age of `like`.
  wire::Welcome welcome(const wire::Session& carrier, const wire::Credential& like,
                        const wire::Endpoint& to, Instant now) const;
  // The ticket that a join shows, if it is genuine and from a held key that signs no more.
  std::optional<wire::Credential> former_ticket(const wire::Join& join) const;

  const wire::Secret& pass_key() const { return pass_key_; }
  void copy_table(KeyTable& out) const;

 private:
  std::optional<Sender> find(const wire::Credential& credential) const;

  wire::Secret pass_key_;
  Published<KeyTable> keys_;
};

}  // namespace tessera::fastpath

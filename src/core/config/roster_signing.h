// What a roster file says of signing: `serial`, `quorum`, `signers` and the [[edition]] tables.
//
// The file holds every edition, so any relay that loads it can bring any client up to date.
#pragma once

#include "config/toml.h"
#include "wire/roster_edition.h"

namespace tessera::config {

// A majority, from three signers on. Of two, one: a majority would be lost with either key.
uint32_t default_quorum(size_t signers);
// Those of the last edition, if there is one.
wire::Signers signers_in_office(const wire::Roster& roster);

// The roster must have its chain.
void read_signing(const Table& top, wire::Roster& roster);

// The values of the three keys, by name. Nothing for a roster without signers.
std::vector<std::pair<std::string, std::string>> signing_values(const wire::Roster& roster);
std::string edition_table(ByteView edition);

// Signs the roster as it stands. A change since its last edition begins the next, which stays a
// draft until it has its quorums. Throws InputError if the key is no signer's.
void sign_roster(wire::Roster& roster, const wire::SecretKey& key);
// A sentence for the operator: whether it will be handed on, and if not, why.
std::string signing_state(const wire::Roster& roster);

}  // namespace tessera::config

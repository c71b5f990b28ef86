#include "swarm/address_book.h"

#include "model/dice.h"

namespace tessera::swarm {

size_t EndpointHash::operator()(const wire::Endpoint& endpoint) const {
  std::array<uint64_t, 2> words{};
  std::memcpy(words.data(), endpoint.address, sizeof words);
  return model::scramble(words[0] * 31 + words[1]) + endpoint.port;
}

void AddressBook::add(const wire::Endpoint& port, ClientId client) {
  const std::scoped_lock lock(mutex_);
  clients_[port] = client;
}

std::optional<ClientId> AddressBook::find(const wire::Endpoint& port) const {
  const std::scoped_lock lock(mutex_);
  const auto found = clients_.find(port);
  return found == clients_.end() ? std::nullopt : std::optional(found->second);
}

Peers::Peers(const wire::Roster& roster, const AddressBook& book) : book_(book) {
  for (uint32_t relay = 0; relay < roster.relays.size(); ++relay) {
    for (uint8_t number = 0; const wire::Endpoint& address : roster.relays[relay].addresses) {
      relays_[address] = {.index = relay, .address = number++};
    }
  }
}

const Peer* Peers::relay_at(const wire::Endpoint& remote) const {
  const auto found = relays_.find(remote);
  return found == relays_.end() ? nullptr : &found->second;
}

Peer Peers::at(const wire::Endpoint& remote) {
  if (const Peer* relay = relay_at(remote)) return *relay;
  auto found = clients_.find(remote);
  if (found == clients_.end()) {
    const std::optional<ClientId> client = book_.find(remote);
    if (!client) return {.kind = Peer::Kind::outsider};
    found = clients_.emplace(remote, *client).first;
  }
  return {found->second, Peer::Kind::client};
}

}  // namespace tessera::swarm

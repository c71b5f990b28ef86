#include "swarm/address_book.h"

#include "model/dice.h"

namespace tessera::swarm {

size_t EndpointHash::operator()(const wire::Endpoint& endpoint) const {
  std::array<uint64_t, 2> words{};
  std::memcpy(words.data(), endpoint.address, sizeof words);
  return model::scramble(words[0] * 31 + words[1]) + endpoint.port;
}

void AddressBook::add(const wire::Endpoint& port, const Resident& resident) {
  const std::scoped_lock lock(mutex_);
  clients_[port] = resident;
}

std::optional<Resident> AddressBook::find(const wire::Endpoint& port) const {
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

const Resident* Peers::resident_at(const wire::Endpoint& remote) {
  if (const auto found = clients_.find(remote); found != clients_.end()) return &found->second;
  const std::optional<Resident> resident = book_.find(remote);
  return resident ? &clients_.emplace(remote, *resident).first->second : nullptr;
}

Peer Peers::at(const wire::Endpoint& remote) {
  if (const Peer* relay = relay_at(remote)) return *relay;
  const Resident* resident = resident_at(remote);
  if (resident == nullptr) return {.kind = Peer::Kind::outsider};
  return {resident->client, Peer::Kind::client};
}

}  // namespace tessera::swarm

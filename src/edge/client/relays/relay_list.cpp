#include "client/relays/relay_list.h"

namespace tessera::client {
namespace {

const Memory::Relay& remembered(const Options& options, wire::RelayId id) {
  static const Memory::Relay kNothing;
  const auto found = std::ranges::find(options.memory.relays, id, &Memory::Relay::id);
  return found != options.memory.relays.end() ? *found : kNothing;
}

}  // namespace

void RelayList::follow_roster(Instant now) {
  const wire::Roster& roster = *parts_.context.options.roster;
  std::deque<Contact>& contacts = parts_.contacts;
  for (size_t place = 0; place < contacts.size(); ++place) {
    Contact& contact = contacts[place];
    const wire::RosterRelay* relay = roster.find(contact.id());
    if (relay != nullptr ? contact.follow(*relay) : !contact.listed()) continue;
    renew(place, relay != nullptr ? *relay : wire::RosterRelay{contact.id()}, now);
  }
  for (const wire::RosterRelay& relay : roster.relays) {
    if (std::ranges::count(contacts, relay.id, &Contact::id) > 0) continue;
    parts_.freshness.reset(contacts.size());
    Contact& contact = contacts.emplace_back(relay, parts_.context,
                                             remembered(parts_.context.options, relay.id), now);
    parts_.submitter.add(parts_.takers.emplace_back(contact));
  }
  tell_tracker();
}

void RelayList::renew(size_t place, const wire::RosterRelay& relay, Instant now) {
  Contact& contact = parts_.contacts[place];
  parts_.submitter.remove(parts_.takers[place]);
  relay.addresses.empty() ? parts_.freshness.reset(place) : parts_.freshness.drop_claims(place);
  for (const transfer::SourcePtr& path : contact.sources()) {
    path->usable = false;
    former_paths_.push_back(path);
  }
  const Memory::Relay memory = contact.memory();
  std::destroy_at(&contact);
  std::construct_at(&contact, relay, parts_.context, memory, now);
  tell_tracker(relay.id);  // It is to forget what the relay has claimed.
  if (contact.listed()) parts_.submitter.add(parts_.takers[place]);
}

void RelayList::tell_tracker(std::optional<wire::RelayId> without) const {
  std::map<wire::RelayId, std::vector<transfer::SourcePtr>> paths;
  for (const Contact& contact : parts_.contacts) {
    if (!contact.sources().empty() && contact.id() != without)
      paths[contact.id()] = contact.sources();
  }
  parts_.tracker.set_relays(paths);
}

}  // namespace tessera::client

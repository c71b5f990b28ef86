#include "slowpath/clients/roster_census.h"

#include "wire/roster_edition.h"

namespace tessera::slowpath {
namespace {

constexpr Duration kCountPeriod = 1s;
constexpr int64_t kMissedTurns = 3;
// The question waits for the client's next poll.
constexpr Duration kLongestTurn = wire::kRosterAskPeriod + 1s;

}  // namespace

void RosterCensus::reload(const wire::Roster& roster) {
  ids_.clear();
  for (const Bytes& edition : roster.editions) {
    ids_.push_back(wire::Edition::parse(edition).value().id());
  }
  life_ = std::max<Duration>(wire::kSubscriptionLife,
                             kMissedTurns * std::ssize(roster.relays) * kLongestTurn);
  count_at_ = kLongAgo;
}

RosterCensus::Client* RosterCensus::find(const wire::Channel& client, Instant now) {
  if (ids_.empty()) return nullptr;
  // A pool's processes share its key, and each may have another roster.
  const wire::Credential& credential = client.session.credential;
  const uint64_t key = credential.epoch != 0
                           ? credential.id
                           : wire::siphash({credential.id, 0}, bytes_of(client.path.remote));
  if (clients_.size() >= most_clients_ && !clients_.contains(key)) {
    turned_away_ = now;
    return nullptr;
  }
  Client& found = clients_[key];
  found.heard = now;
  return &found;
}

void RosterCensus::on_ask(const wire::Channel& client, const wire::AskRoster& ask, Instant now) {
  if (Client* found = find(client, now)) found->held = {ask.serial - 1};
}

bool RosterCensus::on_ask(const wire::Channel& client, const wire::AskNextRoster& ask,
                          Instant now) {
  const Held held{ask.held_serial, ask.held_id};
  if (Client* found = find(client, now)) found->held = held;
  return held.is_among(ids_);
}

void RosterCensus::advance(Instant now) {
  if (now < count_at_) return;
  count_at_ = now + kCountPeriod;
  boost::unordered::erase_if(clients_,
                             [&](const auto& entry) { return entry.second.heard + life_ <= now; });
  counts_ = {.complete = turned_away_ + life_ <= now};
  for (const auto& [key, client] : clients_) {
    ++(client.held.is_among(ids_) ? counts_.by_serial[client.held.serial] : counts_.other);
  }
}

}  // namespace tessera::slowpath

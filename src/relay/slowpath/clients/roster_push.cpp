#include "slowpath/clients/roster_push.h"

#include "transfer/roster_exchange.h"

namespace tessera::slowpath {
namespace {

// It keys the checksum, so a record of another layout reads as a damaged one.
constexpr wire::Secret kLayout{1, 0};
// A move restarts the front too.
constexpr Duration kFirstGap = 1s;
// 20,000 clients a second, or 400 Mbit/s with an edition of two pieces.
constexpr size_t kClientsAtOnce = 40;
constexpr Duration kStep = 2ms;
// A client that is further behind asks for the rest, if any relay of these is still in reach.
constexpr uint32_t kMostEditions = 4;
// The process also writes it as it ends. So this is for a crash, and costs 2 GB a day at most.
constexpr double kKeptBytesPerS = 23'000;
constexpr Duration kLeastKeepPeriod = 10s;

}  // namespace

RosterPush::RosterPush(Context& context, Instant now)
    : context_(context), keep_at_(now + kLeastKeepPeriod) {
  restore(context.host.kept(Host::Memo::clients), now);
}

// A pool's processes share its key.
uint64_t RosterPush::key_of(const Client& client) {
  return client.credential.epoch != 0
             ? client.credential.id
             : wire::siphash({client.credential.id, 0}, bytes_of(client.remote.address));
}

void RosterPush::on_ask(const wire::Channel& client, uint32_t serial, Instant now) {
  const std::vector<wire::Endpoint>& own = context_.roster().find(context_.identity.id)->addresses;
  const wire::Path& path = client.path;
  Client asker{client.session.credential, path.remote, path.local, path.source};
  if (path.local < own.size()) asker.polled = own[path.local];
  asker.serial = serial;
  const size_t most = 2 * context_.limits.subscribers + (asker.credential.epoch == 0 ? 4096 : 0);
  if (clients_.size() >= most && !clients_.contains(key_of(asker))) return;
  Entry& entry = clients_[key_of(asker)];
  has_news_ |= !std::ranges::equal(bytes_of(entry.client), bytes_of(asker));
  entry = {asker, now};
}

Bytes RosterPush::record(Instant now) const {
  Bytes bytes;
  for (auto [key, entry] : clients_) {
    entry.client.age_s = static_cast<uint32_t>(std::max(now - entry.asked, Duration()) / 1s);
    append_plain(bytes, entry.client);
  }
  append_plain(bytes, wire::siphash(kLayout, bytes));
  return bytes;
}

void RosterPush::restore(ByteView record, Instant now) {
  if (record.size() % sizeof(Client) != sizeof(uint64_t)) return;
  const ByteView content = record.first(record.size() - sizeof(uint64_t));
  if (Reader(record.last(sizeof(uint64_t))).get<uint64_t>() != wire::siphash(kLayout, content))
    return;
  for (Reader in(content); !in.rest().empty();) {
    const auto client = in.get<Client>();
    clients_[key_of(client)] = {client, now - client.age_s * 1s};
  }
}

void RosterPush::keep(Instant now) {
  keep_at_ = now + kLeastKeepPeriod;
  std::erase_if(clients_, [&](const auto& each) { return now >= each.second.asked + kMemory; });
  if (!std::exchange(has_news_, false)) return;
  keep_at_ = kNever;
  const Bytes bytes = record(now);
  const Duration pause = from_seconds(static_cast<double>(bytes.size()) / kKeptBytesPerS);
  context_.host.keep(Host::Memo::clients, bytes, [this, now, pause](const Written& written) {
    keep_at_ = now + std::max(pause, kLeastKeepPeriod);
    has_news_ |= !written.durable();
  });
}

void RosterPush::push(const Client& client) const {
  const std::optional<wire::Session> session = context_.keyring.session_of(client.credential);
  if (!session) return;
  wire::Channel channel{.outbox = &context_.fronts,
                        .path = {client.remote, client.local, client.source},
                        .session = *session,
                        .to_client = true,
                        .counter = static_cast<uint32_t>(passes_)};
  // A move renumbers the sockets, unless they are bound to a wildcard: the listed addresses come
  // first, and then the former ones. So every other pass counts on that.
  const std::vector<wire::Endpoint>& own = context_.roster().find(context_.identity.id)->addresses;
  if (passes_ % 2 == 0 && client.polled.port != 0 && client.source == wire::HostAddress{}) {
    const auto place = static_cast<uint16_t>(std::ranges::find(own, client.polled) - own.begin());
    channel.path.local = place < own.size() ? place : place + client.local;
  }
  if (!context_.fronts.has(channel.path)) return;
  const uint32_t last = std::min(context_.roster().serial(), client.serial + kMostEditions);
  for (uint32_t serial = client.serial + 1; serial <= last; ++serial)
    transfer::send_roster(channel, context_.roster(), {serial});
}

Instant RosterPush::advance(Instant now) {
  if (now >= keep_at_) keep(now);
  if (std::exchange(serial_, context_.roster().serial()) != serial_) {
    passes_ = 0;
    next_key_ = 0;
    push_at_ = now + kFirstGap;
  }
  if (now < push_at_) return push_at_;
  auto next = clients_.lower_bound(next_key_);
  for (size_t sent = 0; next != clients_.end() && sent < kClientsAtOnce; ++next) {
    if (next->second.client.serial >= serial_) continue;
    push(next->second.client);
    ++sent;
  }
  next_key_ = next != clients_.end() ? next->first : 0;
  if (next != clients_.end()) return push_at_ = now + kStep;
  return push_at_ = ++passes_ < kPasses ? now + kFirstGap * (1 << (passes_ - 1)) : kNever;
}

}  // namespace tessera::slowpath

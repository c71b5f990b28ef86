#include "daemon/feed_server.h"

#include <spdlog/spdlog.h>

#include "base/error.h"
#include "net/interfaces.h"
#include "settings/ports.h"

namespace tessera::daemon {
namespace {

using Listed = settings::FeedSettings::Front;

// Connections that have proven no key. The oldest makes room, and a front needs only a round trip.
constexpr ptrdiff_t kMostStrangers = 2 * settings::kMostFronts;
constexpr Duration kRefusalLogGap = 10s;
constexpr Duration kRest = 500ms;
// A flood of joins must not take the cores from validation.
constexpr int kJoinNiceness = 5;

enum Watch : uint8_t { kDoor, kListener, kMail, kFirstConnection };

}  // namespace

FeedServer::FeedServer(const settings::RelayConfig& config, const slowpath::Identity& identity,
                       const supervisor::ChildResources& resources)
    : fronts(identity, resources.keyring(), resources.shared().fast, resources.shared().port,
             [this](size_t /*joins*/, std::function<void()> work, Callback done) {
               joiners_[jobs_++ % joiners_.size()].run(std::move(work), std::move(done));
             }),
      client_addresses_(resources.client_addresses()),
      door_(resources.door()) {
  adopt(config);
  fronts.reload(identity, others_of(config));
  while (joiners_.size() < resources.threads())
    joiners_.emplace_back("joins", kJoinNiceness, mailbox_);
}

slowpath::Fronts::Others FeedServer::others_of(const settings::RelayConfig& config) {
  if (config.feed.fronts.empty()) return {};
  const auto keyring = std::make_unique<fastpath::Keyring>(wire::Secret{});
  keyring->load(*config.roster, config.id, config.keys);
  slowpath::Fronts::Others others{.client_keys = keyring->client_keys()};
  for (const Listed& front : config.feed.fronts) others.names.push_back(front.name);
  return others;
}

void FeedServer::adopt(const settings::RelayConfig& config) {
  settings_ = config.feed;
  far_addresses_ = settings::public_addresses_of_peers(config);
}

// The old listener stays until the new one is open, unless it is in its way.
void FeedServer::listen(Instant now) {
  const std::optional<wire::Endpoint>& address = settings_.listen;
  if (address == listens_at_ || now < retries_at_) return;
  if (address && listens_at_ && address->port == listens_at_->port) {
    listener_ = Descriptor();
    listens_at_.reset();
  }
  try {
    listener_ = address ? FeedLink::listen(*address) : Descriptor();
    listens_at_ = address;
    if (!std::exchange(listen_trouble_, {}).empty()) spdlog::info("fronts can connect again");
  } catch (const InputError& error) {
    retries_at_ = now + kRest;
    if (std::exchange(listen_trouble_, error.what()) != error.what())
      spdlog::error("{}; no front can connect there, and the relay keeps trying", error.what());
  }
}

void FeedServer::reload(const settings::RelayConfig& config, const slowpath::Identity& identity,
                        slowpath::Fronts::Others others) {
  adopt(config);
  for (Connection& connection : connections_) identify(connection);
  fronts.reload(identity, std::move(others));
}

void FeedServer::identify(Connection& connection) {
  auto& [link, name] = connection;
  const std::optional<wire::Seed> secret = link->proven_secret();
  if (!secret) return;
  const auto listed = std::ranges::find(settings_.fronts, *secret, &Listed::secret);
  if (listed == settings_.fronts.end() || (!name.empty() && name != listed->name))
    return link->close("the settings no longer list it");
  if (!std::exchange(name, listed->name).empty()) return;
  spdlog::info("feeding front {} at {}", name, to_string(link->remote));
  link->line->shares_port =
      net::shares_interface(link->local, link->remote, client_addresses_, far_addresses_);
  fronts.attach(name, link->line);
}

void FeedServer::accept(Instant now) {
  std::vector<wire::Seed> secrets(settings_.fronts.size());
  std::ranges::transform(settings_.fronts, secrets.begin(), &Listed::secret);
  if (auto link = FeedLink::accept(listener_.get(), secrets, now)) {
    connections_.push_back({std::move(link)});
  } else if (errno == EMFILE || errno == ENFILE || errno == ENOBUFS || errno == ENOMEM) {
    accepts_at_ = now + kRest;
  }
  if (std::ranges::count_if(connections_, &Connection::is_stranger) > kMostStrangers)
    std::ranges::find_if(connections_, &Connection::is_stranger)->link->close("too many wait");
}

void FeedServer::read(std::span<const pollfd> watched, Instant now) {
  watched = watched.subspan(first_watch_);
  for (size_t i = kFirstConnection; i < watched.size(); ++i) {
    if ((watched[i].revents & ~POLLOUT) == 0) continue;
    Connection& connection = connections_[i - kFirstConnection];
    connection.link->read(now);
    if (connection.is_stranger()) identify(connection);
  }
  if (watched[kMail].revents != 0) mailbox_.deliver();
  if (watched[kListener].revents != 0) accept(now);
  if (auto link = watched[kDoor].revents != 0 ? FeedLink::answer(door_, now) : nullptr) {
    fronts.attach("", link->line);
    connections_.insert(connections_.begin(), {std::move(link)});
  }
}

void FeedServer::log_end(const Connection& connection, Instant now) {
  const auto& [link, name] = connection;
  if (!name.empty()) {
    spdlog::warn("the feed of front {} has ended: {}", name,
                 link->trouble.empty() ? "it has connected again, fallen behind, or broken a rule"
                                       : link->trouble);
  } else if (!link->is_local() && now >= refusal_logged_ + kRefusalLogGap) {
    refusal_logged_ = now;
    spdlog::warn("no feed for {}: {}", to_string(link->remote), link->trouble);
  }
}

void FeedServer::flush(std::vector<pollfd>& watched, Instant now) {
  std::erase_if(connections_, [&](const Connection& connection) {
    connection.link->write(now);
    if (connection.link->line->closed) log_end(connection, now);
    return connection.link->line->closed;
  });
  listen(now);
  first_watch_ = watched.size();
  for (const int descriptor :
       {door_, now < accepts_at_ ? -1 : listener_.get(), mailbox_.descriptor()})
    watched.push_back({descriptor, POLLIN});
  for (const Connection& connection : connections_) watched.push_back(connection.link->watch());
}

}  // namespace tessera::daemon

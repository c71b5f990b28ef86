#include "tcp/tunnels.h"

#include <algorithm>
#include <ranges>

#include "base/log.h"

namespace tessera::tcp {
namespace {

constexpr Duration kFirstRest = 100ms;
// To 3.2 s, so that a server that is back is used again before a block is overdue.
constexpr size_t kMostDoublings = 5;
// A proxy's third SYN leaves after 3 s, and its next may be 4 s later. With 30 s for each answer, a
// tunnel has about eight attempts at once.
constexpr Duration kFurtherAttempt = 4s;
// A client with no way greets a server within 2 s of any question, and that is answered at once.
constexpr Duration kSilence = 2500ms;
// With a fifth of the packets lost, a connection carries about 100 KB a second.
constexpr size_t kHelpers = 7;
// After the last progress. They take a volunteer's places, and on a line that is only slow, each
// holds back what the client then asks of another.
constexpr Duration kHelpLasts = 2s;
// After the last stall.
constexpr Duration kLongestHelp = 5s;
// At once, from one connection.
constexpr size_t kMostReads = 32;

}  // namespace

Tunnels::Tunnels(const Options& options, Instant now)
    : proxy_(options.proxy),
      tunnels_(Fallback::kPlaces),
      fallback_(std::random_device()(), options.proxy && options.named.empty(), now) {
  for (const wire::HostPort& server : options.named) {
    if (std::ranges::count(tunnels_, std::optional(server), &Tunnel::server) == 0)
      tunnels_.emplace_back().server = server;
  }
  servers_ = tunnels_.size() - Fallback::kPlaces;
  for (size_t count = 0; count < kHelpers; ++count) tunnels_.emplace_back().helps = true;
  for (uint8_t index = 0; Tunnel & tunnel : tunnels_) tunnel.stand_in = wire::stand_in(index++, 0);
}

void Tunnels::set_sources(std::vector<wire::Endpoint> from, bool ends_rests) {
  if (all_have_failed()) failed_.clear();
  if (from == from_) return;
  from_ = std::move(from);
  failed_.clear();
  for (Tunnel& tunnel : tunnels_) {
    tunnel.dials.clear();
    if (ends_rests) tunnel.dial_at = kLongAgo;
  }
}

void Tunnels::set_listed(std::span<const wire::HostPort> listed) {
  fallback_.set_listed(listed);
  std::set<std::string> distinct;
  for (const wire::HostPort& server : listed) distinct.insert(server.url());
  for (const Tunnel& named : tunnels_ | std::views::drop(Fallback::kPlaces)) {
    if (named.server && !named.helps) distinct.insert(named.server->url());
  }
  servers_ = distinct.size();
  failed_.clear();
  for (size_t place = 0; place < Fallback::kPlaces; ++place)
    tunnels_[place].servers = std::max<size_t>(listed.size() / Fallback::kServers, 1);
}

bool Tunnels::is_listed(const wire::Endpoint& stand_in) const {
  const auto tunnel = std::ranges::find(tunnels_, stand_in, &Tunnel::stand_in);
  return tunnel != tunnels_.end() && tunnel->helps
             ? std::ranges::count(fallback_.choice(), tunnel->server) > 0
             : tunnel < tunnels_.begin() + Fallback::kPlaces;
}

std::vector<TunnelView> Tunnels::views() const {
  std::vector<TunnelView> views;
  for (const Tunnel& each : tunnels_) {
    if (!each.server || each.helps) continue;
    views.push_back({*each.server, is_listed(each.stand_in),
                     each.connection ? std::optional(each.stand_in) : std::nullopt, each.failure});
  }
  return views;
}

std::optional<Dial::Outcome> Tunnels::Tunnel::take_outcome() {
  for (auto dial = dials.begin(); dial != dials.end();) {
    std::optional<Dial::Outcome> outcome = dial->take_outcome();
    dial = outcome ? dials.erase(dial) : std::next(dial);
    if (outcome && (outcome->failure.empty() || dial == dials.begin())) return outcome;
  }
  return std::nullopt;
}

// The log has each cause once, also if a whole list fails by it.
void Tunnels::Tunnel::fail(std::string cause, Instant now) {
  if (record.connected <= now - 2 * Stream::kPatience) {
    failures = 0;
    logged.clear();
  }
  if (server && !helps && logged.insert(cause).second)
    log_line("cannot use {}: {}", server->url(), cause);
  failure = std::move(cause);
  dial_at = now + kFirstRest * (1 << std::min(failures++ / servers, kMostDoublings));
  connection.reset();
  record = {.failed = true};
}

void Tunnels::Tunnel::turn_to(const std::optional<wire::HostPort>& next) {
  record.failed = false;
  if (server == next) return;
  server = next;
  dials.clear();
  connection.reset();
  record = {};
  failure.clear();
}

void Tunnels::watch(Polled& polled) {
  for (Tunnel& tunnel : tunnels_) {
    for (const Dial& dial : tunnel.dials) dial.watch(polled);
    if (tunnel.connection) tunnel.connection->watch(polled);
  }
}

std::vector<Tunnels::Change> Tunnels::receive(const Polled& polled, Instant now, const Take& take) {
  std::vector<Change> changes;
  for (Tunnel& tunnel : tunnels_) {
    std::optional<Dial::Outcome> outcome = tunnel.take_outcome();
    tunnel.moves &= !outcome;
    if (outcome && outcome->failure.empty()) {
      tunnel.dials.clear();
      ++tunnel.stand_in.port;
      tunnel.connection.emplace(std::move(outcome->socket),
                                wire::Path{tunnel.stand_in, 0, wire::kByStream}, now,
                                proxy_.has_value());
      tunnel.standing = {outcome->local};
      tunnel.told = false;
      tunnel.record = {.connected = now};
    } else if (outcome && tunnel.connection) {
      tunnel.dial_at = now + kSilence;
    } else if (outcome) {
      if (tunnel.server && !tunnel.helps) failed_.insert(tunnel.server->url());
      tunnel.fail(outcome->failure, now);
    }
    if (tunnel.connection && !proxy_ &&
        std::ranges::count(from_, is_ipv4(tunnel.standing.line), wire::is_ipv4) == 0)
      tunnel.fail("a pool shows servers only one of its addresses", now);
    if (std::exchange(tunnel.told, tunnel.connection.has_value()) != tunnel.connection.has_value())
      changes.push_back({tunnel.stand_in, !tunnel.told});
    if (!tunnel.connection || !tunnel.server) continue;
    Connection& connection = *tunnel.connection;
    const Take count_and_take = [&](const wire::Path& path, ByteView datagram, Instant arrived) {
      const size_t bulk = is_bulk(datagram) ? datagram.size() : 0;
      tunnel.standing.bulk += bulk;
      if (is_listed(path.remote)) listed_bulk_ += bulk;
      take(path, datagram, arrived);
    };
    const bool was_open = connection.stream().is_open();
    for (size_t reads = 0; reads < kMostReads; ++reads) {
      const size_t bytes = connection.receive(polled, now, count_and_take);
      tunnel.record.bytes += bytes;
      if (bytes > 0 && !tunnel.moves) tunnel.dials.clear();
      if (bytes > 0 && !proxy_ &&
          tunnel.stalls.on_read(bytes, connection.stream().is_within_frame(), tunnel.standing.rtt,
                                now)) {
        stalled_ = now;
        if (!helped_) std::tie(helped_, helped_until_) = std::pair(tunnel.server, now + kHelpLasts);
      }
      if (bytes < Connection::kReadBytes) break;
    }
    if (!connection.failure().empty()) {
      tunnel.fail(connection.failure(), now);
    } else if (!was_open && connection.stream().is_open()) {
      const std::string news = "connected to " + tunnel.server->url();
      if (!tunnel.helps && tunnel.logged.insert(news).second) write_log(news);
      tunnel.failure.clear();
      tunnel.standing.rtt = now - tunnel.record.connected;
    }
  }
  return changes;
}

void Tunnels::send_train(const wire::Endpoint& stand_in, ByteView train, size_t stride) {
  for (Tunnel& tunnel : tunnels_) {
    if (tunnel.stand_in != stand_in || !tunnel.connection) continue;
    tunnel.connection->stream().send_train(train, stride);
    tunnel.record.bytes += train.size();
    if (is_bulk(train) && is_listed(stand_in)) listed_bulk_ += train.size();
  }
}

void Tunnels::flush(Instant now) {
  for (Tunnel& tunnel : tunnels_) {
    if (!tunnel.connection) continue;
    tunnel.connection->flush(now);
    if (!tunnel.connection->failure().empty()) tunnel.fail(tunnel.connection->failure(), now);
  }
}

void Tunnels::on_progress(Instant now) {
  helped_until_ = std::min(now + kHelpLasts, stalled_ + kLongestHelp);
}

void Tunnels::direct_helpers(Instant now) {
  const auto is_helped = [&](const Tunnel& each) {
    return !each.helps && each.connection && each.server == helped_;
  };
  if (now >= helped_until_ || std::ranges::none_of(tunnels_, is_helped)) helped_.reset();
  for (Tunnel& tunnel : tunnels_) {
    if (tunnel.helps) tunnel.turn_to(helped_);
  }
}

Instant Tunnels::advance(Fallback::Way way, bool fresh, bool in_want,
                         const std::optional<wire::Endpoint>& guide, Instant now) {
  std::array<Fallback::Record, Fallback::kPlaces> records;
  for (size_t place = 0; place < records.size(); ++place) {
    records[place] = tunnels_[place].record;
    records[place].guides = tunnels_[place].connection && guide == tunnels_[place].stand_in;
  }
  Instant next = fallback_.update(way, fresh, records, now);
  for (size_t place = 0; place < records.size(); ++place)
    tunnels_[place].turn_to(fallback_.choice()[place]);
  direct_helpers(now);
  for (Tunnel& tunnel : tunnels_) {
    if (!tunnel.server) continue;
    Instant earliest = kLongAgo;
    if (tunnel.connection) {
      tunnel.standing.in_want = in_want && !proxy_;
      if (const auto line = tunnel.lines.judge(tunnel.standing, from_, now)) {
        tunnel.dials = {Dial(*tunnel.server, proxy_, {*line})};
        tunnel.moves = true;
      }
      const Stream& stream = tunnel.connection->stream();
      if (way != Fallback::Way::none || !stream.is_open() || stream.silent_since() == kNever)
        continue;
      earliest = stream.silent_since() + kSilence;
    }
    if (now >= std::max(earliest, tunnel.next_dial())) {
      tunnel.dials.emplace_back(*tunnel.server, proxy_, from_, tunnel.stand_in.port);
      tunnel.moves = false;
      tunnel.further_dial_at = proxy_ ? now + kFurtherAttempt : kNever;
    }
    next = std::min(next, std::max(earliest, tunnel.next_dial()));
  }
  return next;
}

}  // namespace tessera::tcp

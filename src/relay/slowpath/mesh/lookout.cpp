#include "slowpath/mesh/lookout.h"

#include "wire/dispatch.h"

namespace tessera::slowpath {
namespace {

using overview::Overview;
using Route = wire::Report::Route;

constexpr uint32_t kRenewalsWithoutReport = 2;
constexpr Duration kLoadMemory = 1min;
// A peer that was not heard for so long may have seen blocks and clients that this relay has not.
constexpr Duration kAway = wire::kReportPeriod;
constexpr Duration kSecondFetch = 2 * overview::kSilence;
// A fetch takes 14 Mbit/s, or a twentieth of the port.
constexpr Duration kLeastPause = 20ms;
constexpr size_t kPortShares = 20;
// The record is written whole, so a large one waits longer: 2 GB a day at most. After a crash the
// peers have the rest. The start or the end of an incident is written at once.
constexpr double kKeptBytesPerS = 23'000;
constexpr Duration kLeastKeepPeriod = 10s;

// No client can choose the tag that stands for another's socket, or for a pool.
uint64_t census_tag(uint64_t chosen, std::string_view pool) {
  return wire::siphash({overview::mark_of(pool), 0}, bytes_of(chosen));
}

bool is_level_with_peers(const Mesh& mesh, ledger::Height own) {
  return mesh.peers_heard() > 0 && std::ranges::none_of(mesh.peers(), [&](const auto& each) {
           return each.second.heard() && each.second.holdings.height > own;
         });
}

}  // namespace

template <class Message>
void Lookout::tell_peers(const Message& message) {
  for (auto& [id, peer] : mesh_.peers()) {
    if (peer.heard()) peer.channel().send(message);
  }
}

Lookout::Lookout(Context& context, Mesh& mesh, Instant now)
    : context_(context),
      mesh_(mesh),
      overview_(context.identity.id, context.identity.roster, context.seed,
                [this](const overview::News& news) { tell_peers(news); }),
      started_(now),
      keep_at_(now + kLeastKeepPeriod) {}

// A client of an earlier release sends no reports, and shows itself by its renewals. One that only
// changes its relays has no such rhythm. A carrier may pass renewals and drop reports.
bool Lookout::renews_without_reports(uint64_t socket, bool carried, Instant now) {
  if (renewals_.size() >= overview::Census::kMostClients && !renewals_.contains(socket))
    return false;
  Renewals& renewals = renewals_.try_emplace(socket, Renewals{now}).first->second;
  if (now - std::exchange(renewals.last, now) < wire::kReportPeriod / 2) return false;
  if (!carried) ++renewals.regular;
  return renewals.regular >= kRenewalsWithoutReport;
}

bool Lookout::from_client(const wire::Sealed& sealed, const fastpath::Sender& sender,
                          const wire::Delivery& delivery, Instant now) {
  const bool carried = delivery.voucher.has_value();
  const bool is_report = sealed.type() == wire::Report::kType;
  const bool is_call = sealed.type() == wire::Call::kType && !carried;
  if (!is_call && (is_report ? !(carried ? sender.vouched : sender.proven)
                             : sealed.type() != wire::Type::subscribe || !sender.proven))
    return false;
  const bool is_pool = sender.kind == fastpath::SenderKind::pool;
  const wire::RosterPool* listed = context_.pool(sender.member);
  if (is_pool && listed == nullptr) return is_report;
  const std::string_view pool = is_pool ? listed->name : std::string_view();
  if (is_call) {
    return wire::dispatch(sealed, [&](const wire::Call& call) {
      on_call({census_tag(wire::toggle_tag(call.tag, sender.session), pool), call.relays}, now);
    });
  }
  const wire::Endpoint& from = delivery.path.remote;
  const uint64_t socket = wire::siphash({}, bytes_of(from));
  if (!is_report) {
    // A client with several addresses may renew from one, and report from another.
    if (!reported_.contains(sealed.envelope.id) && renews_without_reports(socket, carried, now)) {
      overview_.on_report({.tag = socket, .route = carried ? Route::one_way : Route::relay},
                          wire::network_of(from), pool, now);
    }
    return false;
  }
  const auto leave = [&](uint64_t tag, std::string_view of_pool = {}) {
    overview_.on_report({.tag = tag, .route = Route::leaving}, wire::network_of(from), of_pool,
                        now);
  };
  return wire::dispatch(sealed, [&](wire::ReportWithReach message) {
    wire::Report& report = message.report;
    if (reported_.size() < overview::Census::kMostClients) reported_[sealed.envelope.id] = now;
    if (const auto found = renewals_.find(socket); found != renewals_.end()) {
      if (found->second.regular >= kRenewalsWithoutReport) leave(socket, pool);
      renewals_.erase(found);
    }
    const uint64_t chosen = wire::toggle_tag(report.tag, sender.session);
    report.tag = census_tag(chosen, pool);
    // A pool runs as a node until its key is listed.
    if (is_pool && overview_.census().has(census_tag(chosen, {}))) leave(census_tag(chosen, {}));
    report.uptime_ds = std::max(report.uptime_ds, 1U);
    if (carried && report.route == Route::relay) report.route = Route::one_way;
    const bool is_old = overview_.census().is_old(report);
    overview_.on_report(report, wire::network_of(from), pool, now);
    if (message.reach && !is_old && overview_.census().has(report.tag))
      on_reach(report.tag, *message.reach, now);
  });
}

void Lookout::on_call(const wire::Call& call, Instant now) {
  if (!overview_.on_call(call, context_.identity.id, now)) return;
  calls_.calls.push_back(call);
  if (calls_.calls.size() == calls_.calls.capacity()) tell_peers(std::exchange(calls_, {}));
}

void Lookout::on_reach(uint64_t tag, const wire::Reach& reach, Instant now) {
  if (!overview_.paths().on_reach(tag, reach, now)) return;
  reaches_.words.push_back({tag, reach});
  if (reaches_.words.size() == reaches_.words.capacity()) tell_peers(std::exchange(reaches_, {}));
}

void Lookout::on_news(const Peer& peer, const overview::News& news, Instant sent) {
  const auto& relays = overview_.witnesses().relays();
  if (!relays.contains(peer.id)) return;
  if (news.vitals.advertising && !news.vitals.behind)
    height_at_start_ = std::min(height_at_start_.value_or(UINT32_MAX), news.vitals.height);
  const Duration away = sent - relays.at(peer.id).heard;
  // One that has restarted meanwhile knows no more than this relay, unless that has too.
  const bool knows_more = sent < started_ + kSecondFetch || news.vitals.uptime_s * 1s > kAway;
  if (away > kAway && knows_more) {
    const auto chosen = fetch_ ? relays.find(fetch_->peer) : relays.end();
    if (!fetch_ || !fetch_->again || chosen == relays.end() ||
        news.vitals.uptime_s > chosen->second.vitals.uptime_s)
      fetch_ = {peer.id, sent + Overview::kTick};
  }
  overview_.on_news(peer.id, news, sent);
}

bool Lookout::from_peer(Peer& peer, const wire::Sealed& sealed, Instant now) {
  const auto is_new = [&] { return !mesh_.is_old(peer, sealed.envelope.pass, now); };
  const Instant sent = now - peer.source->path.rtt() / 2;
  return wire::dispatch(
      sealed,
      [&](const overview::News& news) {
        if (peer.heard() && is_new()) on_news(peer, news, sent);
      },
      [&](const overview::FrontsNews& news) {
        if (peer.heard() && is_new()) overview_.on_fronts(peer.id, news, sent);
      },
      [&](const overview::CallsNews& news) {
        if (!peer.heard() || !is_new()) return;
        for (const wire::Call& call : news.calls) overview_.on_call(call, peer.id, sent);
      },
      [&](const overview::ReachNews& news) {
        if (!peer.heard() || !is_new()) return;
        for (const auto& [tag, reach] : news.words) overview_.paths().on_reach(tag, reach, sent);
      },
      [&](const overview::AskRecord& ask) {
        const auto copy = [&] {
          return to_bytes(overview_.record(Overview::Part::all, now, context_.wall));
        };
        giver_.on_ask(peer.channel(), ask, copy, now);
      },
      [&](const overview::RecordPiece& piece) {
        if (!fetch_ || fetch_->peer != peer.id || !fetch_->pieces || !is_new()) return;
        const std::optional<overview::Record> record = fetch_->pieces->on_piece(piece, sent);
        if (!record) return;
        overview_.merge(*record);
        fetch_ =
            fetch_->again ? std::optional(Fetch{peer.id, now + kSecondFetch, false}) : std::nullopt;
      });
}

void Lookout::on_download_ended(const transfer::Download& download) {
  if (!download.block()) return;
  given_.push_front(
      {download.hash(), {context_.identity.id, download.started(), download.last_progress()}});
}

void Lookout::on_accepted(const ledger::Entry& entry, size_t bytes, const overview::Origin& origin,
                          Instant now) {
  // A new or emptied relay fetches the chain's past, which would push the news out of every log.
  if (entry.height + wire::kForkWindow < height_at_start_.value_or(0)) return;
  const auto given = std::ranges::find(given_, entry.hash, [](auto& each) { return each.first; });
  overview::Passage passage =
      given != given_.end() ? given->second : overview::Passage{context_.identity.id, now, now};
  passage.held = now;
  if (unannounced_.size() == overview::BlockLog::kRecent) return;
  unannounced_.push_back({.hash = entry.hash,
                          .height = entry.height,
                          .bytes = static_cast<uint32_t>(bytes),
                          .passages = {passage}});
  unannounced_.back().set_origin(origin);
}

// Only the wall clock can say how long the relay was down.
void Lookout::restore(Instant now) {
  const ByteView bytes = context_.host.kept(Host::Memo::overview);
  std::optional<overview::Record> record = overview::parse_record(bytes);
  if (!record) return;
  const int64_t wall_ms = context_.wall.time_since_epoch().count();
  const int64_t down_ms =
      std::clamp<int64_t>(wall_ms - record->wall_ms, 0, overview::kHistory / 1ms);
  record = overview::parse_record(bytes, now - down_ms * 1ms);
  if (!record) return;
  overview_.merge(*record);
}

void Lookout::measure_ports(overview::Vitals& vitals, Instant now) {
  using State = overview::FrontsNews::Front::State;
  const double seconds = to_seconds(now - ticked_);
  overview::FrontsNews news;
  double used_mbit = 0;
  for (const auto& [name, heard, its] : context_.fronts.report(now)) {
    PortMeter& meter = ports_[name];
    const uint64_t before = std::exchange(meter.bytes, heard ? its.sent_bytes : UINT64_MAX);
    const double lately = static_cast<double>(its.sent_bytes - std::min(before, its.sent_bytes)) /
                          transfer::mbit_to_bytes_per_s(std::max(its.port_mbit, 1U)) / seconds;
    meter.load =
        std::min(std::lerp(lately, meter.load, std::exp(-seconds / to_seconds(kLoadMemory))), 1.0);
    used_mbit += meter.load * its.port_mbit;
    vitals.port_mbit += its.port_mbit;
    news.fronts.push_back({{name.begin(), name.end()},
                           !heard         ? State::lost
                           : its.draining ? State::draining
                                          : State::serving,
                           its.nodes,
                           its.pools,
                           static_cast<uint32_t>(1e6 * meter.load)});
  }
  vitals.load_ppm =
      static_cast<uint32_t>(1e6 * std::min(used_mbit / std::max(vitals.port_mbit, 1U), 1.0));
  // A peer is told when a drain has ended, too.
  const bool drains = context_.fronts.relay_drains();
  if (drains) news.fronts.front().state = State::draining;
  if (!std::exchange(told_of_drain_, drains) && !drains && news.fronts.size() == 1) return;
  overview_.on_fronts(context_.identity.id, news, now);
  tell_peers(news);
}

void Lookout::keep(Instant now) {
  if (keep_at_ == kNever || (now < keep_at_ && overview_.changes() == changes_kept_)) return;
  changes_kept_ = overview_.changes();
  keep_at_ = kNever;
  const Bytes bytes = to_bytes(overview_.record(Overview::Part::all, now, context_.wall));
  const Duration pause = from_seconds(static_cast<double>(bytes.size()) / kKeptBytesPerS);
  context_.host.keep(Host::Memo::overview, bytes, [this, now, pause](const Written& written) {
    keep_at_ = now + std::max(pause, kLeastKeepPeriod);
    if (!written.durable()) context_.count("overviews_not_kept");
  });
}

Instant Lookout::advance_fetch(Instant now) {
  if (!fetch_ || now < fetch_->at) return kNever;
  const auto peer = mesh_.peers().find(fetch_->peer);
  overview::RecordFetch& pieces = fetch_->pieces ? *fetch_->pieces : fetch_->pieces.emplace(now);
  if (peer != mesh_.peers().end() && peer->second.heard() && !pieces.has_failed(now)) {
    const Duration pause = context_.port.time_for(kPortShares * overview::kWindowBytes);
    return pieces.advance(peer->second.channel(), std::max(pause, kLeastPause), now);
  }
  auto next = mesh_.peers().upper_bound(fetch_->peer);
  if (next == mesh_.peers().end()) next = mesh_.peers().begin();
  fetch_ = next != mesh_.peers().end()
               ? std::optional(Fetch{next->first, now + Overview::kTick, fetch_->again})
               : std::nullopt;
  return kNever;
}

Instant Lookout::advance(overview::Vitals vitals, bool busy, Instant now) {
  if (ticked_ == kLongAgo) restore(now);
  if (vitals.advertising) {
    // A cut may come before any peer's news.
    if (!height_at_start_ && is_level_with_peers(mesh_, vitals.height))
      height_at_start_ = vitals.height;
    for (overview::Block& block : std::exchange(unannounced_, {})) {
      block.passages.front().announced = now;
      overview_.on_passage(block);
    }
  }
  const auto due = [&] { return ticked_ + Overview::kTick * (busy ? 3 : 2) / 2; };
  if (now >= due()) {
    measure_ports(vitals, now);
    vitals.uptime_s = (now - started_) / 1s;
    ticked_ = now;
    overview_.tick(vitals, now);
    if (!calls_.calls.empty()) tell_peers(std::exchange(calls_, {}));
    if (!reaches_.words.empty()) tell_peers(std::exchange(reaches_, {}));
    giver_.advance(now);
    erase_if(renewals_, [&](const auto& each) {
      return now >= each.second.last + (each.second.regular < kRenewalsWithoutReport
                                            ? overview::kOverdue
                                            : overview::kSilence);
    });
    erase_if(reported_, [&](const auto& each) { return now >= each.second + overview::kSilence; });
    if (!busy || now - kLoadMemory >= keep_at_) keep(now);
  }
  return std::min(due(), advance_fetch(now));
}

}  // namespace tessera::slowpath

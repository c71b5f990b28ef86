#include "client/self_report.h"

#include "client/timers.h"

namespace tessera::client {
namespace {

using Said = wire::Report::Route;

// 3.4 years, which leaves a client ten before its uptime wraps.
constexpr uint32_t kLongestLeapDs = 1 << 30;

uint64_t secret_for(std::string_view use, const Options& options) {
  return Reader(ledger::sha256({options.randomness, bytes_of_text(use)}).bytes).get<uint64_t>();
}

}  // namespace

SelfReport::SelfReport(Context& context, const Progress& progress, const Freshness& freshness,
                       Instant now)
    : context_(context),
      progress_(progress),
      freshness_(freshness),
      tag_(secret_for("tag", context.options)),
      leap_ds_(secret_for("leap", context.options) % kLongestLeapDs),
      started_(now),
      probed_(now) {}

// It then waits for the next poll or review.
Duration SelfReport::period() const {
  return context_.options.pool_key ? wire::kReportPeriod / 2 - kPollPeriod
                                   : wire::kReportPeriod - kPollPeriod * 3 / 2;
}

void SelfReport::on_block(const ledger::Hash& block, Instant held) {
  const uint32_t name = wire::short_name(block);
  if (std::ranges::any_of(blocks_, [&](const auto& each) { return each.first == name; })) return;
  if (blocks_.size() == decltype(wire::Report::blocks)::static_capacity)
    blocks_.erase(blocks_.begin());
  blocks_.emplace_back(name, held);
}

void SelfReport::on_claimed(const ledger::Hash& block) {
  const auto submitted =
      std::ranges::find(unclaimed_, block, &decltype(unclaimed_)::value_type::first);
  if (submitted == unclaimed_.end()) return;
  on_block(block, submitted->second);
  for (auto& [name, held] : blocks_) {
    if (name == wire::short_name(block)) held = std::min(held, submitted->second);
  }
}

wire::Report SelfReport::report(Said route, const wire::Session& session, Duration rtt,
                                Instant now) const {
  const std::string_view site =
      std::string_view(context_.options.site).substr(0, wire::kMostSiteBytes);
  const uint32_t leap_ds = now >= leaps_at_ ? leap_ds_ : 0;
  wire::Report report{.tag = wire::toggle_tag(tag_, session),
                      .uptime_ds = static_cast<uint32_t>((now - started_) / 100ms + 1 + leap_ds),
                      .route = route,
                      .site = {site.begin(), site.end()},
                      .height = progress_.tip().height};
  for (const auto& [block, held] : blocks_) {
    if (now < held + kMemory)
      report.blocks.push_back({block, wire::to_wire_ms(std::max(now, held) - held + rtt / 2)});
  }
  return report;
}

void SelfReport::ride(const std::deque<Contact>& contacts, const Contact& contact,
                      transfer::Source& path, wire::WaitingRiders& riders, Instant now) {
  if (!contact.subscribed() || contact.carrier_of(path)) return;
  Instant& reported = reported_.try_emplace(contact.id(), kLongAgo).first->second;
  if (now < reported + period()) return;
  reported = now;
  const wire::ReportWithReach rider{report(Said::relay, path.channel.session, path.path.rtt(), now),
                                    reach(contacts, now)};
  if (!riders.add(rider)) path.channel.send(rider);
}

bool SelfReport::send_one_way(Said route, const std::deque<Contact>& contacts, Instant now) const {
  size_t sent = 0;
  for (const Contact& contact : contacts) {
    transfer::Source* path = contact.best_source(now);
    if (path == nullptr || !contact.subscribed() || !contact.carrier_of(*path)) continue;
    path->channel.send(report(route, path->channel.session, path->path.rtt(), now));
    ++sent;
  }
  return sent > 0;
}

bool SelfReport::send_by_guide(Said route, const std::deque<Contact>& contacts,
                               const neighbours::Chain& chain, Instant now) const {
  const auto contact = std::ranges::find(contacts, chain.guides_relay(), &Contact::id);
  if (chain.guide() == nullptr || contact == contacts.end() || !contact->has_session())
    return false;
  const wire::Path& to_guide = chain.guide()->source->channel.path;
  for (const transfer::SourcePtr& path : contact->sources()) {
    const OneWay* one_way = contact->one_way_of(*path);
    if (path->channel.path.local != to_guide.local || one_way == nullptr || one_way->voucher() == 0)
      continue;
    Detour detour(context_.outbox, contact->id());
    detour.carrier = to_guide;
    detour.voucher = one_way->voucher();
    wire::Channel channel = path->channel;
    channel.outbox = &detour;
    // The way by a neighbour is no shorter than the straight one was, nor than its first hop.
    const Duration rtt = std::max(path->path.rtt(), chain.guide()->source->path.rtt());
    channel.send(report(route, channel.session, rtt, now));
    return true;
  }
  return false;
}

std::optional<wire::Call> SelfReport::call(const std::deque<Contact>& contacts, Instant now) const {
  wire::Call call{.tag = tag_};
  for (const Contact& contact : contacts) {
    const transfer::Source* path = contact.best_source(now);
    if (path != nullptr && !contact.carrier_of(*path)) return std::nullopt;
    if (contact.has_session() && contact.addresses() > 0)
      call.relays |= uint64_t{1} << contact.id();
  }
  return call;
}

// An address that has never answered may be of a family for which this host has no route.
wire::Reach SelfReport::reach(const std::deque<Contact>& contacts, Instant now) const {
  using Mark = wire::Reach::Mark;
  uint64_t working = 0;  // Bit I: some route from local address I answers.
  const auto bit_of = [](const wire::Path& route) { return uint64_t{1} << route.local % 64; };
  for (const Contact& contact : contacts) {
    for (size_t i = 0; i < contact.routes().size(); ++i) {
      if (contact.reach()[i].mark(now) == Mark::reached) working |= bit_of(contact.routes()[i]);
    }
  }
  const wire::Roster& roster = *context_.options.roster;
  wire::Reach reach{.roster = wire::Reach::digest_of(roster)};
  Instant latest_loss = kLongAgo;
  const auto mark_of = [&](const Contact& contact, const wire::Endpoint& address) {
    Instant lost = kLongAgo;
    for (size_t i = 0; i < contact.routes().size(); ++i) {
      const wire::Path& route = contact.routes()[i];
      const ReachLog::Route& its = contact.reach()[i];
      if (route.remote != address) continue;
      if (its.mark(now) == Mark::reached) return Mark::reached;
      if (its.mark(now) == Mark::lost &&
          (its.answered != kLongAgo || (working & bit_of(route)) != 0))
        lost = std::max(lost, its.missed_since);
    }
    latest_loss = std::max(latest_loss, lost);
    return lost != kLongAgo ? Mark::lost : Mark::untried;
  };
  size_t index = 0;
  for (const wire::RosterRelay& relay : roster.relays) {
    const auto contact = std::ranges::find_if(
        contacts, [&](const Contact& each) { return each.listed() && each.id() == relay.id; });
    for (const wire::Endpoint& address : relay.addresses)
      reach.set_mark(index++,
                     contact != contacts.end() ? mark_of(*contact, address) : Mark::untried);
  }
  if (latest_loss != kLongAgo) reach.lost_ds = static_cast<uint32_t>((now - latest_loss) / 100ms);
  return reach;
}

// Clients begin with different routes.
void SelfReport::probe(std::deque<Contact>& contacts, Instant now) {
  if (now < probed_ + ReachLog::kSuspectsGap) return;
  std::optional<std::tuple<bool, Instant, uint64_t, Contact*, size_t>> first;
  for (Contact& contact : contacts) {
    for (size_t i = 0; i < contact.routes().size(); ++i) {
      const ReachLog::Route& its = contact.reach()[i];
      const Duration gap = its.misses > 0 ? ReachLog::kSuspectsGap : ReachLog::kProbeGap;
      if (now < std::max(its.probe_at(), probed_ + gap) || !contact.can_probe(i, now)) continue;
      const std::tuple each(its.misses != 1, its.asked,
                            wire::siphash({tag_, i}, bytes_of(contact.id())), &contact, i);
      if (!first || each < *first) first = each;
    }
  }
  if (!first || !context_.outbox.has_spare_tokens()) return;
  std::get<Contact*>(*first)->probe(std::get<4>(*first), now);
  probed_ = now;
}

void SelfReport::review(std::optional<Route> route, std::deque<Contact>& contacts,
                        const neighbours::Chain& chain, Instant now) {
  if (freshness_.status() == Status::fresh) leaps_at_ = std::min(leaps_at_, now + kMemory);
  if (!context_.options.follow) return;
  context_.call = call(contacts, now);
  if (route == Route::relay) probe(contacts, now);
  if (now < reported_detour_ + period()) return;
  if (route != Route::one_way && route != Route::neighbours) return;
  // A client with both kinds of way has no guide while its carriers are the quicker.
  const Said said = route == Route::one_way ? Said::one_way : Said::neighbours;
  if ((said == Said::neighbours && send_by_guide(said, contacts, chain, now)) ||
      send_one_way(said, contacts, now))
    reported_detour_ = now;
}

void SelfReport::leave(const std::deque<Contact>& contacts, const neighbours::Chain& chain,
                       Instant now) const {
  if (context_.options.follow) send_by_guide(Said::leaving, contacts, chain, now);
  for (const Contact& contact : contacts) {
    transfer::Source* path = contact.best_source(now);
    if (path != nullptr && contact.subscribed())
      path->channel.send(report(Said::leaving, path->channel.session, path->path.rtt(), now));
  }
}

}  // namespace tessera::client

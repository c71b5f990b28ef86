#include "neighbours/neighbours.h"

#include "wire/dispatch.h"

namespace tessera::neighbours {
namespace {

// Attestations tell of a tip. If nothing of that has come for this long, neighbours are polled.
constexpr Duration kChasePeriod = 400ms;
// Each but the guide is so asked three times within a block's 5 s.
constexpr Duration kPollingRest = 1500ms;
// In a herd a block may be a second late in starting, with nothing wrong.
constexpr Duration kRelaysGrace = 1200ms;
// Relays that have failed a client may answer now and then, and fail it again. It keeps its chain
// and its watches for this long, so that it need not search each time.
constexpr Duration kWariness = 5s;
// After the first relay has answered, those of the other family have had their chance.
constexpr uint64_t kReviewsForAFamily = 4;
// By then a listed server that works has been dialled again, and has answered. A hijack takes a
// second to notice, so a block still has over a second of its five.
constexpr Duration kLastResort = 2500ms;
// A lost poll or a late reply must not cost a watch at every neighbour. Nor must a new client's
// three round trips with the furthest relay, one of them lost.
constexpr Duration kLateReply = 300ms;
constexpr Duration kAdmission = 2s;
// For a hash that it does not know, a server reads a week of headers. This is half of that.
constexpr ledger::Height kFoundByHash = 10'000;
// Each may be answered with a reply of headers.
constexpr Duration kHeightGap = 10s;

bool answers_by_udp(const std::shared_ptr<Neighbour>& neighbour) {
  return neighbour->answers() && !is_stand_in(neighbour->address());
}

}  // namespace

Neighbours::Neighbours(Setup setup, bool follows, bool finds)
    : setup_(std::move(setup)), follows_(follows), finds_(finds) {
  setup_.fetcher.suppliers().admits = std::bind_front(&Bodies::admit, &bodies_);
  setup_.tracker.is_signed = std::bind_front(&Bodies::is_signed, &bodies_);
}

void Neighbours::serve(const wire::Endpoint& address, double mbit, DailyBudget budget) {
  bodies_.keep_statements();
  server_ = std::make_unique<Server>(
      setup_, chain_, roll_, surveyor_, std::bind_front(&Neighbours::ways_to_words, this), bodies_,
      address, mbit, std::move(budget),
      [this](const wire::Offer& offer, Instant now) { pass_up(offer, now); });
}

bool Neighbours::from_relay(wire::RelayId relay, const wire::Endpoint& from,
                            const wire::Sealed& sealed, Instant now) {
  return wire::dispatch(
      sealed,
      [&](const wire::NeighbourList& list) {
        if (finds_) finder_.on_list(relay, from, list, now);
      },
      [&](const wire::SignedSizes& sizes) { on_sizes(nullptr, sizes, now); },
      [&](const wire::SignedExtent& extent) { on_extent(extent, now); },
      [&](const wire::Survey& survey) { on_survey(survey, now); },
      [&](const wire::Word& word) { bodies_.on_word(relay, word, now); },
      [&](const wire::Attested& attested) { on_attested(nullptr, attested, now); });
}

bool Neighbours::from_neighbour(Neighbour& neighbour, const wire::Sealed& sealed, Instant now) {
  // It is back, or only the polls were lost. Nothing is asked of it until one is answered.
  if (neighbour.given_up()) neighbourhood_.poll_within(neighbour, kChasePeriod);
  if (const wire::Type type = sealed.type();
      type == wire::Type::watching || type == wire::Type::have || type == wire::Type::attested) {
    neighbour.ways = {sealed.envelope.pass};
    neighbour.ways_told = now;
  }
  return wire::dispatch(
      sealed,
      [&](const wire::Have& have) {
        neighbour.on_have(now);
        const auto news = follows_ ? news_.on_have(neighbour, have, now) : std::nullopt;
        if (!news) return;
        on_announcement(*news, have.announcement, neighbour.interest() == Interest::late);
        unnamed_sides_.on_announcement(*news);
      },
      [&](const wire::SignedSizes& sizes) {
        if (neighbour.may_have_checked(now)) on_sizes(&neighbour, sizes, now);
      },
      [&](const wire::SignedExtent& extent) {
        if (neighbour.may_have_checked(now)) on_extent(extent, now);
      },
      [&](const wire::Survey& survey) {
        if (neighbour.may_have_checked(now)) on_survey(survey, now);
      },
      [&](const wire::Word& word) { bodies_.on_word(neighbour.holder(), word, now); },
      [&](const wire::Descriptions& said) {
        for (const ledger::Hash& block : bodies_.on_word(neighbour.holder(), said.word, now))
          unnamed_sides_.on_signed(neighbour, block);
        for (const ledger::Hash& block : said.denied) on_denied(neighbour, block, now);
        for (const wire::Description& each : said.held)
          setup_.tracker.on_description(neighbour.holder(), each, now);
      },
      [&](const wire::Watching& watching) { neighbourhood_.on_watching(neighbour, watching, now); },
      [&](const wire::Attested& attested) { on_attested(&neighbour, attested, now); });
}

// A question for the oldest headers has the server read back as far as this client has.
void Neighbours::on_denied(Neighbour& neighbour, const ledger::Hash& block, Instant now) {
  setup_.tracker.on_description(neighbour.holder(), {block}, now);
  const ledger::Entry* entry = setup_.tree.find(block);
  if (entry == nullptr || entry->height + kFoundByHash > setup_.tracker.best_tip().height ||
      now < neighbour.shown_a_height + kHeightGap) {
    return;
  }
  neighbour.shown_a_height = now;
  neighbour.source->channel.send(wire::GetChain{setup_.tree.root()->height + 1, true});
}

void Neighbours::on_attested(Neighbour* from, const wire::Attested& attested, Instant now) {
  if (server_) server_->port.set_time(now);
  if (const auto attestation = chain_.on_attested(from, attested, now)) {
    heard_work_ = std::max(heard_work_, attestation->work);
    withheld_.on_attested(*attestation, now);
  }
}

void Neighbours::on_extent(const wire::SignedExtent& extent, Instant now) {
  if (server_) server_->port.set_time(now);
  const auto is_valid = [&](ByteView bytes) {
    return setup_.assembler.is_valid_extent(bytes, *setup_.roster);
  };
  if (const auto answer = roll_.on_answer(extent, is_valid))
    setup_.tracker.on_extent(answer->extent, answer->asked, setup_.roster);
}

void Neighbours::on_survey(const wire::Survey& survey, Instant now) {
  if (server_) server_->port.set_time(now);
  surveyor_.on_survey(survey);
}

void Neighbours::on_sizes(const Neighbour* from, const wire::SignedSizes& sizes, Instant now) {
  for (const ledger::Hash& block : bodies_.on_sizes(sizes.statement)) {
    if (from != nullptr) unnamed_sides_.on_signed(*from, block);
  }
  if (server_) server_->words.on_sizes(sizes, now);
}

void Neighbours::on_announcement(const wire::Announcement& announcement,
                                 ByteView signed_announcement, bool late) {
  heard_work_ = std::max(heard_work_, announcement.holdings.work);
  bodies_.on_announcement(announcement, signed_announcement);
  withheld_.on_announcement(announcement);
  if (!neighbourhood_.members().empty()) news_.on_signed(announcement);
  if (server_) server_->watchers.on_announcement(announcement, signed_announcement, late);
}

Neighbourhood::Members Neighbours::upstream(Instant now) const {
  Neighbourhood::Members upstream;
  if (direct(now) && !(server_ && server_->offers.stalled(now))) return upstream;
  // A relay that is behind attests nothing, and still takes blocks.
  const auto may_lead_up = [&](const auto& each) {
    return each->answers() &&
           (each->attested != kLongAgo || (chain_.fails(now) && each->ways.bits != 0));
  };
  std::ranges::copy_if(neighbourhood_.members(), std::back_inserter(upstream), may_lead_up);
  std::ranges::stable_sort(upstream, std::greater(), [&](const auto& each) {
    return std::tuple(!each->source->lied, each.get() == chain_.guide(), each->attested);
  });
  return upstream;
}

// By two ways of each kind, since one may be dead or false. The second relay is drawn each time,
// since a relay is not known to be dead for some seconds.
std::vector<transfer::Source*> Neighbours::ways_up(Instant now) const {
  std::vector<transfer::Source*> ways;
  for (const auto& neighbour : upstream(now)) ways.push_back(neighbour->source.get());
  ways.resize(std::min<size_t>(ways.size(), 2));
  if (std::vector<RelayPath> paths = setup_.host.relay_paths(now); !paths.empty()) {
    const RelayPath best = paths.front();
    ways.push_back(best.source);
    std::erase_if(paths, [&](const RelayPath& path) { return path.relay == best.relay; });
    if (!paths.empty()) ways.push_back(paths[setup_.entropy.word() % paths.size()].source);
  }
  return ways;
}

void Neighbours::pass_up(wire::Offer offer, Instant now) {
  std::vector<transfer::Source*> ways = ways_up(now);
  // Each relay answers with three receipts, which must not crowd out the blocks that this lacks.
  const bool lacks_blocks =
      !setup_.fetcher.jobs().empty() || setup_.host.relays_tip().work > setup_.host.tip().work;
  if (lacks_blocks && !ways.empty()) ways = {ways[setup_.entropy.word() % ways.size()]};
  for (transfer::Source* way : ways) {
    offer.rtt_ms = wire::to_wire_ms(way->path.rtt());
    way->channel.send(offer);
  }
}

// A relay signs only for blocks that it holds, and those in reach may lag or have pruned.
std::vector<transfer::Source*> Neighbours::ways_to_words(Instant now) const {
  std::vector<transfer::Source*> ways = ways_up(now);
  const Reach reach = setup_.host.reach();
  if ((reach.all && reach.hear_all) || !upstream(now).empty()) return ways;
  Neighbourhood::Members answering;
  std::ranges::copy_if(neighbourhood_.members(), std::back_inserter(answering),
                       &Neighbour::answers);
  if (!answering.empty())
    ways.push_back(answering[setup_.entropy.word() % answering.size()]->source.get());
  return ways;
}

// One that was given up may be back, and be the only way.
void Neighbours::poll_close() {
  for (const auto& member : neighbourhood_.members()) {
    if (member->close || member.get() == chain_.guide() || member->given_up())
      neighbourhood_.poll_within(*member, kPollingRest);
  }
}

// One of the others: first those that have lately shown a way to the relays.
void Neighbours::poll_by_turns(Instant now) {
  const auto turn = [&](const std::shared_ptr<Neighbour>& each) {
    const bool rests = each->close || !each->answers() || now < each->polled() + kPollingRest;
    return std::tuple(rests, now >= each->attested + kWariness, each->polled());
  };
  const auto& next = *std::ranges::min_element(neighbourhood_.members(), {}, turn);
  if (!std::get<0>(turn(next))) neighbourhood_.poll_within(*next, 0s);
}

// A push may be lost, and nothing else would tell who has a block that no relay delivers.
Instant Neighbours::chase(bool direct, Instant now) {
  // A race's loser adds no work, and shows only by its download.
  const auto unanswered = [](const transfer::Fetcher::Job& job) {
    return !job.offerer && job.download->unanswered();
  };
  const bool behind = heard_work_ > setup_.host.tip().work || misses_sides(now) ||
                      std::ranges::any_of(setup_.fetcher.jobs(), unanswered);
  if (!behind) behind_since_ = now;
  if (now < chase_at_) return behind ? chase_at_ : kNever;
  chase_at_ = now + kChasePeriod;
  const auto moving = [&](const transfer::Fetcher::Job& job) {
    const transfer::Download& download = *job.download;
    if (job.pushed) return true;
    if (download.in_doubt()) return false;  // A staller sends just enough to seem busy.
    return now < download.excused_until() ||
           (download.bytes_received() > 0 && now < download.last_progress() + kChasePeriod);
  };
  if (now >= behind_since_ + (direct ? kRelaysGrace : kChasePeriod) &&
      std::ranges::none_of(setup_.fetcher.jobs(), moving)) {
    if (Neighbour* guide = chain_.guide()) neighbourhood_.poll_within(*guide, kChasePeriod);
    poll_close();
    poll_by_turns(now);
    watches_all_until_ = now + kWariness;
  }
  return behind ? chase_at_ : kNever;
}

// Any relay that is missed may be the one honest relay, and any neighbour the one way to it.
Instant Neighbours::mind_missed_relays(bool in_reach, Instant now) {
  const Reach reach = setup_.host.reach();
  if ((in_reach && reach.all) || neighbourhood_.members().empty())
    return misses_a_relay_since_ = kNever;
  misses_a_relay_since_ = std::min(misses_a_relay_since_, now);
  const Instant due = misses_a_relay_since_ + (reach.all_have ? kLateReply : kAdmission);
  if (now < due) return due;
  watches_all_until_ = now + kWariness;
  return kNever;
}

void Neighbours::choose_family(bool ipv4) {
  const auto found = std::ranges::find(setup_.locals, ipv4, wire::is_ipv4);
  const auto local = static_cast<uint16_t>(found - setup_.locals.begin());
  if (found != setup_.locals.end() && may_show(local)) setup_.pools_local = local;
}

void Neighbours::settle_family(bool ipv4) {
  if (std::ranges::none_of(neighbourhood_.members(), answers_by_udp)) choose_family(ipv4);
  family_chosen_ = true;
  neighbourhood_.end_other_family();
}

void Neighbours::keep_family(bool ipv4) {
  if (family_chosen_) return;
  setup_.keeps_reserve = true;
  settle_family(ipv4);
}

void Neighbours::resume_family(bool ipv4, bool knows_both) {
  choose_family(ipv4);
  setup_.keeps_reserve = knows_both && !ipv4 && setup_.pool && finds_ &&
                         setup_.locals.size() == 2 && may_show(0) && may_show(1);
}

bool Neighbours::shown_family_works(Instant now) const {
  const auto is_shown = [&](const RelayPath& path) {
    return path.source->channel.path.local == setup_.pools_local;
  };
  return std::ranges::any_of(neighbourhood_.members(), answers_by_udp) ||
         std::ranges::any_of(setup_.host.relay_paths(now), is_shown);
}

// It stays with a family by which anyone has answered, or a hijack of that would reveal the other.
void Neighbours::review_family(uint64_t turn, Instant now) {
  const std::vector<RelayPath> paths = setup_.host.relay_paths(now);
  family_chosen_ = shown_family_works(now);
  if (!family_chosen_ && !paths.empty() && turn >= kReviewsForAFamily)
    settle_family(is_ipv4(paths.front().source->channel.path.remote));
}

// Once IPv4 is shown and works, the pool is where UDP alone would have put it.
Instant Neighbours::mind_reserve(bool in_reach, Instant now) {
  const bool ipv4 = is_ipv4(setup_.locals[setup_.pools_local]);
  if (ipv4 && shown_family_works(now)) {
    setup_.keeps_reserve = false;
    neighbourhood_.add_reserve(now);
  }
  const bool in_want = (!in_reach && !chain_.hops(now)) || setup_.host.is_in_want(now);
  if (!in_want || neighbourhood_.reserve().empty()) {
    turns_at_ = kNever;
    return in_reach ? setup_.host.direct_until() : kNever;
  }
  turns_at_ = std::min(turns_at_, now + kLastResort);
  if (now < turns_at_) return turns_at_;
  if (shown_family_works(now)) return kNever;
  family_chosen_ = false;
  settle_family(!ipv4);
  neighbourhood_.add_reserve(now);
  return turns_at_ = now + kLastResort;
}

void Neighbours::review(uint64_t turn, Instant now) {
  if (setup_.pool && finds_ && !family_chosen_) review_family(turn, now);
  if (finds_) finder_.review(turn, now);
  if (server_) {
    server_->enlister.review(turn, now);
    server_->watchers.review(now);
  }
  neighbourhood_.review(turn);
  lines_.review(now);
  // Attestations show that any other Have has been lost.
  if (Neighbour* guide = chain_.guide(); guide != nullptr && news_.awaits_any(now))
    neighbourhood_.poll_within(*guide, kPollingRest);
  if (const wire::AskSizes doubts = bodies_.take_doubts(); !doubts.blocks.empty()) {
    for (transfer::Source* way : ways_to_words(now)) way->channel.send(doubts);
  }
}

Instant Neighbours::advance(Instant now, WallTime wall) {
  const Instant direct_until = setup_.host.direct_until();
  const bool in_reach = now < direct_until;
  const bool stalled = setup_.host.upload_stalled(now);
  if ((!in_reach && direct_until != kLongAgo) || stalled) wary_until_ = now + kWariness;
  const bool direct = this->direct(now);

  const Instant turns_at = setup_.keeps_reserve ? mind_reserve(in_reach, now) : kNever;
  const Instant missed_at = mind_missed_relays(in_reach, now);
  const auto set_needs = [&] {
    const bool watches_all = follows_ && now < watches_all_until_;
    neighbourhood_.set_needs({direct, server_ != nullptr, watches_all, chain_.guide(),
                              setup_.fetcher.counters().failed_checks},
                             now);
  };
  set_needs();  // A search begins with those that are watched.
  Instant next = server_ ? server_->advance(now, wall) : kNever;
  // What has failed an offerer's relays may fail these too, and the next hop should then be known.
  next = std::min(next, chain_.advance(direct && !passes_up(now), stalled || passes_up(now), now));
  if (const std::optional<wire::AskExtents> question = roll_.take_question(now)) {
    for (transfer::Source* way : ways_to_words(now)) way->channel.send(*question);
  }
  next = std::min({next, roll_.due(), surveyor_.advance(follows_, in_reach, now), turns_at});
  if (neighbourhood_.members().empty()) return next;
  // A stalled block needs sessions that work, which a new port or a restart may have ended.
  if (stalled) poll_close();
  if (in_reach) next = std::min(next, direct_until);
  if (follows_) next = std::min({next, missed_at, chase(direct, now), unnamed_sides_.advance(now)});
  set_needs();
  return std::min(next, neighbourhood_.advance([&] { return news_.terms(now); }, now));
}

}  // namespace tessera::neighbours

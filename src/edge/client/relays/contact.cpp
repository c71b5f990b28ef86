#include "client/relays/contact.h"

#include "client/timers.h"

namespace tessera::client {
namespace {

// An answer that took this many polls ends a cut, and not a chance loss.
constexpr uint32_t kPollsOfACut = 3;
// A path that has not answered for this long is not asked for data. Its pass lasts 8.6 s or more.
constexpr Duration kPathLife = 8500ms;
// While the roster has no other key for a relay, a hello can only explain its silence. A client
// that has another way asks every 30 to 90 s.
constexpr uint32_t kPollsPerHello = 30;
constexpr Duration kReplyLife = 3s;
// A relay that has shown a sign of life is polled in a hurry while no other serves. Where half is
// lost each way, so many polls fail once in a thousand times.
constexpr uint32_t kMostFutilePolls = 24;
constexpr Duration kLeastMargin = 100ms;
// Anyone can send stray data to every client. Until there is a new tip, it provokes a poll no more
// often than this, or the clients would flood their relays for the sender.
constexpr Duration kLeastProvokedGap = kPollPeriod;
// A stamp's tag names a path and one of the relay's addresses, in four bits each.
constexpr size_t kMostPaths = 16;
// A relay is called no more often, at all of its addresses together.
constexpr Duration kLeastCallGap = 2s;

// A full port holds a reply up for about the least margin, so only the first repeat comes sooner.
Duration repeat_after(const transfer::PathEstimator& path) {
  return path.rtt() + std::max(path.margin(), path.misses() > 0 ? kLeastMargin : kLeastMargin / 2);
}

// Other changes can wait for the next renewal.
bool changes_role(const wire::Subscribe& from, const wire::Subscribe& to) {
  return std::tie(from.sketch, from.backup) != std::tie(to.sketch, to.backup) ||
         (from.body_datagrams == 0) != (to.body_datagrams == 0) ||
         from.body_datagrams > 2 * to.body_datagrams ||
         to.body_datagrams > from.body_datagrams + 8 * wire::kTrainPieces;
}

}  // namespace

Contact::Contact(const wire::RosterRelay& relay, Context& context, const Memory::Relay& memory,
                 Instant now)
    : relay_(relay),
      context_(context),
      identity_(relay, context.options.pool_key, memory.ticket, context.entropy),
      proof_(now) {
  const std::vector<wire::Endpoint>& locals = context.options.locals;
  for (size_t local = 0; local < locals.size() - (context.options.serve ? 1 : 0); ++local) {
    size_t count = 0;
    for (const wire::Endpoint& remote : relay.addresses) {
      if (is_ipv4(remote) != is_ipv4(locals[local]) || count == kMostPaths) continue;
      routes_.push_back({remote, static_cast<uint16_t>(local)});
      ++count;
    }
    // Clients spread over the prefixes, so that taking one of them moves few.
    const size_t first = count > 2 ? context.entropy.word() % count : 0;
    for (size_t i = 0; i < std::min<size_t>(count, 2) && sources_.size() < kMostPaths; ++i) {
      add_path(i > 0, memory, now);
      move_to(sources_.size() - 1, first + i);
    }
  }
  called_.resize(routes_.size(), kLongAgo);
  reach_ = ReachLog(routes_.size());
  adopt_session();
  const Bytes& highest = memory.announcement;
  if (highest.empty()) return;
  const auto announcement = context.assembler.verify_announcement(highest, *context.options.roster);
  if (announcement && announcement->relay == relay.id) {
    highest_ = highest;
    heard_work_ = announcement->holdings.work;
  }
}

void Contact::add_path(bool spare, const Memory::Relay& memory, Instant now) {
  const uint16_t local = routes_.back().local;
  const auto counter = static_cast<uint32_t>(context_.entropy.word());
  const uint64_t voucher = local < memory.vouchers.size() ? memory.vouchers[local] : 0;
  // A download may keep the source for longer than the contact lasts.
  const auto both = std::make_shared<std::pair<transfer::Source, OneWay>>(
      transfer::Source{{.path = routes_.back(), .counter = counter}, context_.downlink},
      OneWay(context_.outbox, id(), voucher, counter));
  both->first.channel.outbox = &both->second.outbox();
  sources_.emplace_back(both, &both->first);
  polling_.push_back({.poll_at = now,
                      .phase = now + context_.entropy.below(kPollPeriod),
                      .spare = spare,
                      .one_way = spare ? nullptr : &both->second});
}

size_t Contact::index_of(const transfer::Source& path) const {
  return std::ranges::find(sources_, &path, &transfer::SourcePtr::get) - sources_.begin();
}

std::optional<wire::Path> Contact::carrier_of(const transfer::Source& path) const {
  const OneWay* one_way = one_way_of(path);
  return one_way != nullptr ? one_way->carrier() : std::nullopt;
}

void Contact::set_carriers(std::span<const wire::Path> carriers, OneWay::Trouble trouble,
                           Instant now) {
  for (size_t path = 0; path < sources_.size(); ++path) {
    Polling& polling = polling_[path];
    if (polling.one_way == nullptr) continue;
    std::vector<wire::Path> own;
    std::ranges::copy_if(carriers, std::back_inserter(own), [&](const wire::Path& carrier) {
      return carrier.local == sources_[path]->channel.path.local;
    });
    // A request that is lost halves it, and two answers make up for that.
    const bool loses = sources_[path]->path.delivery() < 0.8;
    const auto its = std::max(trouble, loses ? OneWay::Trouble::overdue : OneWay::Trouble::none);
    if (!polling.one_way->set_candidates(std::move(own), its, pushes())) continue;
    polling.poll_at = std::min(polling.poll_at, now);
    due_ = kLongAgo;
  }
}

void Contact::leave_carriers() {
  for (Polling& polling : polling_) {
    if (polling.one_way == nullptr || !polling.one_way->leave()) continue;
    polling.unanswered = kQuickRepeats + 2;
    due_ = kLongAgo;
  }
}

void Contact::on_voucher(const wire::Sealed& sealed, const wire::Voucher& voucher) {
  if (voucher.path < polling_.size() && polling_[voucher.path].one_way != nullptr)
    polling_[voucher.path].one_way->on_voucher(voucher.voucher, sealed.credential());
}

std::span<const wire::Path> Contact::remotes_of(size_t path) const {
  return std::ranges::equal_range(routes_, sources_[path]->channel.path.local, {},
                                  &wire::Path::local);
}

void Contact::move_to(size_t path, size_t address) {
  const std::span<const wire::Path> remotes = remotes_of(path);
  polling_[path].address = static_cast<uint8_t>(address % remotes.size());
  sources_[path]->channel.path = remotes[polling_[path].address];
}

transfer::Source* Contact::prober_of(size_t route, Instant now) const {
  if (sources_.size() == kMostPaths) return nullptr;  // No tag is left.
  for (size_t path = 0; path < sources_.size(); ++path) {
    transfer::Source& source = *sources_[path];
    if (source.channel.path.local == routes_[route].local && answers(path, now) &&
        !carrier_of(source))
      return &source;
  }
  return nullptr;
}

void Contact::probe(size_t route, Instant now) {
  probe_ = {context_.stamps.make(now, kMostPaths - 1), route};
  wire::DatagramBuffer buffer;
  wire::Channel& channel = prober_of(route, now)->channel;
  context_.outbox.send(routes_[route], channel.seal(buffer, poll_for(0, probe_.first)));
  reach_.on_asked(route, now);
}

void Contact::note_reach(uint64_t nonce, size_t path, size_t address, Instant arrived) {
  if (nonce == probe_.first) return reach_.on_answered(probe_.second, arrived);
  if (path >= sources_.size() || address >= remotes_of(path).size()) return;
  const OneWay* one_way = polling_[path].one_way;
  if (one_way == nullptr || !one_way->has_carried(nonce))
    reach_.on_answered(&remotes_of(path)[address] - routes_.data(), arrived);
}

void Contact::doubt_vouchers() {
  for (const Polling& polling : polling_) {
    if (polling.one_way != nullptr) polling.one_way->doubt_voucher();
  }
}

// It is polled too seldom to have noticed, and would draw requests and offers for seconds.
void Contact::doubt_spare_of(size_t path) {
  if (path + 1 < polling_.size() && polling_[path + 1].spare)
    polling_[path + 1].answered = kLongAgo;
}

bool Contact::follow(const wire::RosterRelay& relay) {
  if (relay.keys.current != relay_.keys.current) doubt_vouchers();
  const bool same_paths = std::exchange(relay_, relay).addresses == relay.addresses;
  const bool session_stands = identity_.set_keys(relay.keys, context_.options.pool_key);
  adopt_session();
  return session_stands && same_paths &&
         (highest_.empty() ||
          context_.assembler.verify_announcement(highest_, *context_.options.roster));
}

void Contact::adopt_session() {
  if (!has_session()) return;
  for (const transfer::SourcePtr& source : sources_) source->channel.session = *identity_.session();
}

bool Contact::answers(size_t path, Instant now) const {
  // Where half is lost each way, seven polls in a row are lost one time in eight.
  const uint32_t most = sources_[path]->link->is_lossy() ? 2 * kQuickRepeats : kQuickRepeats;
  return now < polling_[path].answered + kPathLife && polling_[path].unanswered <= most + 1;
}

void Contact::update_steady() {
  const auto answering = [](const Polling& polling) {
    return !polling.spare && polling.unanswered <= 1 && polling.unproven == 0;
  };
  steady_ = announcement_ && silent_since_ == kNever && proofless_replies_ <= 1 &&
            std::ranges::any_of(polling_, answering);
}

// Then this relay's blocks reach `near` over the mesh; and should it forget what it announced, it
// will catch up with `near` before it announces again, with no need of this client's witness.
// Its rare polls then confirm nothing recent, so `near` must be as good a proof of freshness.
bool Contact::covered_by(const Contact& near) const {
  return &near != this && announcement_ && silent_since_ == kNever && near.steady_ &&
         (near.announcement_->heard >> id() & 1) != 0 && heard_work_ <= near.heard_work_ &&
         (near.announcement_->hears_half() || !announcement_->hears_half());
}

bool Contact::failing(Instant now) const {
  const transfer::Source* source = best_source(now);
  if (source == nullptr) return true;
  // A miss is counted with the repeat, which may be waiting for the budget.
  const Polling& polling = polling_of(*source);
  const bool overdue = polling.unanswered > 0 && now > polling.polled + repeat_after(source->path);
  return source->path.misses() + (overdue ? 1 : 0) > (terms_ ? 1U : 0U);
}

bool Contact::outlived(const Contact& other) const {
  return last_answered() > other.last_answered() + kPollPeriod;
}

transfer::Source* Contact::best_source(Instant now) const {
  transfer::Source* best = nullptr;
  const auto cost = [](const transfer::Source& source) { return source.path.expected_time(); };
  for (size_t path = 0; path < sources_.size(); ++path) {
    transfer::Source& source = *sources_[path];
    // The margin keeps a client on one of two like paths.
    if (answers(path, now) && (best == nullptr || cost(source) + 5ms < cost(*best))) best = &source;
  }
  return best;
}

const transfer::SourcePtr& Contact::source_for(const wire::Path& path) const {
  const auto path_of = [](const transfer::SourcePtr& source) { return source->channel.path; };
  auto found = std::ranges::find(sources_, path, path_of);
  // It may answer from an address that this client has just left.
  if (found == sources_.end()) {
    found = std::ranges::find(sources_, path.local,
                              [&](const auto& source) { return path_of(source).local; });
  }
  if (found == sources_.end()) return sources_.front();
  // A carrier chooses the relay's address, which may be the spare's. No carrier leads there.
  return polling_of(**found).spare && carrier_of(*found[-1]) ? found[-1] : *found;
}

bool Contact::knows_key(uint16_t epoch) const {
  return std::ranges::count(relay_.keys.all(), epoch, &wire::PublicKey::epoch) > 0;
}

void Contact::on_other_version(const wire::Path& path, Instant now) {
  if (std::ranges::count(routes_, path) > 0) symptoms_.on_other_version(now);
}

void Contact::on_draining(const wire::Sealed& sealed, const wire::Draining& notice,
                          Instant arrived) {
  const size_t path = context_.stamps.tag_of(notice.nonce) % kMostPaths;
  const auto sent = context_.stamps.made_within(notice.nonce, kReplyLife, arrived);
  if (!sent || path >= sources_.size()) return;
  farewell_.on_draining(*sent);
  wire::Channel& channel = sources_[path]->channel;
  if (sealed.envelope.id == channel.session.credential.id) channel.pass = notice.pass;
}

void Contact::on_full(const wire::Full& full, Instant arrived) {
  if (const auto sent = context_.stamps.made_within(full.nonce, kReplyLife, arrived))
    farewell_.on_full(*sent);
}

// One lost poll does not make a relay unfit, or a lossy line would hold up every drain.
std::optional<Farewell::Successor> Contact::successor_among(const std::deque<Contact>& contacts,
                                                            Instant now) {
  using Successor = Farewell::Successor;
  Successor best = Successor::none;
  bool any_drains = false;
  for (const Contact& each : contacts) {
    if (each.farewell_.drains(now)) {
      any_drains = true;
    } else if (each.serves_ && each.proofless_replies_ == 0) {
      best = std::max(best, each.farewell_.carries(now) ? Successor::carries : Successor::answers);
    }
  }
  return any_drains ? std::optional(best) : std::nullopt;
}

void Contact::on_short_answer(Instant now) {
  symptoms_.on_short_answer(now);
  sign_of_life_ = now;
}

// Offers and requests leave before a poll has timed the path.
void Contact::assume_admissions_rtt() {
  const Duration rtt = std::max(identity_.rtt(), transfer::PathEstimator().rtt());
  for (const transfer::SourcePtr& source : sources_) {
    if (!source->path.measured()) source->path = transfer::PathEstimator(rtt);
  }
}

bool Contact::on_cookie(const wire::Cookie& cookie, Instant now) {
  if (!identity_.on_cookie(cookie, now)) return false;
  cookie_came_ = now;
  if (!knows_key(cookie.epoch)) {
    symptoms_.on_unknown_key(now);
  } else if (identity_.ticket()) {
    on_short_answer(now);
  }
  if (!has_session()) assume_admissions_rtt();
  due_ = kLongAgo;
  return true;
}

void Contact::on_welcome(const wire::Sealed& sealed, const wire::Welcome& welcome, Instant now) {
  const bool is_first = !has_session();
  if (!identity_.on_welcome(sealed, welcome, now)) return;
  if (is_first) assume_admissions_rtt();
  on_short_answer(now);
  due_ = kLongAgo;
  if (is_pool()) {  // The ticket is only there to compare with.
    return poll_by(now);
  }
  adopt_session();
  for (size_t path = 0; path < sources_.size(); ++path) {
    if (!answers(path, now)) sources_[path]->channel.pass = welcome.pass;
    polling_[path].poll_at = now;
    polling_[path].unanswered = 0;
    if (polling_[path].spare) polling_[path].polled = kLongAgo;
  }
  subscribed_on_ = nullptr;
}

bool Contact::is_in_use(const wire::Sealed& sealed, size_t path, Instant sent, Instant now) {
  const Identity::Answer answer = identity_.on_answer(sealed, sent);
  Polling& polling = polling_[path];
  if (answer == Identity::Answer::switched) {
    polling.replied = kLongAgo;  // The same poll may have been answered in the other session.
  } else if (answer == Identity::Answer::aside && polling.unanswered > kQuickRepeats) {
    polling.poll_at = std::min(polling.poll_at, now + kLeastMargin);
    due_ = kLongAgo;
  }
  adopt_session();
  return answer != Identity::Answer::aside;
}

// The path goes on by the way that the answered poll took.
void Contact::follow_answer(size_t path, size_t address, const wire::PollReply& reply,
                            Instant arrived) {
  const Polling& polling = polling_[path];
  if (OneWay* one_way = polling.one_way) {
    const std::optional<wire::Path> former = one_way->carrier();
    one_way->on_answer(reply.nonce);
    if (one_way->carrier() != former) {
      subscribed_on_ = nullptr;
      sources_[path]->path.on_new_route();
      if (!former || sources_[path]->path.misses() > 0) sources_[path]->rerouted = arrived;
    }
    wire::Channel& channel = sources_[path]->channel;
    if (reply.state == wire::PollReply::State::unproven) {
      one_way->doubt_voucher();
    } else if (one_way->needs_voucher(channel.session)) {
      channel.send(wire::AskVoucher{static_cast<uint8_t>(path)});
    }
    if (one_way->carrier()) {
      doubt_spare_of(path);
      return;
    }
  }
  if (address != polling.address) {
    move_to(path, address);
    subscribed_on_ = nullptr;
  }
  // Two paths to one address would be no spare.
  const size_t lead = path - (polling.spare ? 1 : 0);
  if (remotes_of(path).size() > 1 && lead + 1 < polling_.size() && polling_[lead + 1].spare &&
      polling_[lead].address == polling_[lead + 1].address) {
    move_to(lead + 1, polling_[lead].address + 1U);
    polling_[lead + 1].answered = kLongAgo;
  }
}

bool Contact::on_poll_reply(const wire::Sealed& sealed, const wire::PollReply& reply,
                            Instant arrived) {
  using State = wire::PollReply::State;
  const size_t path = context_.stamps.tag_of(reply.nonce) % kMostPaths;
  const size_t address = context_.stamps.tag_of(reply.nonce) / kMostPaths;
  const std::optional<Instant> sent = context_.stamps.made_within(reply.nonce, kReplyLife, arrived);
  if (sent) note_reach(reply.nonce, path, address, arrived);
  if (!sent || path >= sources_.size() || !is_in_use(sealed, path, *sent, arrived) ||
      *sent <= polling_[path].replied) {
    return reply.state == State::changed && take_announcement(reply.rest, std::nullopt, arrived);
  }
  Polling& polling = polling_[path];
  transfer::Source& source = *sources_[path];
  source.channel.pass = reply.pass;
  follow_answer(path, address, reply, arrived);
  source.path.on_answer(arrived - *sent);
  source.answered = arrived;
  source.note_wait(sealed.envelope.pass * 1ms, arrived);
  polling.replied = *sent;
  polling.invited = sealed.envelope.counter == wire::inviting_counter(reply.nonce);
  if (reply.state == State::unproven || polling.unanswered >= kPollsOfACut) mended_ = arrived;
  if (std::exchange(polling.unanswered, 0) > 0) polling.poll_at = polling.phase;
  due_ = kLongAgo;
  if (reply.state == State::unproven) {
    on_short_answer(arrived);
    if (++polling.unproven <= kQuickRepeats) polling.poll_at = arrived;
    subscribed_on_ = nullptr;  // The port changed, or the relay restarted.
    doubt_spare_of(path);      // Its pass is as bad.
    return false;
  }
  polling.unproven = futile_polls_ = 0;
  polling.answered = *sent;
  symptoms_.on_full_answer(reply);
  if (reply.state == State::silent) {
    if (const auto silence = wire::parse<wire::Silence>(reply.rest)) {
      on_silence(*silence, path, arrived);
      // A front that is not fed tells of an old tip, though its relay has lost nothing.
      floor_ = reply.overdue ? silence->floor : std::max(silence->floor, heard_work_);
    }
    return false;
  }
  const bool changed =
      reply.state == State::changed && take_announcement(reply.rest, sent, arrived);
  if (announcement_ &&
      (changed || reply.state == State::unchanged || announcement_arrived_ >= *sent)) {
    proofless_replies_ = reply.overdue ? proofless_replies_ + 1 : 0;
    if (proves(reply, arrived)) {
      // A stamp rounds its time down a little.
      if (proof_.on_answer(*sent, arrived, heard_work_) && !covered_)
        poll_by(arrived + wire::kRefreshDue + 1ms);
      proved_half_ = announcement_->hears_half();
      const Duration rtt = source.path.rtt();
      answer_due_ = *sent + kPollPeriod + repeat_after(source.path) + rtt + source.path.margin();
    }
    silent_since_ = kNever;
    source.usable = true;
  } else {
    ++proofless_replies_;  // What it announces is older than what it did, or is not validly signed.
  }
  return changed;
}

// A relay that is behind still knows what its peers hold, so it vouches for a client that has that.
bool Contact::proves(const wire::PollReply& reply, Instant arrived) {
  const bool changed = reply.state == wire::PollReply::State::changed;
  // A new announcement leaves no room for that work.
  if (changed && reply.overdue && proves_while_behind_) poll_by(arrived);
  const auto behind = changed ? std::nullopt : wire::parse<wire::Behind>(reply.rest);
  proves_while_behind_ = behind && behind->peers_work <= complete_work_;
  return !reply.overdue || proves_while_behind_;
}

void Contact::on_silence(const wire::Silence& silence, size_t path, Instant now) {
  silent_since_ = std::min(silent_since_, now);
  held_tip_ = silence.tip;
  subscribed_on_ = nullptr;
  if (heard_work_ > silence.floor) sources_[path]->channel.send(wire::Witness{highest_});
}

bool Contact::on_notice(const wire::Notice& notice, Instant arrived) {
  return take_announcement(notice.announcement, std::nullopt, arrived);
}

bool Contact::on_stray_data(const wire::Path& path, uint64_t token, Instant arrived) {
  if (arrived < provoked_ + kLeastProvokedGap || !transfer::is_push_token(token) ||
      subscribed_on_ == nullptr || path != subscribed_on_->channel.path ||
      token == transfer::push_token(subscribed_on_->channel.session, held_tip_)) {
    return false;
  }
  provoked_ = arrived;
  poll_unless_polled_since(arrived - subscribed_on_->path.rtt(), arrived);
  return true;
}

// `current_at`: the announcement is proven to have been the relay's word at or after that instant.
bool Contact::take_announcement(ByteView bytes, std::optional<Instant> current_at,
                                Instant arrived) {
  const std::optional<wire::Announcement> claimed = wire::peek<wire::Announcement>(bytes);
  if (!claimed || claimed->relay != id()) {
    symptoms_.on_bad_announcement(claimed ? Reason::wrong_keys : Reason::other_version);
    return false;
  }
  if (announcement_ && claimed->edition == announcement_->edition &&
      !(asks_age_ && undated_ && current_at))
    return false;
  const auto verified = context_.assembler.verify_announcement(bytes, *context_.options.roster);
  if (!verified) {
    // The seal proves who sent it, and a ticket names the key that it signs with. What else the
    // signature covers is the chain.
    const bool known = is_pool() || knows_key(identity_.session()->credential.epoch);
    symptoms_.on_bad_announcement(known ? Reason::other_chain : Reason::wrong_keys);
    return false;
  }
  if (std::ranges::find(seen_editions_, verified->edition) == seen_editions_.end()) {
    seen_editions_.push_back(verified->edition);
    context_.listener.on_announcement(*verified);
  }
  const ledger::Work& work = verified->holdings.work;
  const bool newer = !announcement_ || work > heard_work_ ||
                     (work == heard_work_ && verified->seq > announcement_->seq) ||
                     (current_at && *current_at > announcement_arrived_);
  if (!newer || work < heard_work_) return false;
  if (std::exchange(heard_work_, work) < work) provoked_ = kLongAgo;
  highest_.assign(bytes.begin(), bytes.end());
  // A client may have a new roster before the relay, which until then vouches under the old key.
  if (!announcement_) doubt_vouchers();
  // It was held up, and the relay has since announced less. Answers that are under way are of that.
  if (announcement_ && verified->seq < announcement_->seq && !current_at) {
    for (Polling& polling : polling_) polling.replied = arrived;
  }
  announcement_ = verified;
  for (const transfer::SourcePtr& source : sources_)
    source->path.on_rate(transfer::mbit_to_bytes_per_s(std::max(verified->port_mbit, 1U)));
  announcement_arrived_ = arrived;
  undated_ = !current_at;
  held_tip_ = verified->holdings.tip.header.hash();
  return true;
}

// A spare is polled too seldom.
bool Contact::takes_upkeep(Instant now) const {
  const transfer::Source* source = best_source(now);
  return source != nullptr && polling_of(*source).invited && !polling_of(*source).spare &&
         !carrier_of(*source);
}

void Contact::cancel_upkeep(wire::Type type) {
  for (Polling& polling : polling_) polling.riders.remove(type);
}

void Contact::subscribe(const std::optional<wire::Subscribe>& terms, bool renews, Instant now) {
  const bool changed = terms ? !terms_ || changes_role(*terms_, *terms) : pushes();
  transfer::Source* source = best_source(now);
  const bool anew = changed || source != subscribed_on_;
  terms_ = terms;
  if (source == nullptr || !(anew || renews) || (!terms && !changed)) return;
  // A relay takes each address of a pool for another process, and would push to the old one too.
  transfer::Source* former = std::exchange(last_subscribed_on_, source);
  if (is_pool() && former != nullptr && former != source) {
    former->channel.send(wire::Subscribe{.heard_work = heard_work_});
  }
  wire::Subscribe message = terms.value_or(wire::Subscribe{.backup = true});
  message.heard_work = heard_work_;
  if (!anew) return send_upkeep(message, now);
  cancel_upkeep(message.kType);
  // Nothing confirms it, so a new one goes twice.
  for (int copies = terms ? 2 : 1; copies > 0; --copies) {
    if (carrier_of(*source)) context_.outbox.insist();  // The search has spent the budget.
    source->channel.send(message);
  }
  subscribed_on_ = source;
}

Instant Contact::next_poll(size_t path) const {
  const Polling& polling = polling_[path];
  if (polling.spare && polling.unproven == 0) {
    return covered_                  ? kNever
           : polling.unanswered == 1 ? polling.poll_at
                                     : polling.polled + kSparePeriods * kPollPeriod;
  }
  const bool is_there =
      polling.polled < sign_of_life_ + kReplyLife && futile_polls_ < kMostFutilePolls;
  const bool unlucky =
      context_.downlink->is_lossy() && !covered_ && polling.polled < polling.answered + kPathLife;
  if ((submitting_ || (alone_ && is_there) || unlucky) && polling.unanswered > 1)
    return std::min(polling.poll_at, polling.polled + kHurriedPeriod);
  if (!covered_ || polling.unproven > 0 ||
      (polling.unanswered == 0 && polling.poll_at != polling.phase))
    return polling.poll_at;
  // It may hold a block that no other has, and another such gap would outlast P8's 6 s.
  if (polling.unanswered == 1) return std::max(polling.poll_at, polling.polled + kPollPeriod / 2);
  if (polling.unanswered > 0 && polling.unanswered <= kQuickRepeats) return polling.phase;
  return polling.phase +
         ((announcement_->crowded ? kCrowdedPeriods : kCoveredPeriods) - 1) * kPollPeriod;
}

wire::Poll Contact::poll_for(size_t path, uint64_t nonce) const {
  wire::Poll message = poll_with(nonce);
  if (context_.options.roster->relays.size() == 1) {
    // A drain would wait for good.
    if (need_ != wire::Need::unsaid) message.need = wire::Need::none;
  } else if (need_ != wire::Need::unsaid) {
    message.need = need_;
  } else if (polling_[path].unanswered > 0 && (!another_serves_ || lacks_a_block_)) {
    // It may drain without a word, as in 0.5.0. At the first try no other relay may be heard yet.
    message.need = another_serves_ ? wire::Need::blocks : wire::Need::only_relay;
  }
  return message;
}

bool Contact::calls(const wire::Path& remote, size_t path, Instant now) const {
  const Duration period = std::max<Duration>(
      wire::kReportPeriod, kLeastCallGap * std::min<ptrdiff_t>(std::ssize(remotes_of(path)), 8));
  return context_.call && polling_[path].unanswered > kQuickRepeats &&
         now >= called_[&remote - routes_.data()] + period;
}

void Contact::send_poll(size_t path, size_t address, Instant stamped) {
  const uint32_t unanswered = polling_[path].unanswered;
  wire::Channel& channel = sources_[path]->channel;
  const wire::Path& remote = remotes_of(path)[address];
  const wire::Poll message = poll_for(
      path, context_.stamps.make(stamped, static_cast<uint8_t>(address * kMostPaths + path)));
  wire::DatagramBuffer buffer;
  wire::WaitingRiders& riders = polling_[path].riders;
  const bool ride = polling_[path].invited && unanswered == 0;
  if (unanswered == 0 && context_.before_poll)
    context_.before_poll(*this, *sources_[path], riders, stamped);
  wire::WaitingRiders call;
  if (calls(remote, path, stamped))
    call.add(
        wire::Call{wire::toggle_tag(context_.call->tag, channel.session), context_.call->relays});
  const uint64_t dropped = context_.outbox.dropped();
  context_.outbox.send(remote,
                       channel.seal(buffer, wire::Upkeep{message, (ride ? riders : call).bytes()}));
  if (context_.outbox.dropped() == dropped) reach_.on_asked(&remote - routes_.data(), stamped);
  if (!call.bytes().empty() && context_.outbox.dropped() == dropped)
    called_[&remote - routes_.data()] = stamped;
  ride ? riders.clear() : riders.send_apart(channel);
  // A comparison triples the polls, so those in a hurry have it only if the relay seems to be
  // there.
  const bool compares = stamped >= polling_[path].phase - kHurriedPeriod ||
                        stamped < sign_of_life_ + kReplyLife || identity_.key_in_doubt();
  for (const wire::Session& session :
       identity_.trials(unanswered >= 2, unanswered > kQuickRepeats && compares)) {
    wire::Channel{&context_.outbox, remote, session, false, 0, channel.counter}.send(message);
  }
}

void Contact::poll_by_carriers(size_t path, Instant now) {
  const auto poll_made_at = [&](Instant at) {
    return poll_for(path, context_.stamps.make(at, static_cast<uint8_t>(path)));
  };
  const Polling& polling = polling_[path];
  using enum OneWay::Need;
  const OneWay::Need need = polling.unanswered == 0 || covered_ ? none
                            : routeless_                        ? sweep
                                                                : missed;
  const uint64_t dropped = context_.outbox.dropped();
  polling.one_way->poll(sources_[path]->channel, need, poll_made_at, now);
  if (context_.outbox.dropped() > dropped) polling.one_way->race_again();
}

// The carriers were cut off at the same moment, and find their own ways one by one.
Instant Contact::hurry_carriers(size_t path, Instant now) {
  const OneWay* one_way = polling_[path].one_way;
  if (one_way == nullptr || polling_[path].unanswered <= 1) return kNever;
  if (now >= one_way->polled() + kHurriedPeriod) poll_by_carriers(path, now);
  return one_way->polled() + kHurriedPeriod;
}

void Contact::poll(size_t path, Instant now) {
  Polling& polling = polling_[path];
  transfer::Source& source = *sources_[path];
  const size_t remotes = remotes_of(path).size();
  const bool repeat = polling.unanswered < kQuickRepeats || (alone_ && now < hurried_until_);
  futile_polls_ += now < sign_of_life_ + kReplyLife ? 1 : 0;
  size_t count = 1;
  if (polling.unanswered > 0 && !polling.spare) {
    count = polling.unanswered <= kQuickRepeats ? remotes : (remotes - 1) / kPeriodsPerSweep + 1;
  }
  // The repeats have gone to the spare's address too.
  if (polling.unanswered == kPollsOfACut) doubt_spare_of(path);
  // A pool that hears nothing sends its blocks down each path, so those go round the addresses.
  if (polling.unanswered > (polling.spare ? 1 : kQuickRepeats))
    move_to(path, polling.address + count);
  const size_t first =
      carrier_of(source) && polling.unanswered == 0 ? polling.swept++ : polling.address;
  if (now >= polling.phase || polling.has_new_pass()) context_.outbox.insist();
  const Instant stamped = polling.one_way != nullptr ? polling.one_way->straight_stamp(now) : now;
  for (size_t i = 0; i < count; ++i) send_poll(path, (first + i) % remotes, stamped);
  if (polling.one_way != nullptr) poll_by_carriers(path, now);

  if (polling.unanswered++ > 0 && source.path.measured())
    source.path.on_timeout(polling.polled, now);
  polling.polled = now;
  // Silent relays are polled together, so that they cost one wake-up.
  if (!repeat) polling.phase = context_.beat;
  if (polling.phase <= now)
    polling.phase += ((now - polling.phase) / kPollPeriod + 1) * kPollPeriod;
  polling.poll_at =
      repeat ? std::min(polling.phase, now + repeat_after(source.path)) : polling.phase;
}

Instant Contact::advance(const Company& company, Instant now) {
  const bool drains = company.successor && farewell_.drains(now);
  need_ = drains ? farewell_.need(*company.successor, company.lacks_a_block) : wire::Need::unsaid;
  const Instant due = advance_polls(company, now);
  if (!company.successor || !(drains || serves_)) return due;
  return std::min(due, farewell_.probe(sources_, context_.stamps, now));
}

Instant Contact::advance_polls(const Company& company, Instant now) {
  const Contact* near = company.needs_all ? nullptr : company.near;
  if (std::exchange(submitting_, company.submitting) != submitting_) due_ = kLongAgo;
  if (std::exchange(last_chance_, company.last_chance) != last_chance_) due_ = kLongAgo;
  if (std::exchange(alone_, company.alone) != alone_) due_ = kLongAgo;
  routeless_ = company.routeless;
  complete_work_ = company.complete_work;
  another_serves_ = company.sound > (is_sound() ? 1 : 0);
  lacks_a_block_ = company.lacks_a_block;
  asks_age_ = company.lacks_a_block && undated_;
  const bool dispensable = company.has_a_way && company.mesh_is_whole && near != nullptr &&
                           near != this && announcement_ && now >= cookie_came_ + kPathLife &&
                           best_source(now) == nullptr;
  if (std::exchange(dispensable_, dispensable) != dispensable) due_ = kLongAgo;
  if (now >= due_) update_steady();
  const bool needed = need_ == wire::Need::only_relay || need_ == wire::Need::blocks ||
                      now < carried_ + kPollPeriod;
  const bool covered = !needed && (dispensable || (near != nullptr && covered_by(*near)));
  if (covered_ && !covered && near != nullptr && !near->steady_) {
    // The client may need another relay, and those that it seldom polls may be gone too.
    poll_by(now);
  }
  // It is no longer the one whose answer needs confirming.
  for (Polling& polling : polling_) {
    if (covered && !covered_ && polling.unanswered == 0 && now < polling.poll_at)
      polling.poll_at = polling.phase;
  }
  if (std::exchange(covered_, covered) == covered && now < due_) return due_;
  // A poll that this host sends late says nothing against the relay.
  if (due_ != kLongAgo && due_ < now && due_ < answer_due_) answer_due_ += now - due_;
  due_ = kNever;
  if (sources_.empty()) return due_;
  uint32_t unanswered = UINT32_MAX;  // on the best path
  serves_ = serves_directly_ = false;
  for (size_t path = 0; path < sources_.size() && has_session(); ++path) {
    const auto poll_at = [&] {
      return std::max(
          next_poll(path),
          company.near == this || polling_[path].has_new_pass()
              ? kLongAgo
              : std::min(context_.outbox.probe_at(),
                         polling_[path].polled + (covered_ ? kCoveredPeriods : 1) * kPollPeriod));
    };
    if (now >= poll_at()) poll(path, now);
    due_ = std::min({due_, poll_at(), last_chance_ ? hurry_carriers(path, now) : kNever});
    if (!polling_[path].spare) unanswered = std::min(unanswered, polling_[path].unanswered);
    // Beside a carrier that works, a few lost polls show a cut. The rest would take seconds.
    const bool cut = company.one_way &&
                     polling_[path - (polling_[path].spare ? 1 : 0)].unanswered >= kPollsOfACut &&
                     !carrier_of(*sources_[path]);
    if (cut || !answers(path, now) || silent_since_ != kNever) sources_[path]->usable = false;
    serves_ |= sources_[path]->usable;
    serves_directly_ |= sources_[path]->usable && polling_[path].unanswered <= 1 &&
                        !polling_[path].spare && !carrier_of(*sources_[path]);
  }
  serves_ &= announcement_ && announcement_->hears_half();
  serves_directly_ &= serves_;
  update_steady();
  if (unanswered > 1) proof_.on_missed();
  if (unanswered <= kQuickRepeats) {
    if (identity_.is_outdated())
      due_ = std::min(due_, identity_.advance(context_.outbox, routes_, 0, now));
    return due_;
  }
  proof_.on_cut();
  // With a session, a hello only asks whether the relay has changed its key, and rides on a poll.
  const auto ticket = identity_.ticket();
  const bool one_key =
      ticket && !relay_.keys.next && ticket->credential.epoch == relay_.keys.current.epoch();
  if (company.has_a_way && one_key && announcement_ && now >= cookie_came_ + kPathLife &&
      unanswered % kPollsPerHello != 0)
    return due_;
  const size_t urgent = alone_ ? context_.options.roster->relays.size() : 0;
  if (company.submitting) identity_.join_early(context_.outbox, routes_, now);
  const Instant hello_at = identity_.advance(context_.outbox, routes_, urgent, now);
  if (!has_session()) due_ = std::min(due_, hello_at);
  return due_;
}

void Contact::poll_by(Instant latest) {
  for (Polling& polling : polling_) polling.poll_at = std::min(polling.poll_at, latest);
}

void Contact::poll_unless_polled_since(Instant sent, Instant now) {
  for (Polling& polling : polling_) {
    if (polling.polled > sent || polling.unanswered > 0) continue;
    polling.poll_at = now;
    due_ = std::min(due_, now);
  }
}

bool Contact::carry_toward(Instant now) {
  carried_ = now;
  return covered_;
}

void Contact::on_other_found(Instant now) {
  if (!covered_ || best_source(now) != nullptr) return;
  for (Polling& polling : polling_) {
    if (now >= polling.polled + kHurriedPeriod) polling.phase = now - kCrowdedPeriods * kPollPeriod;
  }
  due_ = kLongAgo;
}

void Contact::on_line_back(Instant now) {
  if (!alone_ || now < hurried_until_ + kPathLife) return;
  for (Polling& polling : polling_) {
    if (polling.spare || polling.unanswered <= kQuickRepeats) continue;
    hurried_until_ = now + kPollPeriod;
    polling.poll_at = due_ = now;
  }
}

bool Contact::advertises(Instant now) const {
  return best_source(now) != nullptr && silent_since_ == kNever && announcement_;
}

Reason Contact::trouble(Instant now) const {
  const bool reachable = best_source(now) != nullptr;
  const Reason reason = symptoms_.reason(reachable, now);
  // A relay that lacks the key gives only short answers at first.
  if (reason == Reason::small_datagrams_only && identity_.key_in_doubt())
    return Reason::unknown_pool_key;
  // So does one that drains, until the polls say that no other serves.
  if (reason == Reason::small_datagrams_only && another_serves_) return Reason::no_answer;
  if (reason != Reason::none) return reason;
  if (announcement_ && !announcement_->hears_half()) return Reason::relay_isolated;
  return key_refused() ? Reason::unknown_pool_key : Reason::none;
}

RelayView Contact::view(Instant now) const {
  const transfer::Source* best = best_source(now);
  RelayView view{.id = id(),
                 .admitted = last_answered() != kLongAgo,
                 .reachable = best != nullptr,
                 .one_way = best != nullptr && carrier_of(*best),
                 .advertising = advertises(now),
                 .rtt = best != nullptr ? best->path.rtt() : Duration{},
                 .trouble = trouble(now),
                 .as_pool = is_pool(),
                 .peers_height = symptoms_.peers_height()};
  if (view.one_way && view.trouble == Reason::none) view.trouble = Reason::no_answer;
  view.held_tip = view.advertising ? announcement_->holdings.tip.header.hash() : held_tip_;
  if (announcement_) {
    const wire::Holdings& holdings = announcement_->holdings;
    view.height = holdings.height;
    if (holdings.tip.header.hash() == view.held_tip) view.held_work = holdings.work;
  }
  for (size_t path = 0; path < sources_.size(); ++path) {
    const transfer::Source& source = *sources_[path];
    const Instant answered = polling_[path].answered;
    const std::optional<wire::Path> carrier = source.usable ? carrier_of(source) : std::nullopt;
    view.paths.push_back(
        {.local = context_.options.locals[source.channel.path.local],
         .remote = source.channel.path.remote,
         .in_use = &source == best,
         .answered_ago = answered != kLongAgo ? std::optional(now - answered) : std::nullopt,
         .rtt = source.path.measured() ? source.path.rtt() : Duration{},
         .unanswered = polling_[path].unanswered,
         .carrier = carrier ? std::optional(carrier->remote) : std::nullopt});
  }
  return view;
}

Memory::Relay Contact::memory() const {
  Memory::Relay memory{id(), identity_.ticket_to_keep(), highest_};
  memory.vouchers.resize(context_.options.locals.size());
  for (const transfer::SourcePtr& source : sources_) {
    if (const OneWay* one_way = one_way_of(*source))
      memory.vouchers[source->channel.path.local] = one_way->voucher();
  }
  return memory;
}

}  // namespace tessera::client

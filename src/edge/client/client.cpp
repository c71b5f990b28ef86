#include "client/client.h"

#include <boost/container/small_vector.hpp>
#include <set>

#include "base/error.h"
#include "client/chain/anchoring.h"
#include "client/chain/progress.h"
#include "client/chain/unsurpassed.h"
#include "client/diagnoser.h"
#include "client/egress.h"
#include "client/forecast/forecast_side.h"
#include "client/freshness.h"
#include "client/life_signs.h"
#include "client/neighbour_side.h"
#include "client/relays/relay_list.h"
#include "client/relays/subscriptions.h"
#include "client/self_report.h"
#include "client/submit/catch_up_offers.h"
#include "client/submit/submitter.h"
#include "client/submit/transaction_sender.h"
#include "client/timers.h"
#include "neighbours/clock_lag.h"
#include "transfer/tracking/tracker.h"
#include "transfer/tracking/turns.h"
#include "wire/dispatch.h"
#include "wire/validated.h"

namespace tessera::client {
namespace {

using ledger::Entry;
using wire::Type;

// For its sketch and its transactions, each with a spare. A search may have emptied the budget.
constexpr uint64_t kRequestsPerTip = 4;

// While the answers change nothing. They still outlast that.
constexpr uint64_t kReviewsPerRollCall = 4;

ledger::HeaderTree starting_tree(const Options& options) {
  if (options.headers) return ledger::HeaderTree(options.headers);
  const wire::Roster& roster = *options.roster;
  return roster.snapshot ? ledger::HeaderTree(roster.chain, roster.snapshot->anchor)
                         : ledger::HeaderTree(roster.chain);
}

Context make_context(const Options& options, Egress& outbox, transfer::Assembler& assembler,
                     Listener& listener, Instant now) {
  wire::Entropy entropy(options.randomness);
  const wire::Stamps stamps(entropy.word());
  return {options,
          outbox,
          assembler,
          listener,
          entropy,
          stamps,
          std::make_shared<transfer::Line>(options.memory.downlink_bytes_per_s),
          now - options.randomness.back() * 4ms};
}

// Nothing unless it is data, and its first chunk has the size of a piece.
std::optional<transfer::Pieces> piece_in(ByteView datagram, Instant arrived) {
  if (wire::type_of(datagram) != Type::data) return std::nullopt;
  Reader in(wire::unsealed_payload(datagram));
  transfer::Pieces piece{.first = arrived, .last = arrived};
  wire::decode(in, piece.header);
  piece.offset = in.get<uint32_t>();
  piece.bytes = in.take(in.get<uint16_t>());
  return piece.bytes.size() == wire::kPieceBytes ? std::optional(piece) : std::nullopt;
}

// A request that stands for nobody: a repeat has crossed the reply, or the download has moved on. A
// shorter wait may be a spare's, and is over before a withdrawal arrives.
void withdraw_unwanted(const wire::RequestStatus& status, wire::Channel& channel) {
  if (status.state == wire::RequestStatus::State::queued && status.wait_ms * 1ms > 100ms)
    channel.send(wire::Request{.token = status.token});
}

}  // namespace

class Client::Impl final : transfer::Fetcher::Owner, transfer::Tracker::Owner {
 public:
  Impl(Options options, wire::Outbox& outbox, transfer::Assembler& assembler, Listener& listener,
       Instant now);

  bool receive(const wire::Path& path, ByteView datagram, Instant arrived);
  Instant advance(Instant now, WallTime wall);

 private:
  friend class Client;

  bool receive_data(const wire::Path& path, ByteView payload, Instant arrived);
  bool receive_sealed(size_t index, const wire::Path& path, const wire::Sealed& sealed,
                      Instant now);
  void on_announced(size_t index, const transfer::Tracker::Push& push, Instant now);
  void on_polled_news(size_t index, Instant now);
  void await_push(Instant now);
  void await_no_push(const Contact& pusher, Instant now);
  void on_offer_status(size_t index, transfer::Source& source, const wire::OfferStatus& status,
                       Instant now);
  void take_block(const ledger::BlockPtr& block, const Entry& entry, Instant now);
  void add_riders(const Contact& contact, transfer::Source& path, wire::WaitingRiders& riders,
                  Instant now);
  void doubt_relays(Instant now);
  void update_budget(Instant now);
  Instant advance_all(Instant now, WallTime wall);
  Instant advance_contacts(Instant now);
  Instant advance_uplink(Instant now);
  void review(Instant now);
  void on_relay_found(Instant now);
  void require_a_way(const wire::Roster& roster) const;
  void set_roster(wire::RosterPtr roster, Instant now);
  void review_route(Instant now);
  bool may_lack_a_lost_block(Instant now) const;
  // Then pages must wait. A download that stands still may be of a false description.
  bool fetches_blocks(Instant now) const {
    return std::ranges::any_of(fetcher_.jobs(), [&](const transfer::Fetcher::Job& job) {
      return job.urgent || now < job.download->last_progress() + transfer::kRetryLimit;
    });
  }

  void on_download_ended(const transfer::Fetcher::Job& job, Instant now) override;
  bool wants(const Entry& entry) const override {
    return progress_.lacks(entry) || progress_.seeks(entry) || requested_.contains(entry.hash) ||
           neighbours_.wants(entry);
  }
  bool is_optional(const Entry& entry) const override { return !progress_.lacks(entry); }
  bool is_backlog(const Entry& entry) const override {
    return is_optional(entry) || progress_.is_backlog(entry);
  }
  void on_header(const Entry& entry) override;
  void on_tip_heard(const Entry& entry, Instant now) override {
    const ledger::Work& floor = progress_.record().values().floor;
    if (entry.work > std::max({announced_work_, progress_.tip().work, floor})) {
      announced_work_ = entry.work;
      if (neighbours_.has_any()) egress_.on_replies(kRequestsPerTip);
      if ((neighbours_.all().neighbourhood().answering() > 0 || neighbours_.one_way()) &&
          (subscriptions_.adrift(now) || neighbours_.hops(now) != 0)) {
        // Its pages have stopped, and a neighbour's sketch would cost a round trip to show that.
        if (!forecast_.follower().upstream().parent) context_.assembler.stock().expect_nothing();
      }
      context_.listener.on_tip_announced(entry);
    }
    progress_.on_tip_heard(entry);
    adopt_own_block(entry, now);
  }
  bool is_awaited(const Entry& entry) const override {
    return progress_.lacks(entry) || requested_.contains(entry.hash);
  }
  void on_unavailable(const Entry& entry, bool gone) override {
    if (gone && requested_.erase(entry.hash) > 0) context_.listener.on_unavailable(entry);
    progress_.on_unavailable(entry);
    contacts_due_ = kLongAgo;
  }
  void on_verdicts_withdrawn(ledger::Height from, Instant /*now*/) override {
    progress_.withdraw_verdicts({from, UINT32_MAX});
  }
  transfer::RelaySet running_relays() const override;
  uint64_t questions_dropped() const override { return egress_.dropped(); }
  void on_small_block(transfer::HolderId /*id*/, const Entry& entry, Bytes&& bytes,
                      Instant now) override {
    const ledger::BlockPtr block =
        ledger::parse_block(std::move(bytes), {}, tree_.params().witness_time).block;
    if (block) take_block(block, entry, now);
  }
  bool is_far(ledger::Height height) const override { return anchoring_.is_far(height); }
  void on_unexplained(transfer::HolderId id, const wire::Holdings& holdings, bool stranded,
                      Instant now) override {
    anchoring_.on_unexplained(id, holdings, stranded, now);
  }
  bool awaits_checkpoint(transfer::HolderId id) const override {
    return anchoring_.awaits_checkpoint(id);
  }
  ledger::Height held_height() const override { return progress_.tip().height; }
  void on_chain_page(transfer::HolderId id, const wire::Headers& page) override {
    anchoring_.on_page(id, page);
  }
  void on_refused(ledger::HeaderVerdict verdict) override { diagnoser_.on_refused(verdict); }
  void on_tree_replaced(ledger::HeaderTree old, Instant now);
  void request(const ledger::Hash& block);
  void adopt_own_block(const Entry& entry, Instant now);

  Options options_;
  Egress egress_;
  Context context_;
  ledger::HeaderTree tree_;
  std::vector<ledger::HeaderTree> old_trees_;  // so that their entries last
  std::deque<Contact> contacts_;
  Progress progress_;
  Freshness freshness_;
  transfer::Fetcher fetcher_;
  RouteWatch route_watch_;
  transfer::Tracker tracker_;
  Anchoring anchoring_{tree_, options_, tracker_, progress_,
                       std::bind_front(&Impl::on_tree_replaced, this)};
  Subscriptions subscriptions_;
  UplinkProbe uplink_;
  Uploads uploads_;
  CatchUpOffers catch_up_offers_;
  TransactionSender transactions_;
  std::deque<RelayTaker> relay_takers_;  // one for each contact
  Submitter submitter_{context_, uploads_};
  RelayList relay_list_{{context_, contacts_, relay_takers_, freshness_, tracker_, submitter_}};
  RosterWatch roster_watch_{context_};
  std::set<ledger::Hash> requested_;
  ledger::Work announced_work_;
  ledger::Work complete_work_;  // as `freshness_` knows it
  uint64_t datagrams_ = 0;
  uint64_t dropped_ = 0;
  uint64_t answers_ = 0;              // to requests, that have paid for the next
  std::vector<wire::Path> carriers_;  // that the contacts may try
  Instant all_due_ = kLongAgo;        // Until then, a turn for stripes alone needs no other module.
  Instant stripes_due_ = kNever;
  Instant contacts_due_ = kLongAgo;
  Instant plain_notice_at_ = kLongAgo;  // from the relay that pushes
  Instant review_at_ = kLongAgo;
  uint64_t turn_ = 0;  // of the next review
  uint64_t reviews_in_need_of_extents_ = 0;
  bool found_a_relay_ = false;
  NeighbourSide neighbours_;
  LaneSide lanes_{{context_, tree_, progress_, fetcher_, tracker_, neighbours_.all()}};
  ForecastSide forecast_{{context_, subscriptions_, fetcher_, tracker_, neighbours_.all()}};
  Diagnoser diagnoser_{context_,           contacts_, tree_, freshness_, neighbours_.all().chain(),
                       fetcher_.counters()};
  SelfReport self_report_;
  LifeSigns life_signs_{context_, contacts_, neighbours_, tree_, progress_};
};

Client::Impl::Impl(Options options, wire::Outbox& outbox, transfer::Assembler& assembler,
                   Listener& listener, Instant now)
    : options_(std::move(options)),
      egress_(outbox),
      context_(make_context(options_, egress_, assembler, listener, now)),
      tree_(starting_tree(options_)),
      progress_(tree_, options_, listener),
      freshness_(tree_, options_.roster->relays.size(), now),
      fetcher_(assembler, *this, options_.pool_key.has_value()),
      tracker_(tree_, fetcher_, *this, false),
      subscriptions_(context_, fetcher_.suppliers()),
      uploads_(uplink_, egress_),
      catch_up_offers_(context_, tree_, uploads_),
      neighbours_({context_, contacts_, tree_, progress_, freshness_, fetcher_, tracker_,
                   anchoring_, uploads_, submitter_, roster_watch_, lanes_, contacts_due_},
                  now),
      self_report_(context_, progress_, freshness_, now) {
  require_a_way(*options_.roster);
  context_.before_poll = std::bind_front(&Impl::add_riders, this);
  context_.signs = &life_signs_;
  relay_list_.follow_roster(now);
}

void Client::Impl::add_riders(const Contact& contact, transfer::Source& path,
                              wire::WaitingRiders& riders, Instant now) {
  self_report_.ride(contacts_, contact, path, riders, now);
  if (!options_.follow || contact.best_source(now) != &path || contact.carrier_of(path)) return;
  life_signs_.ride(contact, path, riders, now);
  if (!contact.hears_half() || !contact.takes_upkeep(now)) return;
  if (const auto ask =
          neighbours_.all().surveyor().take_rider(contact.announcement()->crowded, now);
      ask && !riders.add(*ask))
    path.channel.send(*ask);
}

void Client::Impl::require_a_way(const wire::Roster& roster) const {
  const auto own =
      std::span(options_.locals).first(options_.locals.size() - (options_.serve ? 1 : 0));
  const auto reachable = [&](const wire::RosterRelay& relay) {
    return std::ranges::find_first_of(own, relay.addresses, {}, wire::is_ipv4, wire::is_ipv4) !=
           own.end();
  };
  if (own.empty() || std::ranges::any_of(roster.relays, reachable)) return;
  if (!options_.neighbours.empty() || !options_.memory.neighbours.empty()) return;
  throw InputError(
      "no relay in the roster has an address of the family that the client is bound to");
}

void Client::Impl::set_roster(wire::RosterPtr roster, Instant now) {
  const wire::RosterPtr former = std::exchange(options_.roster, std::move(roster));
  relay_list_.follow_roster(now);
  contacts_due_ = review_at_ = kLongAgo;
  if (options_.roster->serial() > 0 && options_.roster->editions != former->editions) {
    context_.listener.on_roster(options_.roster);
  }
}

bool Client::Impl::receive(const wire::Path& path, ByteView datagram, Instant arrived) {
  const std::optional<Type> type = wire::type_of(datagram);
  const bool of_stripes = type == Type::stripe_follows || type == Type::ask_stripe;
  (of_stripes ? stripes_due_ : all_due_) = kLongAgo;
  if (options_.serve && path.local == options_.serve->local) {
    return neighbours_.at_serving_port(path, datagram, arrived);
  }
  if (!type && datagram.size() >= 2) {
    for (Contact& contact : contacts_) contact.on_other_version(path, arrived);
  }
  if (type == Type::data) return receive_data(path, wire::unsealed_payload(datagram), arrived);
  if (type == Type::greeting)
    return neighbours_.may_arrive_by(path) &&
           neighbours_.on_greeting(path, wire::unsealed_payload(datagram), arrived);
  if (type == Type::cookie) {
    const auto cookie = wire::parse<wire::Cookie>(wire::unsealed_payload(datagram));
    contacts_due_ = kLongAgo;
    return cookie && std::ranges::any_of(contacts_, [&](Contact& contact) {
             return contact.on_cookie(*cookie, arrived);
           });
  }
  const std::optional<wire::Sealed> sealed = wire::Sealed::split(datagram);
  if (!sealed || !sealed->to_client()) return false;
  if (neighbours_.may_arrive_by(path) &&
      (forecast_.from_neighbour(*sealed, arrived) || neighbours_.from_neighbour(*sealed, arrived)))
    return true;
  for (size_t i = 0; i < contacts_.size(); ++i) {
    if (contacts_[i].sources().empty() || !contacts_[i].authenticates(*sealed)) continue;
    return receive_sealed(i, path, *sealed, arrived);
  }
  return false;
}

bool Client::Impl::receive_data(const wire::Path& path, ByteView payload, Instant arrived) {
  Reader in(payload);
  wire::DataHeader header;
  wire::decode(in, header);
  ForecastFollower& pages = forecast_.follower();
  if (!neighbours_.may_arrive_by(path) &&
      (fetcher_.is_neighbours(header.token) || pages.is_neighbours(header.token)))
    return false;
  if (fetcher_.on_data(payload, arrived) || pages.on_data(payload, arrived)) return true;
  Contact* pusher = subscriptions_.nearest();
  if (pusher != nullptr && pusher->on_stray_data(path, header.token, arrived))
    contacts_due_ = kLongAgo;
  return false;
}

bool Client::Impl::receive_sealed(size_t index, const wire::Path& path, const wire::Sealed& sealed,
                                  Instant now) {
  Contact& contact = contacts_[index];
  const transfer::SourcePtr& source = contact.source_for(path);
  if (neighbours_.from_relay(contact.id(), *source, sealed, now)) return true;
  if (lanes_.receive(*source, sealed, now)) return true;
  if (forecast_.from_relay(contact, *source, sealed, now)) return true;
  if (roster_watch_.receive(contact.id(), source->channel, sealed)) return true;
  return wire::dispatch(
      sealed,
      [&](const wire::Welcome& welcome) {
        contact.on_welcome(sealed, welcome, now);
        contacts_due_ = kLongAgo;
      },
      [&](const wire::PollReply& reply) {
        uplink_.on_poll_reply(reply.nonce, now);
        const bool was_usable = source->usable;
        if (contact.on_poll_reply(sealed, reply, now)) on_polled_news(index, now);
        if (source->usable && !was_usable) on_relay_found(now);
        if (reply.state == wire::PollReply::State::unproven && contact.mended() == now) {
          for (Contact& other : contacts_) other.on_line_back(now);
        }
        contacts_due_ = kLongAgo;
      },
      [&](const wire::Notice& notice) {
        const bool changed = contact.on_notice(notice, now);
        forecast_.on_plain_notice(contact);
        if (changed || (notice.data_follows && contact.announcement()))
          on_announced(index, {notice.data_follows ? source : nullptr, notice.tail_bytes}, now);
        if (&contact == subscriptions_.nearest()) await_no_push(contact, now);
      },
      [&](const wire::RecipeNotice& notice) {
        contact.on_notice({.announcement = notice.announcement}, now);
        const auto pushed = wire::peek<wire::Announcement>(notice.announcement);
        if (!pushed || !contact.announcement()) return;
        if (contact.announcement()->holdings.tip == pushed->holdings.tip) {
          on_announced(index, {source, 0, notice.recipe_bytes}, now);
        } else if (!context_.assembler.verify_announcement(notice.announcement, *options_.roster)) {
          return;
        }
        // A poll may have shown a later tip meanwhile.
        tracker_.on_manifest(contact.id(), pushed->holdings.tip, source, now, notice.recipe_bytes);
      },
      [&](const wire::RivalNotice& notice) {
        // It is only sealed, which a front can do without its relay.
        const auto& said = contact.announcement();
        if (said && std::ranges::count(said->holdings.sides, notice.info.header.hash()) > 0)
          tracker_.on_manifest(contact.id(), notice.info, source, now, notice.recipe_bytes);
      },
      [&](const wire::RequestStatus& status) {
        if (fetcher_.on_status(status, now) || forecast_.follower().on_status(status, now)) return;
        withdraw_unwanted(status, source->channel);
      },
      [&](const wire::Headers& headers) { tracker_.on_headers(contact.id(), headers, now); },
      [&](const wire::Votes& votes) { anchoring_.on_votes(contact.id(), votes, now); },
      [&](const wire::ChainAnchor& anchor) { anchoring_.on_anchor(contact.id(), anchor, now); },
      [&](const wire::Description& answer) {
        tracker_.on_description(contact.id(), answer, now);
        // Of a rival a poll shows only the hash.
        if (now > plain_notice_at_ + subscriptions_.wait_for_push(now)) await_push(now);
      },
      [&](const wire::BlockSlice& slice) { tracker_.on_slice(contact.id(), slice, now); },
      [&](const wire::UploadRequest& request) {
        uploads_.on_request({&relay_takers_[index], source.get()}, request, now);
      },
      [&](const wire::OfferStatus& status) {
        if (!submitter_.is_outdated(status, sealed.envelope.pass, now))
          on_offer_status(index, *source, status, now);
      },
      [&](const wire::BranchTaken& taken) {
        submitter_.on_branch_taken({&relay_takers_[index], source.get()}, taken, now);
      },
      [&](const wire::SignedReceipt& message) {
        submitter_.on_receipt(message.receipt, now);
        neighbours_.on_receipt(message.receipt, now);
      },
      [&](const wire::Validated& word) {
        if (const auto valid = wire::verify<wire::Validation>(word.validation, *options_.roster))
          context_.listener.on_validated(valid->header);
      },
      [&](const wire::Draining& notice) {
        contact.on_draining(sealed, notice, now);
        contacts_due_ = kLongAgo;
      },
      [&](const wire::Full& full) { contact.on_full(full, now); },
      [&](const wire::Voucher& voucher) { contact.on_voucher(sealed, voucher); },
      [&](const wire::TxWant& want) { transactions_.on_want(want, now); });
}

void Client::Impl::on_announced(size_t index, const transfer::Tracker::Push& push, Instant now) {
  if (!options_.follow) return;
  const wire::Announcement& announcement = *contacts_[index].announcement();
  freshness_.on_told(index, announcement, now, now);
  neighbours_.on_announcement(contacts_[index]);
  tracker_.on_holdings(announcement.relay, announcement.holdings, push, now);
  contacts_due_ = kLongAgo;
}

// A poll often overtakes the push, while the relay is still pushing to others.
void Client::Impl::on_polled_news(size_t index, Instant now) {
  const Instant signed_after = contacts_[index].proof().answered() - wire::kRefreshDue;
  if (const auto& said = contacts_[index].announcement(); said && options_.follow) {
    freshness_.on_told(index, *said, signed_after, now);
    freshness_.on_dated(index, *said, signed_after);
  }
  on_announced(index, {}, now);
  await_push(now);
}

void Client::Impl::await_push(Instant now) {
  for (const transfer::Fetcher::Job& job : fetcher_.jobs()) {
    if (job.urgent && job.download->started() == now)
      job.download->await_push(now + subscriptions_.wait_for_push(now));
  }
}

// What the relay that pushes had for its tip came with its notice, and for a rival just behind.
void Client::Impl::await_no_push(const Contact& pusher, Instant now) {
  plain_notice_at_ = now;
  const auto& announcement = pusher.announcement();
  if (!announcement) return;
  for (const transfer::Fetcher::Job& job : fetcher_.jobs()) {
    if (job.download->info().header == announcement->holdings.tip.header)
      job.download->await_no_push_after(now);
    if (std::ranges::count(announcement->holdings.sides, job.download->hash()) > 0)
      job.download->await_no_push_after(now + transfer::Transmission::kBurst);
  }
}

void Client::Impl::on_offer_status(size_t index, transfer::Source& source,
                                   const wire::OfferStatus& status, Instant now) {
  submitter_.on_status({&relay_takers_[index], &source}, status, now);
  if (status.state == wire::OfferStatus::State::received) {
    catch_up_offers_.on_received(contacts_[index], status.block, progress_.tip(), now);
  }
}

// A relay is down if others hear half of the roster, and none of those hears it.
transfer::RelaySet Client::Impl::running_relays() const {
  transfer::RelaySet heard;
  transfer::RelaySet judged;
  for (const Contact& contact : contacts_) {
    if (!contact.serves()) continue;
    const transfer::RelaySet others = ~transfer::RelaySet().set(contact.id());
    heard |= others & transfer::RelaySet(contact.announcement()->heard);
    judged |= others;
  }
  return heard | ~judged;
}

void Client::Impl::on_header(const Entry& entry) {
  context_.listener.on_header(entry);
  contacts_due_ = kLongAgo;  // It may prove an overdue tip.
}

void Client::Impl::on_tree_replaced(ledger::HeaderTree old, Instant now) {
  catch_up_offers_.forget();
  tracker_.on_tree_replaced();
  for (const ledger::Hash& block : std::exchange(requested_, {})) request(block);
  for (size_t i = 0; i < contacts_.size(); ++i) {
    if (contacts_[i].announcement()) on_announced(i, {}, now);
  }
  if (options_.kept_heights == 0) return old_trees_.push_back(std::move(old));
  context_.listener.on_forgotten(std::make_shared<const ledger::HeaderTree>(std::move(old)));
}

void Client::Impl::request(const ledger::Hash& block) {
  const Entry* entry = tree_.find(block);
  if (entry == nullptr || entry == tree_.root()) return;
  requested_.insert(block);
  tracker_.want(*entry);
}

void Client::Impl::adopt_own_block(const Entry& entry, Instant now) {
  if (!progress_.lacks(entry)) return;
  const Uploads::Item* own = uploads_.find(entry.hash);
  if (own != nullptr && neighbours_.all().bodies().proven(*own->block)) {
    tracker_.want(entry);  // and with it any ancestors
    take_block(ledger::BlockPtr(own->block), entry, now);
  }
}

void Client::Impl::take_block(const ledger::BlockPtr& block, const Entry& entry, Instant now) {
  if (!wants(entry)) return;
  neighbours_.on_block(block, entry, now);
  lanes_.receiver().on_block(entry.hash, now);
  const bool requested = requested_.erase(entry.hash) > 0;
  if (!requested && !progress_.lacks(entry) && !progress_.seeks(entry)) return;
  if (progress_.lacks(entry)) self_report_.on_block(entry.hash, now);
  context_.listener.on_block(block, entry);
  if (entry.work >= progress_.tip().work) context_.assembler.stock().add_block(block);
  progress_.on_held(entry, now);
  tracker_.poke();
  contacts_due_ = kLongAgo;
}

void Client::Impl::on_download_ended(const transfer::Fetcher::Job& job, Instant now) {
  const transfer::Download& download = *job.download;
  tracker_.poke();
  if (!download.block()) return;
  const Entry& entry = *tree_.find(download.hash());
  if (wants(entry)) uploads_.keep(download.block(), download.info());
  if (download.info().sketch_bytes > 0) subscriptions_.on_gaps(download.novel());
  if (job.urgent) lanes_.receiver().on_download_ended(download, neighbours_.hops(now) != 0);
  if (job.urgent) forecast_.on_download_ended(download, now);
  take_block(download.block(), entry, now);
}

// A hijack takes many relays at once, and the far ones are the last to be missed. One that
// drops only blocks misses none, and each download of a long run would have to find that out.
void Client::Impl::doubt_relays(Instant now) {
  const bool is_late = neighbours_.lacks_a_block_for_long(now);
  fetcher_.suppliers().stranded =
      neighbours_.has_any() && std::ranges::none_of(contacts_, &Contact::serves_directly);
  const Contact* lost = nullptr;
  for (const Contact& contact : contacts_) {
    if ((lost == nullptr || contact.last_answered() > lost->last_answered()) &&
        contact.failing(now))
      lost = &contact;
  }
  for (Contact& contact : contacts_) {
    for (const transfer::SourcePtr& source : contact.sources()) {
      // A carrier is found only after the cut.
      const bool cut = lost != nullptr && !contact.outlived(*lost) &&
                       (!contact.carrier_of(*source) || contact.failing(now)) &&
                       source->delivered <= lost->last_answered() + kPollPeriod;
      // A carrier that has lost a request is not kept until the next regular poll.
      if (contact.carrier_of(*source) && source->path.misses() > 0) {
        contact.poll_unless_polled_since(now - kHurriedPeriod, now);
        contacts_due_ = kLongAgo;
      }
      const bool barren = is_late && !source->delivers(now) && !source->is_busy(now);
      source->doubted = neighbours_.has_any() && (cut || barren);
    }
  }
}

void Client::Impl::update_budget(Instant now) {
  Egress::Duties duties{
      .neighbours = neighbours_.all().neighbourhood().members().size(),
      .seeks_carriers = !carriers_.empty(),
      .has_carrier = !carriers_.empty() && neighbours_.one_way() && submitter_.idle(),
      .submits = options_.pool_key || !submitter_.idle(),
      .lossy = context_.downlink->is_lossy()};
  for (const Contact& contact : contacts_) {
    duties.relay_paths += contact.sources().size();
    duties.addresses += contact.addresses();
    duties.admitted |= contact.has_session();
    duties.served |=
        contact.serves() && carriers_.empty() && now < contact.last_answered() + 2 * kPollPeriod;
  }
  egress_.set_duties(duties);
}

Instant Client::Impl::advance_contacts(Instant now) {
  const std::vector<wire::Path> former = std::exchange(carriers_, neighbours_.carriers(now));
  if (now < contacts_due_ && carriers_ == former) return contacts_due_;
  using Trouble = OneWay::Trouble;
  const Trouble trouble = carriers_.empty()            ? Trouble::none
                          : submitter_.stuck(now)      ? Trouble::stalled
                          : neighbours_.way_fails(now) ? Trouble::overdue
                                                       : Trouble::none;
  for (Contact& contact : contacts_) {
    const std::vector<wire::Path> leads = neighbours_.next_hops().leads_to(contact, now);
    contact.set_carriers(carriers_.empty() ? leads : carriers_, trouble, now);
  }
  if (carriers_.empty() && neighbours_.one_way() && !neighbours_.is_islanded()) {
    for (Contact& contact : contacts_) contact.leave_carriers();
  }
  update_budget(now);
  const bool last_chance =
      !carriers_.empty() && !neighbours_.one_way() && now < freshness_.direct_until() + kLastChance;
  complete_work_ = progress_.complete_work();
  // A submitter needs a valid pass at every relay, also just after its port has changed. And a
  // relay covers no other while its own tip is in doubt.
  const Contact::Company company{
      .alone = std::ranges::none_of(contacts_, &Contact::serves),
      .sound = std::ranges::count_if(contacts_, &Contact::is_sound),
      .successor = Contact::successor_among(contacts_, now),
      .submitting = submitter_.has_own(),
      .last_chance = last_chance,
      .lacks_a_block = freshness_.first_heard_of_more() <= now - kPollPeriod,
      .has_a_way = neighbours_.hops(now) && !neighbours_.way_fails(now),
      .mesh_is_whole = neighbours_.mesh_is_whole(now),
      .routeless = !neighbours_.hops(now) || (last_chance && neighbours_.is_islanded()),
      .one_way = neighbours_.one_way(),
      .near = subscriptions_.nearest(),
      .needs_all = options_.pool_key || !submitter_.idle() ||
                   freshness_.doubts_a_tip(progress_.tip().work) ||
                   freshness_.disowned_until() != kNever,
      .complete_work = complete_work_};
  // The near relay's news decides how the others are polled, so it goes first. They take turns.
  boost::container::small_vector<Contact*, 16> rota;
  for (Contact& contact : contacts_) rota.push_back(&contact);
  std::ranges::sort(rota, {}, [&](const Contact* each) {
    return std::tuple(each != company.near, each->last_polled(), each->id());
  });
  contacts_due_ = kNever;
  for (Contact* contact : rota)
    contacts_due_ = std::min(contacts_due_, contact->advance(company, now));
  if (options_.follow && subscriptions_.adrift(now)) subscriptions_.renew(contacts_, now);
  for (size_t i = 0; const Contact& contact : contacts_)
    freshness_.on_polled(i++, contact.proof(), contact.hears_half(), contact.answer_due());
  freshness_.set_unsurpassed(client::unsurpassed_as_of(complete_work_, contacts_, tree_, tracker_));
  contacts_due_ = std::min(contacts_due_, freshness_.update(complete_work_, now));
  if (freshness_.status() == Status::fresh) progress_.keep_start();
  return contacts_due_;
}

// The turns begin with the first relay, since the first few are those of a quick start.
void Client::Impl::on_relay_found(Instant now) {
  if (!std::exchange(found_a_relay_, true)) {
    review_at_ = now + kReviewDelay;
    turn_ = 0;
  }
  if (subscriptions_.nearest() != nullptr) subscriptions_.renew(contacts_, now);
  // The search has spent the budget, and relays that are cut off have had the new tip's requests.
  if (neighbours_.one_way() && fetches_blocks(now)) egress_.on_replies(kRequestsPerTip);
  // Those that were lost with it may be back too.
  for (Contact& contact : contacts_) contact.on_other_found(now);
}

// A block that is merely slow must draw no questions, since the ports may be full. A relay attests
// nothing while its peers are ahead.
bool Client::Impl::may_lack_a_lost_block(Instant now) const {
  return (neighbours_.lacks_a_block_for_long(now) || freshness_.disowned_until() != kNever) &&
         (neighbours_.hops(now) == 0 || neighbours_.relays_tip().work <= complete_work_) &&
         only_the_absent_may_surpass(complete_work_, contacts_, tree_, tracker_, now);
}

// All upkeep takes its turns here, and keeps no deadline of its own.
void Client::Impl::review(Instant now) {
  review_at_ = now + kReviewPeriod;
  if (options_.follow) {
    catch_up_offers_.look(contacts_, progress_.tip(), now);
    subscriptions_.renew(contacts_, now, turn_ % kReviewsPerRenewal == 0);
    anchoring_.review(turn_, now);
    if (!tracker_.needs_extents() && !anchoring_.needs_extents() && !may_lack_a_lost_block(now)) {
      reviews_in_need_of_extents_ = 0;
    } else if (transfer::takes_turn(reviews_in_need_of_extents_++, kReviewsPerRollCall) ||
               freshness_.disowned_until() != kNever) {
      neighbours_.all().call_roll();
    }
    lanes_.review(turn_, subscriptions_.nearest(), forecast_.follower().holds_pages(),
                  neighbours_.hops(now), now);
  }
  roster_watch_.review(turn_, contacts_, neighbours_.all(), now);
  self_report_.review(route_watch_.route(), contacts_, neighbours_.all().chain(), now);
  life_signs_.review(now);
  neighbours_.review(turn_++, now);
}

// Blocks go first. Probes and transactions have the uplink in between.
Instant Client::Impl::advance_uplink(Instant now) {
  neighbours_.rank_takers(now);
  Instant next = kNever;
  if (submitter_.needs_rate() && uploads_.has_time_for_probe(now))
    next = std::min(next, uplink_.advance(contacts_, context_, now));
  next = std::min(next, submitter_.advance(now));
  if (!options_.pool_key) return next;
  const bool busy = now < uploads_.busy_until();
  next = std::min(next, busy ? uploads_.busy_until() : uplink_.advance(contacts_, context_, now));
  if (!busy || !uplink_.thin())
    next = std::min(next, transactions_.advance(contacts_, uplink_, now));
  return next;
}

void Client::Impl::review_route(Instant now) {
  const std::optional<uint32_t> hops = neighbours_.hops(now);
  const bool one_way = hops && neighbours_.one_way() && !neighbours_.has_chain(now);
  const neighbours::Neighbour* guide = neighbours_.all().chain().guide();
  const bool tcp = hops > 0 && guide != nullptr && is_stand_in(guide->address());
  const Ways ways{.relay = hops == 0,
                  .neighbours = hops > 0 && !one_way && !tcp,
                  .one_way = one_way,
                  .tcp = tcp,
                  .shown = neighbours_.last_answered()};
  if (route_watch_.update(ways, freshness_.status(), now)) {
    context_.listener.on_route(*route_watch_.route());
  }
}

// A large block wakes a client for each of fifty trains, and a server for hundreds.
Instant Client::Impl::advance(Instant now, WallTime wall) {
  egress_.set_time(now);
  transfer::Receiver& receiver = lanes_.receiver();
  const bool for_stripes = stripes_due_ <= now && now < all_due_;
  if (for_stripes) stripes_due_ = receiver.advance(now);
  if (receiver.take_news() || !for_stripes) {
    all_due_ = kNever;  // A listener's call may bring it forward.
    const Instant next = advance_all(now, wall);
    all_due_ = std::min(all_due_, next);
    receiver.take_news();
  }
  if (neighbours::Server* server = neighbours_.all().server())
    stripes_due_ = std::min(stripes_due_, server->push(now));
  return std::max(std::min(all_due_, stripes_due_), now);
}

Instant Client::Impl::advance_all(Instant now, WallTime wall) {
  const uint64_t answers = fetcher_.counters().answers + forecast_.follower().counters().answers;
  egress_.on_replies(answers - std::exchange(answers_, answers));
  if (wire::RosterPtr newer = roster_watch_.take()) set_roster(std::move(newer), now);
  Instant next = advance_uplink(now);
  if (!submitter_.idle()) contacts_due_ = kLongAgo;  // It may have called for a poll.
  const WallTime latest = wall + neighbours::kMostClockLag;
  tracker_.advance(now, latest);
  next = std::min(next, anchoring_.advance(now, latest));
  if (fetches_blocks(now)) forecast_.follower().pause(now);
  context_.downlink->set_bulk(tracker_.fetches_backlog(now));
  stripes_due_ = lanes_.receiver().advance(now);
  if (!fetcher_.jobs().empty()) doubt_relays(now);
  next = std::min(next, fetcher_.advance(now));
  for (const Entry* entry : progress_.take_wanted()) {
    if (!tracker_.seeks(*entry)) tracker_.want(*entry);
  }
  // Once more, for what a finished download has made room for.
  next = std::min(next, tracker_.advance(now, latest));
  next = std::min(next, progress_.advance(now));
  if (progress_.complete_work() != complete_work_) contacts_due_ = kLongAgo;
  next = std::min(next, advance_contacts(now));
  if (now >= review_at_) review(now);
  diagnoser_.advance(now, wall);
  review_route(now);
  next = std::min(next, neighbours_.advance(now, wall));
  uploads_.meter(now);
  if (options_.forecasts) {
    next = std::min(next, forecast_.advance(fetches_blocks(now), now));
  }
  // Reviews ride on polls, so that an idle client wakes for nothing else.
  if (review_at_ <= now + kReviewDelay) next = std::min(next, review_at_);
  return std::min(next, contacts_due_);  // A neighbour's block may have to be carried at once.
}

Client::Client(Options options, wire::Outbox& outbox, transfer::Assembler& assembler,
               Listener& listener, Instant now)
    : impl_(std::make_unique<Impl>(std::move(options), outbox, assembler, listener, now)) {}

Client::~Client() = default;

Client::Impl& Client::change() {
  impl_->all_due_ = kLongAgo;
  return *impl_;
}

void Client::receive(const wire::Path& path, ByteView datagram, Instant arrived) {
  if (const auto piece = piece_in(datagram, arrived); piece && receive(path, *piece)) return;
  ++impl_->datagrams_;
  impl_->egress_.set_time(arrived);
  const bool taken = impl_->receive(path, datagram, arrived);
  if (taken && Egress::is_answer(datagram)) impl_->egress_.on_answers(1);
  if (!taken) ++impl_->dropped_;
  impl_->diagnoser_.on_datagram(datagram, taken, arrived);
}

bool Client::receive(const wire::Path& path, const transfer::Pieces& pieces) {
  Impl& self = *impl_;
  self.egress_.set_time(pieces.last);
  if ((self.options_.serve && path.local == self.options_.serve->local) ||
      !self.lanes_.receiver().on_data(pieces, self.neighbours_.may_arrive_by(path)))
    return false;
  self.datagrams_ += pieces.count();
  self.stripes_due_ = kLongAgo;
  self.diagnoser_.on_supplied(pieces.last);
  return true;
}

Instant Client::advance(Instant now, WallTime wall) { return impl_->advance(now, wall); }

void Client::leave(Instant now) {
  impl_->egress_.set_time(now);
  impl_->self_report_.leave(impl_->contacts_, impl_->neighbours_.all().chain(), now);
}

void Client::submit(ledger::BlockPtr block, SubmitOptions options, Instant now) {
  change().contacts_due_ = kLongAgo;
  const Unconfirmed unconfirmed = impl_->transactions_.unconfirmed(*block);
  if (impl_->options_.pool_key && impl_->tree_.find(block->hash()) == nullptr) {
    options.claim == wire::Claim::mined ? impl_->self_report_.on_block(block->hash(), now)
                                        : impl_->self_report_.on_unclaimed(block->hash(), now);
  }
  impl_->life_signs_.on_submitting(block->header(), options.claim);
  impl_->submitter_.submit(std::move(block), unconfirmed, std::move(options), now);
  impl_->update_budget(now);
}

void Client::count_as_mined(const ledger::Hash& block, Instant now) {
  change().self_report_.on_claimed(block);
  impl_->life_signs_.on_claimed(block, now);
}

void Client::mine_on(const ledger::Hash& block) { impl_->life_signs_.mine_on(block); }

void Client::withdraw(const ledger::Hash& block) { change().submitter_.give_up(block, false); }

void Client::set_seen(const ledger::Hash& block, bool seen, Instant now) {
  change().submitter_.set_seen(block, seen, now);
}

Instant Client::word_due(const ledger::Hash& block) const {
  return impl_->submitter_.word_due(block);
}

size_t Client::bytes_taken(const ledger::Hash& block) const {
  return impl_->uploads_.bytes_taken(block);
}

void Client::send_ahead(std::span<const ledger::TxPtr> transactions, Instant now,
                        Audience audience) {
  if (impl_->options_.pool_key) change().transactions_.add(transactions, audience, now);
}

std::vector<std::string> Client::set_roster(const wire::RosterPtr& roster, Instant now) {
  const wire::Roster& held = *impl_->options_.roster;
  if (roster->chain != held.chain) throw InputError("changing the roster's chain needs a restart");
  wire::RosterChoice choice = wire::choose_roster(*roster, held, false);
  impl_->require_a_way(*choice.roster);
  change().set_roster(std::move(choice.roster), now);
  impl_->roster_watch_.restart();
  return std::move(choice.warnings);
}

const wire::RosterPtr& Client::roster() const { return impl_->options_.roster; }

void Client::take_roster_of(const Client& other, Instant now) {
  change().set_roster(other.roster(), now);
  impl_->roster_watch_.restart();
}

void Client::add_neighbour(const wire::Endpoint& address, Instant now) {
  change().neighbours_.add(address, now);
  impl_->update_budget(now);
}

void Client::end_stand_in(const wire::Endpoint& address) {
  change().neighbours_.all().neighbourhood().end(address);
}

bool Client::may_show(uint16_t local) const { return impl_->neighbours_.all().may_show(local); }
void Client::keep_family(bool ipv4) { impl_->neighbours_.all().keep_family(ipv4); }
bool Client::is_in_want(Instant now) const { return impl_->neighbours_.is_in_want(now); }

std::optional<wire::Endpoint> Client::guide() const {
  const neighbours::Neighbour* guide = impl_->neighbours_.all().chain().guide();
  return guide != nullptr ? std::optional(guide->address()) : std::nullopt;
}

void Client::fetch(const ledger::Hash& block) { change().request(block); }

void Client::owe_from(ledger::Height height, Instant /*now*/) {
  change().progress_.owe_from(height);
}

void Client::reach_back() { change().anchoring_.reach_back(); }
bool Client::has_oldest_headers() const { return impl_->anchoring_.has_oldest_headers(); }
std::optional<ledger::Height> Client::lowest_block() { return impl_->anchoring_.lowest_block(); }
std::optional<KeptRun> Client::kept_by(wire::RelayId relay) const {
  return impl_->anchoring_.kept().of(relay);
}

const ledger::HeaderTree& Client::headers() const { return impl_->tree_; }
const Entry& Client::tip() const { return impl_->progress_.tip(); }
ledger::Work Client::complete_work() const { return impl_->progress_.complete_work(); }
std::optional<ledger::Height> Client::start() const {
  return impl_->progress_.record().values().start;
}
const Verdicts& Client::verdicts() const { return impl_->progress_.verdicts(); }
std::optional<Diagnosis> Client::proven_with(const ledger::Work& complete, Instant now) {
  return impl_->freshness_.proven_with(complete, now);
}
Instant Client::unsurpassed_as_of(const ledger::Work& work) const {
  return client::unsurpassed_as_of(work, impl_->contacts_, impl_->tree_, impl_->tracker_);
}
std::optional<Status> Client::status() const { return impl_->freshness_.status(); }
std::optional<Diagnosis> Client::diagnosis() const { return impl_->diagnoser_.diagnosis(); }
std::optional<Route> Client::route() const { return impl_->route_watch_.route(); }
size_t Client::unsent_transactions() const { return impl_->transactions_.waiting(); }

std::vector<RelayView> Client::relays(Instant now) const {
  std::vector<RelayView> views;
  views.reserve(impl_->contacts_.size());
  for (const Contact& contact : impl_->contacts_) {
    if (contact.listed()) views.push_back(contact.view(now));
  }
  return views;
}

ledger::Work Client::relays_work() const { return impl_->neighbours_.relays_tip().work; }
std::set<wire::RelayId> Client::sated_relays(const ledger::Hash& block, Instant now) const {
  return impl_->submitter_.sated_relays(block, now);
}
bool Client::is_answered_by(const ledger::Hash& block, wire::RelayId relay, Instant now) const {
  return impl_->submitter_.is_answered_by(block, relay, now);
}

std::optional<DarkMining> Client::dark_mining(Instant now) const {
  return impl_->neighbours_.all().surveyor().conclusion(now);
}

std::vector<NeighbourView> Client::neighbours() const { return impl_->neighbours_.views(); }
std::optional<ServingView> Client::serving(Instant now) const {
  return impl_->neighbours_.serving(now);
}
std::optional<uint32_t> Client::hops(Instant now) const { return impl_->neighbours_.hops(now); }

Counters Client::counters() const {
  Counters counters{impl_->fetcher_.counters(), impl_->datagrams_, impl_->dropped_,
                    impl_->forecast_.follower().counters().data_bytes};
  const transfer::FetchCounters& pushed = impl_->lanes_.receiver().counters();
  counters.data_bytes += pushed.data_bytes;
  counters.neighbour_bytes += pushed.neighbour_bytes;
  counters.duplicate_bytes += pushed.duplicate_bytes;
  counters.failed_checks += pushed.failed_checks;
  return counters;
}

void Client::check() const {
  impl_->progress_.check();
  impl_->lanes_.check();
}

Memory Client::memory() const {
  Memory memory{.downlink_bytes_per_s = impl_->context_.downlink->measured_rate()};
  impl_->progress_.save(memory);
  impl_->neighbours_.save(memory);
  for (const Contact& contact : impl_->contacts_) memory.relays.push_back(contact.memory());
  return memory;
}

}  // namespace tessera::client

#include "client/hidden/joined_client.h"

#include <algorithm>
#include <boost/circular_buffer.hpp>

#include "client/freshness.h"
#include "client/neighbour_side.h"
#include "transfer/tracking/retry.h"
#include "wire/entropy.h"
#include "wire/nonce_tree.h"

namespace tessera::client {

using ledger::Entry;

// A relay that comes into reach has ended the verdicts that it can by then: after its first rest of
// kSilenceLimit, or once it is asked again how far back it goes, which takes about as long.
constexpr Duration kVerdictsSettle = 2 * transfer::kSilenceLimit;

// One client, and what becomes of its reports and datagrams.
class JoinedClient::Member final : public Listener, public wire::Outbox {
 public:
  Member(JoinedClient& joined, wire::Outbox& outbox, Listener& keeper, Instant start)
      : due(start), start_(start), joined_(joined), outbox_(outbox), keeper_(keeper) {}

  Client& wake() {
    due = start_;
    return *client;
  }
  bool started(Instant now) const { return now >= start_; }
  // Whether the block has come to it lately, or is on its tip's chain.
  bool has(const ledger::Hash& block) const {
    const Entry* entry = client->headers().find(block);
    return std::ranges::count(recent_, block) > 0 ||
           (entry != nullptr &&
            ledger::HeaderTree::ancestor(&client->tip(), entry->height) == entry);
  }

  std::optional<Client> client;
  Instant due;
  wire::Endpoint address{};
  bool exposed = false;
  Instant heard = kLongAgo;

 private:
  bool is_public() const { return index_ == 0; }

  // Only a hidden client sends through this.
  void send_train(const wire::Path& path, ByteView train, size_t stride) override {
    const auto local = static_cast<uint16_t>(joined_.public_locals_ + index_ - 1);
    outbox_.send_train({path.remote, local}, train, stride);
  }

  // A client may report while it is being made, and the chain then starts from the outcome.
  JointChain* chain() const { return joined_.chain_ ? &*joined_.chain_ : nullptr; }

  void on_header(const Entry& entry) override {
    keeper_.on_header(entry);
    if (chain() != nullptr) chain()->on_header(entry);
  }
  void on_tip_announced(const Entry& entry) override {
    if (chain() != nullptr) chain()->on_tip_announced(*client, entry);
  }
  void on_block(const ledger::BlockPtr& block, const Entry& entry) override {
    joined_.errands_.on_ended(index_, entry.hash, joined_.now_);
    recent_.push_back(entry.hash);
    joined_.handover_.on_block(index_, entry);
    joined_.hidden_source_ = is_public() ? std::nullopt : std::optional(index_ - 1);
    if (chain() != nullptr) chain()->on_block(*client, block, entry, joined_.now_);
  }
  void on_tip(const Entry& entry) override {
    keeper_.on_tip(entry);
    if (chain() != nullptr) chain()->on_tip(*client, entry);
  }
  void on_unavailable(const Entry& entry) override {
    joined_.errands_.on_ended(index_, entry.hash, joined_.now_);
    if (chain() != nullptr) chain()->on_unavailable(entry);
  }
  void on_root(const Entry& root, const Entry& tip) override {
    if (chain() == nullptr) return;
    keeper_.on_root(root, tip);
    chain()->on_root(*client);
    joined_.errands_.give_all_again();
  }
  void on_forgotten(const std::shared_ptr<const ledger::HeaderTree>& old) override {
    keeper_.on_forgotten(old);
  }
  void on_neighbours(const std::vector<wire::Endpoint>& known) override {
    (is_public() ? joined_.listener_ : keeper_).on_neighbours(known);
  }
  void on_roster(const wire::RosterPtr& roster) override {
    keeper_.on_roster(roster);
    if (!is_public() && roster->serial() <= joined_.roster_serial_) return;
    joined_.roster_serial_ = roster->serial();
    joined_.listener_.on_roster(roster);
  }
  void on_announcement(const wire::Announcement& announcement) override {
    (is_public() ? joined_.listener_ : keeper_).on_announcement(announcement);
    const wire::Holdings& holdings = announcement.holdings;
    if (joined_.heard_) {
      joined_.heard_->on_announced(announcement.relay, holdings.tip.header, holdings.work,
                                   joined_.now_);
    }
    joined_.handover_.on_announcement(index_, announcement, joined_.now_);
  }
  void on_delivered(const ledger::Hash& block) override {
    joined_.handover_.on_delivered(block, joined_.now_);
  }
  void on_carried(const ledger::Hash& block) override { joined_.listener_.on_carried(block); }
  void on_validated(const ledger::Header& header) override {
    joined_.listener_.on_validated(header);
  }
  void on_page(const ledger::BlockPtr& page) override { joined_.listener_.on_page(page); }
  void on_held_alone(const ledger::Hash& block) override { joined_.listener_.on_held_alone(block); }
  void on_contested(const ledger::Hash& block) override { joined_.listener_.on_contested(block); }
  void on_withheld(const ledger::Hash& block, wire::RelayId relay) override {
    joined_.handover_.on_withheld(block, relay);
    joined_.listener_.on_withheld(block, relay);
  }
  void on_submitted(const SubmitResult& result) override {
    joined_.handover_.on_submitted(index_, result, joined_.now_);
  }

  Instant start_;
  JoinedClient& joined_;
  size_t index_ = joined_.members_.size();
  wire::Outbox& outbox_;
  Listener& keeper_;
  boost::circular_buffer_space_optimized<ledger::Hash> recent_{size_t{2} * wire::kForkWindow};
};

JoinedClient::JoinedClient(Options options, std::vector<HiddenAddress> hidden, wire::Outbox& outbox,
                           transfer::Assembler& assembler, Listener& listener, Instant now)
    : listener_(listener),
      public_locals_(options.locals.size()),
      now_(now),
      roster_serial_(options.roster->serial()) {
  static Listener nobody;
  Member& first = *members_.emplace_back(std::make_unique<Member>(*this, outbox, nobody, kLongAgo));
  if (hidden.empty()) {
    first.client.emplace(std::move(options), outbox, assembler, listener, now);
    return;
  }
  wire::Entropy secrets(options.randomness);
  options.randomness = secrets.key();
  first.client.emplace(options, outbox, assembler, first, now);
  const Memory users = first.client->memory();
  for (HiddenAddress& address : hidden) {
    address.memory.record = users.record;
    address.memory.tip = users.tip;
    const Instant start = now + secrets.below(kLatestStart);
    Member& member =
        *members_.emplace_back(std::make_unique<Member>(*this, outbox, *address.keeper, start));
    member.address = address.local;
    member.exposed = address.exposed;
    member.client.emplace(Options{.roster = std::move(address.roster),
                                  .locals = {address.local},
                                  .randomness = secrets.key(),
                                  .history = options.history,
                                  .headers = std::move(address.headers),
                                  .kept_heights = options.kept_heights,
                                  .memory = std::move(address.memory),
                                  .relays_only = !finds_neighbours(options),
                                  .forecasts = options.forecasts,
                                  .catch_up = options.catch_up},
                          member, *address.assembler, member, start);
  }
  errands_ = Errands(members_.size(), secrets.below(kLatestStart));
  chain_.emplace(*first.client, options, listener);
  heard_ = std::make_unique<Freshness>(chain_->headers(), wire::kMaxRelays, now);
  heard_under_ = first.client->roster();
}

JoinedClient::~JoinedClient() = default;

Client& JoinedClient::own() { return members_[0]->wake(); }
const Client& JoinedClient::own() const { return *members_[0]->client; }
const Client& JoinedClient::hidden(size_t index) const { return *members_[index + 1]->client; }

void JoinedClient::receive(const wire::Path& path, ByteView datagram, Instant arrived) {
  now_ = std::max(now_, arrived);
  if (!chain_ || path.local < public_locals_) return own().receive(path, datagram, arrived);
  Member& member = *members_[path.local - public_locals_ + 1];
  member.heard = std::max(member.heard, arrived);
  if (member.started(arrived)) member.wake().receive({path.remote, 0}, datagram, arrived);
}

Instant JoinedClient::advance(Instant now, WallTime wall) {
  if (!chain_) return own().advance(now, wall);
  now_ = wall_at_ = now;
  wall_ = wall;
  const auto advance_members = [&] {
    Instant next = kNever;
    for (const auto& member : members_) {
      if (member->due <= now) member->due = member->client->advance(now, wall);
      next = std::min(next, member->due);
    }
    return next;
  };
  advance_members();
  share_editions(now);
  forget_former_signers();
  hand_over(now);
  share_start();
  run_errands(now);
  const Instant next = advance_members();
  const Instant jump_at = chain_->advance(judges(now), now);
  const Instant review_at = review_status(now);
  review_route();
  return std::min({next, review_at, handover_.deadline(now), errands_.deadline(), jump_at});
}

// Those that have a way. But one with only neighbours is slow to give a block up, and they can get
// it nothing that every relay denies to another.
std::vector<const Client*> JoinedClient::judges(Instant now) {
  std::vector<const Client*> working;
  std::vector<const Client*> direct;
  for (const auto& member : members_) {
    const std::optional<uint32_t> hops = member->client->hops(now);
    if (hops) working.push_back(&*member->client);
    if (hops == 0) direct.push_back(&*member->client);
  }
  const auto speaks_for_all = [&](const Client* client) {
    return !client->verdicts().given_up.empty() &&
           std::ranges::all_of(client->relays(now), &RelayView::advertising);
  };
  if (direct.size() == working.size() || std::ranges::none_of(direct, speaks_for_all))
    all_heard_since_ = now;
  return now < all_heard_since_ + kVerdictsSettle ? working : direct;
}

void JoinedClient::hand_over(Instant now) {
  for (size_t index = 0; index < members_.size() && !handover_.idle(); ++index)
    handover_.review(index, *members_[index]->client, *members_[0]->client, now);
  handover_.tell_of_blocks_out(*members_[0]->client, now);  // That must not wake it.
  while (const auto done = handover_.next_to_withdraw()) {
    for (const size_t member : done->second) members_[member]->wake().withdraw(done->first);
  }
  const auto has_a_way = [&](const auto& member) {
    return member->client->hops(now) || member->client->status() == Status::isolated;
  };
  handover_.set_connected(std::ranges::any_of(members_, has_a_way), now);
  while (!handover_.idle()) {
    std::vector<Handover::Way> ways;
    ways.reserve(members_.size());
    for (const auto& member : members_) {
      ways.push_back({&*member->client, member->client->hops(now).has_value(), member->exposed,
                      member->heard});
    }
    // Even a relay that is cut off from the mesh is better than none.
    if (std::ranges::none_of(ways, &Handover::Way::works)) {
      for (size_t index = 0; index < ways.size(); ++index)
        ways[index].works = members_[index]->client->status() == Status::isolated;
    }
    std::optional<Handover::Step> step = handover_.next(ways, now);
    if (!step) return;
    Member& member = *members_[step->client];
    member.exposed = true;
    listener_.on_exposed(member.address, step->block->hash());
    member.wake().submit(std::move(step->block), std::move(step->options), now);
  }
}

void JoinedClient::share_editions(Instant now) {
  const auto serial = [](const auto& member) { return member->client->roster()->serial(); };
  const auto& newest = *std::ranges::max_element(members_, {}, serial);
  for (const auto& member : members_) {
    if (serial(member) < serial(newest)) member->wake().take_roster_of(*newest->client, now);
  }
}

void JoinedClient::forget_former_signers() {
  const wire::RosterPtr& roster = members_[0]->client->roster();
  if (roster == heard_under_) return;
  for (const wire::RosterRelay& former : heard_under_->relays) {
    const wire::RosterRelay* relay = roster->find(former.id);
    if (relay == nullptr || !relay->keys.has(former.keys)) heard_->reset(former.id);
  }
  heard_under_ = roster;
}

// Until the user has had a block, its start may yet go with its first tree.
void JoinedClient::share_start() {
  const Deliveries::Values& users = chain_->progress().record().values();
  if (!users.start || users.blocks.empty()) return;
  for (const auto& member : members_) {
    if (member->client->start().value_or(UINT32_MAX) > *users.start)
      member->wake().owe_from(*users.start, now_);
  }
}

std::optional<DarkMining> JoinedClient::dark_mining(Instant now) const {
  std::optional<DarkMining> newest;
  for (const auto& member : members_) {
    const std::optional<DarkMining> its = member->client->dark_mining(now);
    if (its && (!newest || its->as_of > newest->as_of)) newest = its;
  }
  return newest;
}

Memory JoinedClient::memory() const {
  Memory memory = own().memory();
  if (chain_) chain_->progress().save(memory);
  return memory;
}

void JoinedClient::check() const {
  for (const auto& member : members_) member->client->check();
  if (chain_) chain_->progress().check();
}

// The best of the clients', for each of which the user's blocks count as its own. But none is
// better than stale while it counts on a block that the user lacks, nor while the user lacks one
// that another has heard of and that is overdue.
Instant JoinedClient::review_status(Instant now) {
  const ledger::Work complete = chain_->progress().complete_work();
  Instant unsurpassed = kLongAgo;
  for (const auto& member : members_)
    unsurpassed = std::max(unsurpassed, member->client->unsurpassed_as_of(complete));
  heard_->set_unsurpassed(unsurpassed);
  heard_->update(complete, now);
  const Instant heard = heard_->first_heard_of_more();
  const Instant overdue_at =
      std::min(heard_->disowned_until(), heard == kNever ? kNever : heard + wire::kWordLife);
  Instant review_at = now < overdue_at ? overdue_at : kNever;
  std::optional<Diagnosis> best;
  for (size_t index = 0; index < members_.size(); ++index) {
    const auto& member = members_[index];
    std::optional<Diagnosis> its = member->client->diagnosis();
    const std::optional<Diagnosis> helped = member->client->proven_with(complete, now);
    if (helped) review_at = std::min(review_at, helped->proven_until);
    if (!its) continue;
    if (helped && helped->status < its->status) its = helped;
    const bool user_lacks_more = member->client->complete_work() > complete;
    if (its->status != Status::stale && (user_lacks_more || now >= overdue_at))
      its = {Status::stale, Reason::block_overdue, std::string(explain(Reason::block_overdue))};
    if (best ? its->status < best->status : index == 0 || its->status == Status::fresh)
      best = std::move(its);
  }
  if (best && best->status == Status::fresh) chain_->keep_start();
  if (best && best == diagnosis_) diagnosis_->proven_until = best->proven_until;
  if (best && best != diagnosis_) {
    const std::optional<Diagnosis> before = std::exchange(diagnosis_, best);
    listener_.on_diagnosis(*best);
    if (!before || before->status != best->status) listener_.on_status(best->status);
  }
  return review_at;
}

void JoinedClient::review_route() {
  std::optional<Route> route = members_[0]->client->route();
  // A client has its first way for a while before it tells of a route.
  const auto works = [&](const auto& member) {
    const std::optional<Route> its = member->client->route();
    return its ? its != Route::none : member->client->hops(now_).has_value();
  };
  if (route == Route::none && std::ranges::any_of(members_, works)) route = Route::hidden;
  if (route && std::exchange(route_, route) != route) listener_.on_route(*route);
}

void JoinedClient::submit(ledger::BlockPtr block, SubmitOptions options, Instant now) {
  if (chain_) {
    const auto has_it = [&](const auto& member) { return member->has(block->hash()); };
    const Entry* known = chain_->headers().find(block->hash());
    handover_.submit(block, options, std::ranges::any_of(std::span(members_).subspan(1), has_it),
                     known == nullptr || known->work >= chain_->headers().best()->work, now,
                     wall_ + std::chrono::floor<WallTime::duration>(now - wall_at_));
  }
  own().submit(std::move(block), std::move(options), now);
}

void JoinedClient::withdraw(const ledger::Hash& block) {
  own().withdraw(block);
  if (!chain_) return;
  for (const auto& member : std::span(members_).subspan(1)) {
    if (member->exposed) member->wake().withdraw(block);
  }
}

void JoinedClient::run_errands(Instant now) {
  std::vector<const Client*> clients;
  clients.reserve(members_.size());
  for (const auto& member : members_) clients.push_back(&*member->client);
  const Errands::Orders orders = errands_.advance(clients, now);
  if (orders.reach_back) members_[errands_.runner()]->wake().reach_back();
  for (const auto& [member, block] : orders.blocks) members_[member]->wake().fetch(block);
}

void JoinedClient::fetch(const ledger::Hash& block) {
  if (!chain_) return own().fetch(block);
  const Entry* entry = chain_->headers().find(block);
  if (entry == nullptr || entry->parent == nullptr) return;
  chain_->request(block);
  errands_.fetch(*entry);
}

void JoinedClient::reach_back() {
  chain_ ? errands_.reach_back(chain_->headers().root()->height) : own().reach_back();
}

bool JoinedClient::has_oldest_headers() const {
  return std::ranges::any_of(members_, [&](const auto& member) {
    return member->client->has_oldest_headers() &&
           member->client->headers().root()->height >= headers().root()->height;
  });
}

std::optional<ledger::Height> JoinedClient::lowest_block() {
  return members_[errands_.runner()]->client->lowest_block();
}

void JoinedClient::share_roster(const wire::RosterPtr& roster, Instant now) {
  for (const auto& member : std::span(members_).subspan(1)) member->wake().set_roster(roster, now);
}

}  // namespace tessera::client

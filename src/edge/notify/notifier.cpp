#include "notify/notifier.h"

#include <deque>

#include "base/log.h"
#include "notify/publisher.h"

namespace tessera::notify {
namespace {

// Within the 10 s that Docker gives a program to stop.
constexpr Duration kTimeToFinish = 8s;

Hook::Variables variables_of(const ledger::Entry& entry) {
  return {{"TESSERA_HASH", entry.hash.hex()},
          {"TESSERA_HEIGHT", std::to_string(entry.height)},
          {"TESSERA_WORK", entry.work != ledger::Work{} ? entry.work.hex() : ""},
          {"TESSERA_PARENT", entry.header.parent.hex()},
          {"TESSERA_HEADER", to_hex(bytes_of(entry.header))}};
}

// A node's block is placed by its height while its work is not known.
bool reaches(const ledger::Entry& nodes, const ledger::Entry& relays) {
  return nodes.work != ledger::Work{} ? nodes.work >= relays.work : nodes.height >= relays.height;
}

}  // namespace

bool Notifier::Outlet::takes(const ledger::Hash& block) {
  if (!lacks(block)) return false;
  last = block;
  is_owed = false;
  return true;
}

Notifier::Notifier(const Options& options, const runner::Options& client)
    : blocks_(client.blocks),
      state_(client.state),
      roster_(client.roster),
      on_header_("--on-header", options.on_header, Hook::Runs::newest),
      on_tip_("--on-tip", options.on_tip, Hook::Runs::each),
      on_newest_tip_("--on-newest-tip", options.on_newest_tip, Hook::Runs::newest),
      on_stale_("--on-stale", options.on_stale, Hook::Runs::each),
      on_route_("--on-route", options.on_route, Hook::Runs::each),
      on_trouble_("--on-trouble", options.on_trouble, Hook::Runs::each),
      on_risk_("--on-risk", options.on_risk, Hook::Runs::each),
      hashes_{!options.zmq.empty()},
      headers_(hashes_),
      bodies_(hashes_),
      header_hook_{!options.on_header.empty()},
      tip_hooks_{!options.on_tip.empty() || !options.on_newest_tip.empty()} {
  if (!options.zmq.empty()) publisher_ = std::make_unique<Publisher>(options.zmq);
}

Notifier::~Notifier() {
  publisher_.reset();  // A successor may want its port meanwhile.
  const Instant deadline = monotonic_now() + kTimeToFinish;
  const auto hooks = {&on_header_, &on_tip_,     &on_newest_tip_, &on_stale_,
                      &on_route_,  &on_trouble_, &on_risk_};
  for (const Hook* hook : hooks) hook->announce_stop();
  for (Hook* hook : hooks) hook->drain(deadline);
}

bool Notifier::is_relays_news(const ledger::Entry& entry) const {
  return entry.work > tip_work_ && (!earlier_ || entry.work >= earlier_->work) &&
         (!newest_ || (entry.work >= newest_->work && entry.hash != newest_->hash));
}

// Should the nodes take it all the same, it is told of as theirs.
bool Notifier::is_outdone(const ledger::Entry& entry) const {
  const ledger::Entry* lead = nodes_best();
  return lead != nullptr && lead->hash != entry.hash && reaches(*lead, entry);
}

const ledger::Entry* Notifier::nodes_best() const {
  if (nodes_) return nodes_->is_rejected ? nullptr : &nodes_->entry;
  return nodes_earlier_ ? &*nodes_earlier_ : nullptr;
}

bool Notifier::is_news(const ledger::Entry& entry) const {
  const std::scoped_lock lock(publishing_);
  const ledger::Entry* lead = nodes_best();
  return is_relays_news(entry) && (lead == nullptr || !reaches(*lead, entry));
}

void Notifier::publish_hash(const ledger::Hash& block) {
  if (hashes_.takes(block))
    publisher_->publish("hashblock", Bytes(block.bytes.rbegin(), block.bytes.rend()));
}

void Notifier::publish_header(const ledger::Entry& entry) {
  if (!headers_.takes(entry.hash)) return;
  Bytes header;
  append_plain(header, entry.header);
  append_plain(header, entry.height);
  publisher_->publish("tipheader", header);
}

void Notifier::publish_body(const ledger::BlockPtr& block) {
  if (!bodies_.takes(block->hash())) return;
  publisher_->publish("rawblock", block->bytes(), block);
  last_body_ = block;
}

void Notifier::run_header_hook(const ledger::Entry& entry) {
  if (header_hook_.takes(entry.hash)) on_header_.trigger(variables_of(entry));
}

void Notifier::run_tip_hooks(const ledger::Entry& entry) {
  if (!tip_hooks_.takes(entry.hash)) return;
  const Hook::Variables variables = tip_variables(entry);
  on_newest_tip_.trigger(variables);
  on_tip_.trigger(variables);
}

// What lies below the first tip is old.
void Notifier::publish_bodies_up_to(const ledger::Entry& tip) {
  const auto above = ahead_.upper_bound(tip.work);
  std::deque<ledger::BlockPtr> chain;
  for (auto each = std::reverse_iterator(above); each != ahead_.rend(); ++each) {
    const ledger::Hash& hash = each->second->hash();
    if (chain.empty() ? hash == tip.hash : tip_ && hash == chain.front()->header().parent)
      chain.push_front(each->second);
  }
  ahead_.erase(ahead_.begin(), above);
  // The nodes' tip may have been published already, and must stay the last.
  if (is_outdone(tip) || bodies_.last == tip.hash) return;
  for (const ledger::BlockPtr& block : chain) publish_body(block);
}

void Notifier::on_tip_announced(const ledger::Entry& entry) {
  const std::scoped_lock lock(publishing_);
  if (!is_relays_news(entry)) return;
  newest_ = entry;
  if (record_) record_->keep(entry);
  if (is_outdone(entry)) return;
  publish_hash(entry.hash);
  publish_header(entry);
  run_header_hook(entry);
}

void Notifier::on_block(const ledger::BlockPtr& block, const ledger::Entry& entry) {
  const std::scoped_lock lock(publishing_);
  // A block can come by another way than an announcement.
  if (!newest_ || entry.work > newest_->work) on_tip_announced(entry);
  if (!publisher_ || entry.work <= tip_work_ ||
      (newest_whole_ && newest_whole_->hash == entry.hash))
    return;
  // What comes before the first tip may be an old race's loser, or have overtaken its parent.
  if (newest_whole_ && entry.header.parent == newest_whole_->hash) {
    newest_whole_ = entry;
    on_tip_announced(entry);
  }
  ahead_.emplace(entry.work, block);
  // No tip is told while the disk is stalled.
  size_t bytes = 0;
  const auto lowest = std::find_if(ahead_.rbegin(), ahead_.rend(), [&](const auto& each) {
    return (bytes += each.second->bytes().size()) > runner::kMaxBacklogBytes;
  });
  ahead_.erase(ahead_.begin(), lowest.base());
}

void Notifier::set_stored_tip(const ledger::Entry& entry) {
  const std::scoped_lock lock(publishing_);
  stored_tip_ = entry;
  on_resumed(entry.work);
}

const ledger::Entry* Notifier::last_told() const {
  if (earlier_ && earlier_->work > std::max(tip_work_, newest_ ? newest_->work : tip_work_))
    return &*earlier_;
  if (newest_) return &*newest_;
  return stored_tip_ && stored_tip_->work == tip_work_ ? &*stored_tip_ : nullptr;
}

bool Notifier::nodes_lead() const {
  if (!nodes_) return false;
  const ledger::Entry* last = last_told();
  return last != nullptr ? reaches(nodes_->entry, *last) : nodes_->entry.work >= tip_work_;
}

void Notifier::follow_nodes() {
  const std::scoped_lock lock(publishing_);
  if (state_.empty()) return;
  nodes_earlier_ =
      nodes_record_.emplace(state_ / "noticed-of-node", roster_->chain.genesis.hash()).stored();
}

void Notifier::owe_notices(bool hooks_too) {
  const std::scoped_lock lock(publishing_);
  for (Outlet* topic : {&hashes_, &headers_, &bodies_}) topic->is_owed = true;
  if (hooks_too) header_hook_.is_owed = tip_hooks_.is_owed = true;
}

void Notifier::repeat_last() {
  if (const ledger::Entry* last = last_told()) {
    if (hashes_.is_owed) publish_hash(last->hash);
    if (headers_.is_owed) publish_header(*last);
    if (header_hook_.is_owed) run_header_hook(*last);
  }
  if (bodies_.is_owed && last_body_) publish_body(last_body_);
  if (tip_hooks_.is_owed && tip_) run_tip_hooks(*tip_);
}

bool Notifier::on_nodes_tip(std::optional<NodesTip> tip) {
  const std::scoped_lock lock(publishing_);
  nodes_ = std::move(tip);
  if (!nodes_lead()) {
    repeat_last();
    return false;
  }
  ledger::Entry entry = nodes_->entry;
  publish_hash(entry.hash);
  // Any notice has pool software ask for work.
  if (nodes_->is_unreadable && !nodes_->block) repeat_last();
  const bool is_lacked =
      std::ranges::any_of(std::array{&headers_, &bodies_, &header_hook_, &tip_hooks_},
                          [&](const Outlet* outlet) { return outlet->lacks(entry.hash); });
  if (!is_lacked || !nodes_->block) return is_lacked;
  entry.header = nodes_->block->header();
  const ledger::Entry* last = last_told();
  if (nodes_record_ && (last == nullptr || entry.work > last->work)) nodes_record_->keep(entry);
  publish_header(entry);
  run_header_hook(entry);
  publish_body(nodes_->block);
  run_tip_hooks(entry);
  return false;
}

void Notifier::on_tip(const ledger::Entry& entry) {
  const std::scoped_lock lock(publishing_);
  on_tip_announced(entry);
  if (!newest_) newest_ = entry;  // The last run's tip is no news.
  publish_bodies_up_to(entry);
  tip_work_ = std::max(tip_work_, entry.work);
  if (!newest_whole_ || newest_whole_->work <= entry.work) newest_whole_ = entry;
  tip_ = entry;
  if (!is_outdone(entry)) run_tip_hooks(entry);
}

void Notifier::on_status(client::Status status) {
  if (status == client::Status::fresh) return;
  Hook::Variables variables = tip_variables(tip_);
  variables["TESSERA_STATE"] = to_string(status);
  variables["TESSERA_REASON"] = to_string(reason_);
  on_stale_.trigger(std::move(variables));
}

void Notifier::on_risk(const client::Risk& risk) {
  using enum client::Risk::Hold;
  const std::optional<client::Risk::Hold> before = std::exchange(hold_, risk.hold);
  if (before == hold_) return;
  // The status tells of the client's own troubles.
  const auto is_news = [](client::Risk::Hold hold) { return hold != none && hold != not_fresh; };
  if (is_news(before.value_or(none)) || is_news(risk.hold)) log_line("{}", to_string(risk));
  Hook::Variables variables = tip_variables(tip_);
  variables["TESSERA_HOLD"] = risk.hold != none ? to_string(risk.hold) : "";
  variables["TESSERA_SAFE_HEIGHT"] = std::to_string(risk.safe_height);
  variables["TESSERA_DARK_MINING_PERCENT"] =
      risk.dark_mining_percent ? std::to_string(*risk.dark_mining_percent) : "";
  on_risk_.trigger(std::move(variables));
}

void Notifier::on_route(client::Route route) {
  Hook::Variables variables = tip_variables(tip_);
  variables["TESSERA_VIA"] = to_string(route);
  on_route_.trigger(std::move(variables));
}

void Notifier::on_trouble(const runner::Trouble& trouble) {
  on_trouble_.trigger({{"TESSERA_KIND", std::string(to_string(trouble.kind))},
                       {"TESSERA_DETAIL", trouble.detail},
                       {"TESSERA_ENDED", trouble.ended ? "1" : "0"}});
}

void Notifier::on_resumed(const ledger::Work& work) {
  const std::scoped_lock lock(publishing_);
  tip_work_ = std::max(tip_work_, work);
  if (tip_work_ == ledger::Work{}) hold_ = client::Risk::Hold::none;  // The state is new.
  // Only now is the directory this process's own.
  if (!record_ && !state_.empty() && (hashes_.is_used || header_hook_.is_used))
    earlier_ = record_.emplace(state_ / "noticed", roster_->chain.genesis.hash()).stored();
  if (publisher_ && work > ledger::Work{}) publisher_->await_subscribers();
}

Hook::Variables Notifier::tip_variables(const std::optional<ledger::Entry>& tip) const {
  if (!tip) return {};
  Hook::Variables variables = variables_of(*tip);
  if (!blocks_.empty()) {
    variables["TESSERA_BLOCK"] = absolute(runner::block_file(blocks_, tip->hash)).string();
  }
  return variables;
}

}  // namespace tessera::notify

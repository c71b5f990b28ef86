#include "notify/notifier.h"

#include <deque>

#include "notify/publisher.h"

namespace tessera::notify {
namespace {

// Within the 10 s that Docker gives a program to stop.
constexpr Duration kTimeToFinish = 8s;

Hook::Variables variables_of(const ledger::Entry& entry) {
  return {{"TESSERA_HASH", entry.hash.hex()},
          {"TESSERA_HEIGHT", std::to_string(entry.height)},
          {"TESSERA_WORK", entry.work.hex()},
          {"TESSERA_PARENT", entry.header.parent.hex()},
          {"TESSERA_HEADER", to_hex(bytes_of(entry.header))}};
}

}  // namespace

Notifier::Notifier(const Options& options, const runner::Options& client)
    : blocks_(client.blocks),
      state_(options.on_header.empty() && options.zmq.empty() ? "" : client.state),
      roster_(client.roster),
      on_header_("--on-header", options.on_header, Hook::Runs::newest),
      on_tip_("--on-tip", options.on_tip, Hook::Runs::each),
      on_newest_tip_("--on-newest-tip", options.on_newest_tip, Hook::Runs::newest),
      on_stale_("--on-stale", options.on_stale, Hook::Runs::each),
      on_route_("--on-route", options.on_route, Hook::Runs::each),
      on_trouble_("--on-trouble", options.on_trouble, Hook::Runs::each) {
  if (!options.zmq.empty()) publisher_ = std::make_unique<Publisher>(options.zmq);
}

Notifier::~Notifier() {
  publisher_.reset();  // A successor may want its port meanwhile.
  const Instant deadline = monotonic_now() + kTimeToFinish;
  const auto hooks = {&on_header_, &on_tip_, &on_newest_tip_, &on_stale_, &on_route_, &on_trouble_};
  for (const Hook* hook : hooks) hook->announce_stop();
  for (Hook* hook : hooks) hook->drain(deadline);
}

bool Notifier::is_news(const ledger::Entry& entry) const {
  const std::scoped_lock lock(publishing_);
  return entry.work > tip_work_ && (!earlier_ || entry.work >= earlier_->work) &&
         (!newest_ || (entry.work >= newest_->work && entry.hash != newest_->hash));
}

void Notifier::publish_hash(const ledger::Hash& block) {
  publisher_->publish("hashblock", Bytes(block.bytes.rbegin(), block.bytes.rend()));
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
  for (const ledger::BlockPtr& block : chain)
    publisher_->publish("rawblock", block->bytes(), block);
}

void Notifier::on_tip_announced(const ledger::Entry& entry) {
  const std::scoped_lock lock(publishing_);
  if (!is_news(entry)) return;
  newest_ = entry;
  if (record_) record_->keep(entry);
  if (publisher_) {
    publish_hash(entry.hash);
    Bytes header;
    append_plain(header, entry.header);
    append_plain(header, entry.height);
    publisher_->publish("tipheader", header);
  }
  on_header_.trigger(variables_of(entry));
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

void Notifier::repeat_hash(const ledger::Hash& first) {
  const std::scoped_lock lock(publishing_);
  const ledger::Entry* last = last_told();
  if (publisher_ && (last != nullptr || tip_work_ == ledger::Work{}))
    publish_hash(last != nullptr ? last->hash : first);
}

void Notifier::repeat_header_hook() {
  const std::scoped_lock lock(publishing_);
  if (const ledger::Entry* last = last_told()) on_header_.trigger(variables_of(*last));
}

void Notifier::on_tip(const ledger::Entry& entry) {
  const std::scoped_lock lock(publishing_);
  on_tip_announced(entry);
  if (!newest_) newest_ = entry;  // The last run's tip is no news.
  publish_bodies_up_to(entry);
  tip_work_ = std::max(tip_work_, entry.work);
  if (!newest_whole_ || newest_whole_->work <= entry.work) newest_whole_ = entry;
  tip_ = entry;
  const Hook::Variables variables = tip_variables();
  on_newest_tip_.trigger(variables);
  on_tip_.trigger(variables);
}

void Notifier::on_status(client::Status status) {
  if (status == client::Status::fresh) return;
  Hook::Variables variables = tip_variables();
  variables["TESSERA_STATE"] = to_string(status);
  variables["TESSERA_REASON"] = to_string(reason_);
  on_stale_.trigger(std::move(variables));
}

void Notifier::on_route(client::Route route) {
  Hook::Variables variables = tip_variables();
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
  // Only now is the directory this process's own.
  if (!record_ && !state_.empty())
    earlier_ = record_.emplace(state_, roster_->chain.genesis.hash()).stored();
  if (publisher_ && work > ledger::Work{}) publisher_->await_subscribers();
}

Hook::Variables Notifier::tip_variables() const {
  if (!tip_) return {};
  Hook::Variables variables = variables_of(*tip_);
  if (!blocks_.empty()) {
    variables["TESSERA_BLOCK"] = absolute(runner::block_file(blocks_, tip_->hash)).string();
  }
  return variables;
}

}  // namespace tessera::notify

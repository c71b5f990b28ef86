#include "sim/hidden_line.h"

#include "model/pool_signs.h"
#include "sim/forger.h"
#include "sim/world.h"

namespace tessera::sim {

HiddenLine::HiddenLine(World& world, const ClientHost& pool, size_t number,
                       std::unique_ptr<transfer::Assembler> assembler)
    : world_(world),
      pool_(pool),
      number_(number),
      host_(world.network.add_host(fmt::format("h{}.{}", pool.index(), number), pool.spec().line)),
      port_(world.network, host_, {world.new_endpoint()}),
      meter_(world.scheduler, world.send_bounds, Sender::node, std::nullopt),
      assembler_(std::move(assembler)) {
  meter_.forward_to(port_);
}

client::HiddenAddress HiddenLine::start() {
  auto headers = std::make_shared<ledger::HeaderTree>(world_.blocks.params());
  for (const ledger::Header& header : headers_) headers->add(header, WallTime::max());
  return {address(), assembler_.get(), this, world_.roster, std::move(headers), memory_};
}

void HiddenLine::stop(client::Memory memory) {
  memory_ = std::move(memory);
  assembler_->stock() = {};
  known_.clear();
}

void HiddenLine::forget() {
  memory_ = {};
  headers_.clear();
  if (!pool_.spec().knows_prefix) return;
  for (const ledger::BlockPtr& block : world_.blocks.prefix()) headers_.push_back(block->header());
}

void HiddenLine::report(std::string what) {
  world_.observer.add({.kind = check::Record::Kind::exposed, .reason = std::move(what)}, pool_);
}

// A node may offer a relay a block that the relay has lost, but only one that it has heard of.
void HiddenLine::send(const wire::Endpoint& to, ByteView train, size_t stride) {
  const ByteView datagram = train.first(std::min(stride, train.size()));
  const Packet first{.bytes = {datagram.begin(), datagram.end()}};
  // Toward a serving port an epoch of 0 is only a reading of its clock.
  const bool to_relay = std::ranges::any_of(world_.roster->relays, [&](const auto& relay) {
    return std::ranges::count(relay.addresses, to) > 0;
  });
  if (to_relay && model::shows_a_pool(first.bytes)) report(model::kShownWhenHidden);
  if (const auto offer = sealed_message<wire::Offer>(first)) {
    const ledger::Header& header = offer->info.header;
    if (!sent_.contains(header.hash()) && std::ranges::count(headers_, header) == 0)
      report("a new block at a hidden address, and was not told");
  }
  meter_.send_train({to, 0}, train, stride);
}

void HiddenLine::expose(const ledger::Hash& block) {
  world_.trace.event("{} sends {}", world_.network.name(host_), brief(block));
  world_.observer.add({.kind = check::Record::Kind::left_hidden, .block = block, .seq = number_},
                      pool_);
  world_.observer.count("blocks that left from a hidden address");
  if (sent_.empty() && when_exposed) when_exposed();
  sent_.insert(block);
}

void HiddenLine::on_header(const ledger::Entry& entry) { headers_.push_back(entry.header); }

void HiddenLine::on_neighbours(const std::vector<wire::Endpoint>& known) {
  known_ = known;
  world_.observer.neighbours_changed(pool_);
}

void HiddenLine::on_announcement(const wire::Announcement& announcement) {
  world_.observer.client_heard(pool_, announcement, false);
}

}  // namespace tessera::sim

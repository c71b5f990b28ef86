#include "front/blocks.h"

namespace tessera::front {
namespace {

transfer::PreparedBlockPtr prepare(const feed::Block& block) {
  return std::make_shared<transfer::PreparedBlock>(
      block.info, ledger::Block::from_index({block.bytes.begin(), block.bytes.end()}, block.index));
}

}  // namespace

const ledger::BlockPtr& Blocks::add(const feed::Block& block) {
  if (blocks_.size() == feed::kBlocksAtHand) blocks_.pop_back();
  blocks_.push_front(prepare(block));
  blocks_.front()->bytes(wire::Part::body_repair);
  return blocks_.front()->block();
}

const transfer::PreparedBlockPtr& Blocks::find(const wire::BlockInfo& info) const {
  const auto found = std::ranges::find(blocks_, info, &transfer::PreparedBlock::info);
  assert(found != blocks_.end());
  return *found;
}

void Blocks::cache(const transfer::PreparedBlock& block, bool is_tip) {
  cache_.publish(*block.block(), block.bytes(wire::Part::sketch), is_tip,
                 block.bytes(wire::Part::body_repair));
}

void Blocks::publish(const feed::Publish& publish) { cache(*find(publish.block), publish.is_tip); }
void Blocks::publish(const feed::OldBlock& old) { cache(*prepare(old.block), false); }

transfer::ParcelPtr Blocks::parcel_of(const feed::Push& push) const {
  using transfer::CodedObject;
  const std::optional<wire::Manifest> manifest = wire::peek<wire::Manifest>(push.manifest);
  if (!manifest) return nullptr;
  const ledger::BlockPtr& block = find(manifest->info)->block();
  const auto head = std::make_shared<const Bytes>(push.head.begin(), push.head.end());
  return std::make_shared<transfer::Parcel>(transfer::Parcel{
      *manifest,
      {push.manifest.begin(), push.manifest.end()},
      {head->empty() ? nullptr : std::make_shared<CodedObject>(head, *head, manifest->head),
       std::make_shared<CodedObject>(block, block->bytes(), manifest->body)}});
}

std::optional<Arrival> Blocks::arrival_of(const feed::Tell& tell) const {
  if (tell.block.empty()) return std::nullopt;
  Arrival arrival{.prepared = find(tell.block.front()),
                  .parcel = parcel_of(tell.parcel),
                  .is_public = {tell.is_public.begin(), tell.is_public.end()}};
  for (Reader in(tell.novel); !in.rest().empty();) arrival.novel.add(in.get<wire::Range>());
  if (!tell.rival_at.empty()) arrival.rival_at = tell.rival_at.front();
  return arrival;
}

}  // namespace tessera::front

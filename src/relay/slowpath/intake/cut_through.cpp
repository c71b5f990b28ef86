#include "slowpath/intake/cut_through.h"

#include "transfer/coding/packer.h"

namespace tessera::slowpath {
namespace {

using Job = transfer::Fetcher::Job;

// Less is rebuilt in 0.2 ms.
constexpr uint32_t kLeastBodyBytes = 100'000;

Bytes with_token(ByteView payload, wire::DataHeader header, uint64_t token) {
  Bytes changed(payload.begin(), payload.end());
  header.token = token;
  Writer out(changed);
  wire::encode(out, header);
  return changed;
}

}  // namespace

CutThrough::CutThrough(Context& context, Mesh& mesh, transfer::Fetcher& fetcher)
    : context_(context),
      mesh_(mesh),
      fetcher_(fetcher),
      nobody_(std::make_shared<transfer::Source>(transfer::Source{
          {.outbox = this, .to_client = true}, std::make_shared<transfer::Line>()})),
      own_token_(transfer::push_token({.secret = context.keyring.pass_key()}, {})) {
  nobody_->usable = false;
}

bool CutThrough::knows(const ledger::Hash& block) const {
  return passer_of(block) || std::ranges::count(outgoing_, block, &Outgoing::block) > 0;
}

std::optional<wire::RelayId> CutThrough::passer_of(const ledger::Hash& block) const {
  const auto found = std::ranges::find(incoming_, block, &Incoming::block);
  return found != incoming_.end() ? std::optional(found->peer) : std::nullopt;
}

void CutThrough::on_pool_offer(const wire::Session& pool, const wire::BlockInfo& info) {
  const ledger::Hash block = info.header.hash();
  if (info.body_bytes < kLeastBodyBytes || knows(block)) return;
  // Whoever read the pool's token on the mesh could write to the pool's download here.
  const uint64_t token = transfer::push_token(pool, block);
  outgoing_.push_back({block, {info, wire::siphash(pool.secret, bytes_of(token))}, token});
}

void CutThrough::on_pool_upload(const wire::Session& pool, ByteView payload) {
  Reader in(payload);
  wire::DataHeader header;
  wire::decode(in, header);
  if (!in.ok()) return;
  for (Outgoing& push : outgoing_) {
    const bool is_split = header.part == wire::Split::kPart;
    if (push.room == 0 || transfer::push_token(pool, push.block) != push.pools_token ||
        header.token != (is_split ? transfer::Split::token_of(push.block) : push.pools_token))
      continue;
    if (!is_split && !std::exchange(push.has_data, true)) {
      const Duration each = context_.port.time_for(wire::kMaxDatagram * mesh_.peers().size());
      push.room = std::min<size_t>(push.room, kMostTime / std::max(each, Duration(1)));
      if (header.left >= push.room) {
        push.room = 0;
        return push.waiting.clear();
      }
    }
    --push.room;
    return push.waiting.push_back(with_token(payload, header, push.offer.token));
  }
}

void CutThrough::send(const Outgoing& push, Peer& peer, Instant now) {
  wire::Channel& channel = peer.channel();
  if (!push.offered) channel.send_twice(push.offer);
  transfer::TrainJoiner trains(*channel.outbox, channel.path);
  for (const Bytes& payload : push.waiting) {
    wire::DatagramBuffer buffer;
    Writer out(buffer);
    channel.begin(out, wire::Type::upload);
    out.write(payload);
    channel.end(out);
    trains.send(channel.path, out.written());
  }
  context_.port.charge(trains.wire_bytes(), now);
}

bool CutThrough::advance(Instant now) {
  bool sent = false;
  for (Outgoing& push : outgoing_) {
    if (!push.has_data || push.waiting.empty()) continue;
    for (auto& [id, peer] : mesh_.peers()) {
      if (peer.heard()) send(push, peer, now);
    }
    if (!std::exchange(push.offered, true)) context_.count("pushes_passed");
    push.waiting.clear();
    sent = true;
  }
  return sent;
}

void CutThrough::on_passed_offer(const wire::PassedOffer& offer, wire::RelayId peer, Instant now) {
  if (incoming_.full()) {
    fetcher_.cancel_if([&](const Job& job) {
      return owns(job) && job.download->hash() == incoming_.front().block;
    });
  }
  incoming_.push_back({offer.info.header.hash(), peer, offer.token});
  fetcher_.fetch_from_offerer(offer.info, incoming_.back().block, nobody_, {own_token_}, now);
}

bool CutThrough::on_peer_upload(ByteView payload, transfer::NamedSplits& of_pools, Instant now) {
  Reader in(payload);
  wire::DataHeader header;
  wire::decode(in, header);
  const auto push = std::ranges::find(incoming_, header.token, &Incoming::token);
  if (!in.ok() || push == incoming_.end()) return false;
  if (header.part == wire::Split::kPart)
    return of_pools.take(push->token,
                         with_token(payload, header, transfer::Split::token_of(push->block)));
  if (header.part > wire::Part::recipe_repair) return false;
  header.token = own_token_;
  for (const Job& job : fetcher_.jobs()) {
    if (owns(job) && job.download->hash() == push->block) job.download->on_data(header, in, now);
  }
  return true;
}

}  // namespace tessera::slowpath

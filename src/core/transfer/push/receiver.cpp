#include "transfer/push/receiver.h"

#include "transfer/coding/head.h"
#include "transfer/serve/transmission.h"

namespace tessera::transfer {
namespace {

using wire::Object;

constexpr ptrdiff_t kFewParents = 2;

bool is_large(const Cargo& cargo) { return cargo.layout.object_bytes > kLargeBytes; }

}  // namespace

Receiver::Receiver(Host& host, Lanes& lanes, Assembler& assembler, Fetcher& fetcher)
    : host_(host), lanes_(lanes), assembler_(assembler), fetcher_(fetcher) {
  fetcher.suppliers().pushed_until = std::bind_front(&Receiver::pushed_until, this);
  fetcher.suppliers().is_pushed = [&lanes](uint32_t bytes) {
    return lanes.bring(StripeLayout(bytes));
  };
}

Instant Receiver::busy_until() const {
  Instant until = kLongAgo;
  for (const Entry& entry : entries_) until = std::max(until, entry.inflow.stalls_at());
  return until;
}

// Null unless this leaf has taken one, and none of this block. Rivals with no head share too
// little.
const Receiver::Entry* Receiver::rival_body(const wire::BlockInfo& info) const {
  const Entry* rival = nullptr;
  for (const Entry& entry : entries_) {
    const Cargo& cargo = *entry.inflow.cargo();
    if (cargo.manifest.info == info || host_.pusher() != nullptr) return nullptr;
    if (cargo.object == Object::body && is_large(cargo) && cargo.manifest.head.bytes > 0 &&
        are_rivals(cargo.manifest.info.header, info.header))
      rival = &entry;
  }
  return rival;
}

// Null if there is no room.
Receiver::Entry* Receiver::open(const CargoPtr& cargo, Instant now) {
  const auto of_block = [&](const Entry& each) {
    return each.inflow.cargo()->block == cargo->block;
  };
  if (std::ranges::count_if(entries_, of_block) == kMostPerBlock) return nullptr;
  if (entries_.size() == kMostInflows) {
    const auto idlest = std::ranges::min_element(
        entries_, {}, [](const Entry& each) { return each.inflow.stalls_at(); });
    if (now < idlest->inflow.stalls_at()) return nullptr;
    entries_.erase(idlest);
  }
  entries_.push_back({{cargo, lanes_, assembler_, counters_, now}});
  news_ = true;
  return &entries_.back();
}

// Null if the stripe is of no use.
Receiver::Entry* Receiver::admit(Parent& parent, const wire::StripeFollows& follows, Instant now) {
  const auto claimed = wire::peek<wire::Manifest>(follows.manifest).value();
  for (Entry& entry : entries_) {
    const Cargo& cargo = *entry.inflow.cargo();
    if (cargo.object != follows.object || cargo.manifest.info != claimed.info) continue;
    if (cargo.manifest.of(cargo.object) == claimed.of(cargo.object)) return &entry;
    if (cargo.whole) return nullptr;
  }
  // A server can make a body from its block, but not a head.
  const Host::Use use = host_.use_of(claimed);
  const CargoPtr had = use == Host::Use::to_pass_on
                           ? host_.pusher()->find(claimed.info.header.hash(), follows.object)
                           : nullptr;
  if (use == Host::Use::none || (had && had->whole) ||
      follows.object != claimed.object_for(parent.told.terms.object) ||
      !takes(parent.told.terms, StripeLayout(claimed.of(follows.object).bytes)) ||
      claimed.of(follows.object).bytes > lanes_.terms().most_bytes ||
      checks_.free_at() > now + Inflow::kPatience)
    return nullptr;
  // Requests with a small lead are the quicker, unless a herd asks the same few holders.
  const bool herd = claimed.of(claimed.object_for(Object::head)).bytes > kLargeBytes;
  const auto has_most = [&](const Fetcher::Job& job) {
    const Download& download = *job.download;
    const uint32_t bytes = claimed.of(follows.object).bytes;
    const bool gets_on = !herd && now < download.last_progress() + kLaneBurst;
    return download.info() == claimed.info &&
           download.missing().bytes() < (gets_on ? bytes / 8 * 7 : bytes / 2);
  };
  if (host_.pusher() == nullptr && std::ranges::any_of(fetcher_.jobs(), has_most)) return nullptr;
  checks_.charge(1, now);
  if (!host_.verify(follows.manifest)) return nullptr;
  const auto cargo = std::make_shared<Cargo>(claimed, follows.manifest, follows.object);
  if (use == Host::Use::to_pass_on) pass_on(cargo, now);
  if (use == Host::Use::lacked) host_.fetch(claimed, parent.source, now);
  if (cargo->object == Object::body && rival_body(claimed.info) != nullptr) return nullptr;
  return cargo->whole ? nullptr : open(cargo, now);
}

void Receiver::on_follows(const Source& from, const wire::StripeFollows& follows, Instant now) {
  const ParentPtr parent = lanes_.parent_at(from);
  const auto claimed = wire::peek<wire::Manifest>(follows.manifest);
  if (!parent || !claimed) return;
  if (parent->told.lanes.empty()) parent->source->channel.send(parent->told);
  const bool has_stripe = follows.stripe < wire::kCodedStripes;
  Entry* entry = has_stripe ? admit(*parent, follows, now) : nullptr;
  news_ |= entry == nullptr || entry->handed_over ||
           entry->inflow.cargo()->layout.needed < StripeLayout::kMostNeeded;
  for (const Fetcher::Job& job : fetcher_.jobs()) {
    if (follows.holds_block && from.neighbour && !job.offerer &&
        job.download->info() == claimed->info)
      job.download->add_claim(parent->source, {}, now);
  }
  if (!has_stripe) return;
  if (entry != nullptr && entry->inflow.on_follows(parent, follows, now)) return;
  const uint64_t token =
      stripe_token(from.channel.session, *claimed, follows.object, follows.stripe);
  if (std::ranges::count(declined_, token) > 0) return;
  declined_.push_back(token);
  if (host_.is_new(claimed->info.header.hash())) parent->source->delivered = now;
  if (claimed->of(follows.object).bytes > kLargeBytes) {
    parent->source->channel.send(
        wire::AskStripe{claimed->info.header.hash(), follows.object, follows.stripe});
  }
}

bool Receiver::on_data(const Pieces& pieces, bool known_address) {
  if (pieces.header.token == 0) return false;
  for (Entry& entry : entries_) {
    if (entry.inflow.on_data(pieces, known_address)) return true;
  }
  if (std::ranges::count(declined_, pieces.header.token) == 0) return false;
  counters_.data_bytes += pieces.bytes.size();
  counters_.duplicate_bytes += pieces.bytes.size();
  return true;
}

// It gives the pusher both objects, each once something of it can be sent.
void Receiver::pass_on(const CargoPtr& cargo, Instant now) {
  Pusher* pusher = host_.pusher();
  if (pusher == nullptr) return;
  pusher->poke();
  if (cargo->whole || std::ranges::count(cargo->early, nullptr) < std::ssize(cargo->early))
    pusher->add(cargo, now);
  const ledger::BlockPtr block = host_.in_stock(cargo->block);
  if (!block) return;
  if (!std::exchange(cargo->holds_block, true) && cargo->object == Object::head && is_large(*cargo))
    pusher->on_block(*cargo, now);
  CargoPtr body = pusher->find(cargo->block, Object::body);
  if (!body) {
    body = cargo->object == Object::body
               ? cargo
               : std::make_shared<Cargo>(cargo->manifest, cargo->signed_manifest, Object::body);
  }
  body->holds_block = true;
  if (!body->whole) body->whole = assembler_.code_body(block, body->manifest.body);
  pusher->add(body, now);
}

void Receiver::on_growth(const CargoPtr& cargo, Instant now) {
  pass_on(cargo, now);
  for (Entry& entry : entries_) {
    const Cargo& other = *entry.inflow.cargo();
    if (cargo->whole && other.object == cargo->object &&
        other.manifest.info == cargo->manifest.info)
      entry.inflow.close(now);
  }
}

void Receiver::on_block(const ledger::Hash& block, Instant now) {
  for (Entry& entry : entries_) {
    const CargoPtr& cargo = entry.inflow.cargo();
    if (cargo->block != block) continue;
    if (is_large(*cargo)) last_whole_ = now;
    if (host_.pusher() == nullptr || cargo->object == Object::body) entry.inflow.close(now);
    pass_on(cargo, now);
  }
}

void Receiver::on_download_ended(const Download& download, bool stranded) {
  const uint32_t bytes = download.info().body_bytes;
  if (bytes <= StripeLayout::kBytesPerStripe || rival_body(download.info()) != nullptr) return;
  const bool pushed = std::ranges::any_of(entries_, [&](const Entry& entry) {
    const Cargo& cargo = *entry.inflow.cargo();
    return cargo.block == download.hash() && cargo.object == Object::body && entry.handed_over &&
           cargo.manifest.head.bytes > 0;
  });
  const bool queued = std::ranges::any_of(download.feeds(), [&](const Feed& feed) {
    return feed.source->reported >= download.started() && feed.source->wait > Inflow::kPatience;
  });
  // Distance and rogues cost lanes more than they cost requests.
  needed_a_body_ = (pushed || download.bytes_received() > bytes / 2) &&
                   (!stranded || queued || (pushed && lanes_.terms().object == Object::body));
}

void Receiver::hand_over(Entry& entry, Download& download, Instant now) {
  const Cargo& cargo = *entry.inflow.cargo();
  if (is_large(cargo) && !fetcher_.suppliers().first_in_line) download.note_herd();
  if (entry.inflow.open() && (cargo.object == Object::body || is_large(cargo))) {
    for (const Feed& feed : download.feeds()) {
      if (feed.state == Feed::State::holds) entry.inflow.on_claim(*feed.source, now);
    }
  }
  if (entry.has_sketch && download.wants_sketch()) entry.handed_over = false;
  if (now < entry.inflow.stalls_at() || std::exchange(entry.handed_over, true)) return;
  news_ = true;
  if (cargo.object == Object::head) {
    const auto head =
        cargo.whole ? parse_head(download.info(), cargo.whole->bytes()) : std::nullopt;
    // A few runs would save a body little, and share the blame with whoever sends wrong bytes.
    if (!head || (download.needs_whole_body() && cargo.layout.needed == 1)) return;
    entry.has_sketch = !head->sketch.empty();
    download.take_checked(wire::Part::sketch, 0, head->sketch, now);
    for (const Head::Run& run : head->runs)
      download.take_checked(wire::Part::body, run.offset, run.bytes, now);
    if (is_large(cargo) && lanes_.terms().passed_on == 0 && entry.holder_due == kLongAgo)
      entry.holder_due = now + Inflow::kPatience + lanes_.load(cargo.layout);
  } else if (cargo.whole) {
    download.take_checked(wire::Part::body, 0, cargo.whole->bytes(), now);
  } else {
    for (size_t stripe = 0; stripe < cargo.layout.needed; ++stripe) {
      const Range range = cargo.layout.range_of(stripe);
      if (const StripePtr& bytes = cargo.early.at(stripe))
        download.take_checked(wire::Part::body, range.begin, ByteView(*bytes).first(range.size()),
                              now);
    }
  }
}

Instant Receiver::pushed_until(Download& download, Instant now) {
  const Instant since = std::max(download.started(), last_whole_);
  const Instant limit = since + Inflow::kLimit;
  if (now >= limit) return kLongAgo;
  if (const Entry* rival = rival_body(download.info())) {
    download.note_herd();
    return std::min(limit, rival->inflow.stalls_at());
  }
  const StripeLayout body(download.info().body_bytes);
  const uint32_t lacking = download.wants_sketch() ? 0 : download.missing().bytes();
  // Less than a stripe is quicker asked for.
  const bool lacks_much = lacking > std::max(body.data_bytes(), lanes_.terms().least_bytes);
  const bool claimed = download.feeds().a_neighbour_holds();

  bool begun = false;
  for (const Entry& entry : entries_) {
    const Cargo& cargo = *entry.inflow.cargo();
    if (cargo.manifest.info != download.info()) continue;
    if (entry.has_sketch && download.wants_sketch()) return now + 1us;
    // Servers may have the block before they have all of a head of a few stripes.
    const bool of_use =
        cargo.layout.needed == 1 ? download.wants_sketch() || cargo.object == Object::body
        : is_large(cargo)        ? download.wants_sketch() || lacks_much
                                 : lacks_much && (cargo.object == Object::body || !claimed);
    if (now < entry.inflow.stalls_at() && of_use) return std::min(limit, entry.inflow.stalls_at());
    if (now < entry.holder_due && !claimed) return std::min(limit, entry.holder_due);
    begun = true;
  }
  // The sketch of a large block is a herd by itself.
  const bool awaits_sketch = download.wants_sketch() &&
                             download.info().sketch_bytes > std::max(StripeLayout::kBytesPerStripe,
                                                                     lanes_.terms().least_bytes);
  if (begun || !(lacks_much || awaits_sketch) || !lanes_.bring(body)) return kLongAgo;
  // One or two parents may well be late, and few have so few and a one-way path.
  const Suppliers& suppliers = fetcher_.suppliers();
  if (suppliers.stranded &&
      std::ranges::count_if(suppliers.neighbours, &Source::parent) <= kFewParents &&
      std::ranges::any_of(suppliers.relays, &Source::usable))
    return kLongAgo;
  // Requests that are bringing the body do not stop for lanes that have only just been granted.
  if (!host_.is_new(download.hash()) || download.bytes_received() > body.object_bytes / 4)
    return kLongAgo;
  if (lanes_.terms().object == Object::body && lacking > kLargeBytes) download.note_herd();
  if (busy(now)) return std::min(limit, busy_until());
  const Instant patience = since + Inflow::kPatience;
  // A large head is on its way before any neighbour has the block. A body may only then be made.
  if (!claimed) return patience + 2 * lanes_.load(body);
  return lanes_.terms().object == Object::body ? patience : last_whole_ + Inflow::kPatience;
}

Instant Receiver::advance(Instant now) {
  entries_.remove_if(
      [&](const Entry& each) { return now >= each.inflow.began() + 2 * Inflow::kLimit; });
  const Instant before = std::exchange(advanced_, now);
  Inflow::Running all;
  for (const Entry& entry : entries_) entry.inflow.count_running(all, now);
  for (Entry& entry : entries_) entry.inflow.share_line(all, now);
  // More questions would slow a late host further.
  const Duration late = now - std::min(now, due_);
  Instant next = kNever;
  for (Entry& entry : entries_) {
    if (late > Transmission::kBurst && entry.inflow.began() <= before && !entry.waits)
      entry.inflow.excuse(late);
    const auto is_ahead = [&](const Entry& other) {
      const Cargo& its = *other.inflow.cargo();
      return now < other.inflow.stalls_at() && its.layout.needed > 1 &&
             its.manifest.height < entry.inflow.cargo()->manifest.height;
    };
    if (entry.inflow.take_growth()) {
      entry.handed_over = false;
      on_growth(entry.inflow.cargo(), now);
    }
    const Cargo& cargo = *entry.inflow.cargo();
    bool wanted = is_large(cargo) || host_.pusher() != nullptr;
    for (const Fetcher::Job& job : fetcher_.jobs()) {
      if (job.offerer || job.download->info() != cargo.manifest.info) continue;
      hand_over(entry, *job.download, now);
      wanted |= job.pushed &&
                (cargo.object == Object::body || !job.download->feeds().a_neighbour_holds());
    }
    if (std::exchange(entry.waits, std::ranges::any_of(entries_, is_ahead)))
      entry.inflow.postpone(now - before);
    if (!entry.waits) next = std::min(next, entry.inflow.advance(wanted, now));
    if (now < entry.inflow.stalls_at()) next = std::min(next, entry.inflow.stalls_at());
  }
  due_ = std::max(next, now);
  return next;
}

}  // namespace tessera::transfer

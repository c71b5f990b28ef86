#include "slowpath/mesh/older_chain.h"

#include "transfer/tracking/header_pages.h"

namespace tessera::slowpath {
namespace {

using ledger::Header;
using ledger::HeaderTree;
using transfer::Stretch;

// After a failed write, for each header: nine minutes for a year's, which take 84 MB.
constexpr Duration kWritePause = 500us;

// The root's hash vouches for every header, by their links.
std::optional<HeaderTree> tree_of(ByteView headers, const ledger::ChainParams& params,
                                  const ledger::Hash& root) {
  HeaderTree tree(params);
  for (Reader reader(headers); reader.rest().size() >= sizeof(Header);) {
    const auto header = reader.get<Header>();
    if (tree.add(header, WallTime::max()) != ledger::HeaderVerdict::ok) break;
  }
  return tree.best()->hash == root ? std::optional(std::move(tree)) : std::nullopt;
}

}  // namespace

OlderChain::OlderChain(Context& context, const Inventory& inventory, transfer::Questions& questions)
    : context_(context),
      inventory_(inventory),
      questions_(questions),
      loading_(inventory.tree().root()->height > 0),
      writer_(1s + inventory.tree().root()->height * kWritePause) {
  if (!loading_) return;
  const auto kept = std::make_shared<std::optional<HeaderTree>>();
  context.host.run(
      Host::Worker::precheck,
      [kept, &host = context.host, params = inventory.tree().params(),
       root = inventory.tree().root()->hash] {
        *kept = tree_of(host.read_older_headers(), params, root);
      },
      [this, kept](Instant /*now*/) {
        tree_ = std::move(*kept);
        loading_ = false;
      });
}

void OlderChain::keep(Instant now) {
  writer_.advance(now, [&](const Host::OnWritten& done) {
    Bytes headers;
    for (ledger::Height height = 1; height <= inventory_.tree().root()->height; ++height)
      append_plain(headers, tree_->at_height(height, 0)->header);
    context_.host.keep(Host::Memo::older_headers, headers, done);
  });
}

void OlderChain::on_page(transfer::HolderId id, const wire::Headers& page) {
  if (stretch_ && id == reading_) stretch_->on_page(page);
}

// Returns when it may, if it does not.
Instant OlderChain::begin_reading(uint64_t heard, Instant now) {
  const uint64_t untried = heard & ~denied_by_;
  if (untried == 0 && now < retry_.recheck_at()) return retry_.recheck_at();
  const uint64_t from_next =
      std::rotr(untried != 0 ? untried : heard, static_cast<int>(reading_) + 1);
  reading_ = (reading_ + 1 + std::countr_zero(from_next)) % wire::kMaxRelays;
  const ledger::HeaderTree& own = inventory_.tree();
  const ledger::Height root = own.root()->height;
  stretch_.emplace(own.params(), ledger::Anchor::genesis(own.params()), root, root);
  return now;
}

Instant OlderChain::advance(uint64_t heard, Instant now) {
  const ledger::Entry& root = *inventory_.tree().root();
  keep(now);
  if (loading_ || writer_.writing()) last_progress_ = now;
  heard &= ~(uint64_t{1} << context_.identity.id);
  if (tree_ || loading_ || root.height == 0) return kNever;
  if (!questions_.holders().contains(reading_)) stretch_.reset();
  if (!stretch_) return heard == 0 ? kNever : begin_reading(heard, now);
  const ledger::Height before = stretch_->tree().best()->height;
  const Instant due = stretch_->advance(reading_, questions_, now, WallTime::max());
  if (stretch_->tree().best()->height > before) last_progress_ = now;
  if (stretch_->state() == Stretch::State::running) return due;
  if (stretch_->tree().best()->hash == root.hash) {
    tree_ = std::move(stretch_->tree());
    writer_.on_changed();
  } else if (!stretch_->has_timed_out()) {
    denied_by_ |= uint64_t{1} << reading_;
  }
  stretch_.reset();
  retry_.on_asked(now);
  return now;
}

std::string OlderChain::incomplete_because(uint64_t peers) const {
  if (!writer_.failure().empty()) return writer_.failure();
  const bool may_come =
      !tree_ && inventory_.tree().root()->height > 0 && (peers & ~denied_by_) != 0;
  return may_come || !writer_.is_durable() ? "it is getting the headers below its snapshot" : "";
}

// Each height's entries are added in the order of the relay's own tree, so cursors mean the same.
const ledger::HeaderTree* OlderChain::tree_for(ledger::Height from) {
  const ledger::HeaderTree& own = inventory_.tree();
  const ledger::Height root = own.root()->height;
  if (!tree_ || from > root) return nullptr;
  for (ledger::Height height = root + 1; height <= from + transfer::kHeadersPerReply; ++height) {
    for (size_t i = 0; const ledger::Entry* entry = own.at_height(height, i); ++i) {
      if (tree_->find(entry->hash) == nullptr) tree_->add_checked(entry->header, entry->hash);
    }
  }
  return &*tree_;
}

}  // namespace tessera::slowpath

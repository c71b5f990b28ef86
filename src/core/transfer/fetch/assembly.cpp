#include "transfer/fetch/assembly.h"

#include "transfer/coding/page.h"

namespace tessera::transfer {
namespace {

using wire::Part;

// A wrong byte among those that a sketch leaves spoils every segment. If a stranger may have sent
// it, the sketch is tried so many times before the whole body is fetched.
constexpr uint8_t kMostSketches = 4;

}  // namespace

Assembly::Assembly(const wire::BlockInfo& info, Assembler& assembler)
    : info_(info),
      assembler_(assembler),
      body_(assembler, info, Part::body),
      novel_({0, info.body_bytes}) {
  reconsider_sketch();
}

bool Assembly::reconsider_sketch() {
  if (followed_) {
    recipe_ = std::exchange(followed_, std::nullopt);
    changed_ = true;
  }
  if (sketch_ || (filled_ && recipe_) || failures_ > 0 || !assembler_.wants_sketch(info_))
    return false;
  if (body_.missing().bytes() < info_.body_bytes / 2) return false;
  sketch_.emplace(assembler_, info_, Part::sketch);
  ++revision_;
  return true;
}

void Assembly::expect_recipe(uint32_t bytes) {
  if (bytes / 2 <= info_.body_bytes && failures_ == 0) recipe_.emplace(bytes);
}

// The part that these bytes belong to or repair; null if it is not needed.
PartialPart* Assembly::partial_of(Part part) {
  if (part == Part::body || part == Part::body_repair) return &body_;
  auto& partial = part == Part::sketch || part == Part::sketch_repair ? sketch_ : recipe_;
  return partial ? &*partial : nullptr;
}

const RangeSet& Assembly::missing(Part part) const {
  static const RangeSet nothing;
  if (part == Part::body) return body_.missing();
  return part == Part::sketch && sketch_ ? sketch_->missing() : nothing;
}

uint32_t Assembly::write(Writer writer, bool stranger, Part part, uint32_t offset, ByteView bytes) {
  PartialPart* partial = partial_of(part);
  const bool repair =
      part == Part::body_repair || part == Part::sketch_repair || part == Part::recipe_repair;
  // Repair data would make its writer one of every segment's.
  if (partial == nullptr || (repair && failures_ > 0)) return 0;
  const uint32_t fresh =
      repair ? partial->write_repair(offset, bytes) : partial->write(offset, bytes);
  if (fresh == 0) return 0;
  if (writer >= writers_.size()) writers_.resize(writer + 1);
  const Range range{offset, offset + static_cast<uint32_t>(bytes.size())};
  writers_[writer].wrote |= part == Part::body          ? segments_of(info_.body_bytes, range)
                            : part == Part::body_repair ? Segments{}
                                                        : kAllSegments;
  writers_[writer].repairs |= part == Part::body_repair;
  writers_[writer].fills |= part != Part::body && part != Part::body_repair;
  writers_[writer].stranger = stranger;
  changed_ = true;
  return fresh;
}

void Assembly::reserve(Segments segments, Writer writer) {
  Segments mixed = 0;
  for (Writer other = 0; other < writers_.size(); ++other)
    mixed |= other != writer ? writers_[other].wrote & segments & ~checked_ : 0;
  if (mixed == 0) return;
  for (Contribution& each : writers_) each.wrote &= ~mixed;
  for_each_segment(mixed,
                   [&](size_t index) { body_.reopen(segment_range(info_.body_bytes, index)); });
  examined_ &= ~mixed;
  ++revision_;
}

void Assembly::reopen_ranges(Segments segments) {
  for_each_segment(segments, [&](size_t index) {
    const Range segment = segment_range(info_.body_bytes, index);
    if (!filled_) return body_.reopen(segment);
    novel_.for_each_within(segment, [&](Range range) { body_.reopen(range); });
  });
  for (Contribution& each : writers_)
    each.wrote &= each.fills && filled_ ? kAllSegments : ~segments;
  examined_ &= ~segments;
  ++revision_;
}

void Assembly::forget(Writer writer) { reopen_ranges(writers_.at(writer).wrote & ~checked_); }

Segments Assembly::written_by_strangers() const {
  Segments segments = 0;
  for (const Contribution& each : writers_) segments |= each.stranger ? each.wrote : 0;
  return segments;
}

void Assembly::on_filled(RangeSet unknown) {
  novel_ = std::move(unknown);
  body_.keep_missing_only(novel_);
  body_.restore();
  sketch_.reset();
  examined_ = checked_ = 0;  // What it gave was written over whatever was there.
  filled_ = true;
  ++revision_;
}

// Returns the whole segments that do not match their digests.
Segments Assembly::check_segments() {
  const Segments whole = ~segments_of(info_.body_bytes, body_.missing());
  for_each_segment(whole & ~std::exchange(examined_, whole), [&](size_t index) {
    if (assembler_.segment_matches(info_, body_.buffer(), index)) checked_ |= segment_bit(index);
  });
  return whole & ~checked_;
}

Assembly::Failure Assembly::blame(Segments bad) const {
  Failure failure{bad, (written_by_strangers() & bad) != 0};
  for (Writer writer = 0; writer < writers_.size(); ++writer) {
    Segments alone = writers_[writer].wrote & bad;
    for (Writer other = 0; other < writers_.size(); ++other)
      alone &= other != writer ? ~writers_[other].wrote : kAllSegments;
    // A true sketch may fill a body wrongly by chance, which must not cost a client its relay.
    if (alone != 0 && (!filled_ || writers_[writer].stranger)) failure.liars.push_back(writer);
    if ((writers_[writer].wrote & bad) != 0 && !writers_[writer].fills)
      failure.suspects.push_back(writer);
  }
  if (!failure.liars.empty()) failure.suspects = failure.liars;
  const auto is_strange_fill = [](const Contribution& each) { return each.fills && each.stranger; };
  failure.keeps_fill = filled_ && bad != 0 && (bad & ~written_by_strangers()) == 0 &&
                       (bad & refetched_[1]) == 0 &&
                       std::ranges::none_of(writers_, is_strange_fill);
  return failure;
}

Assembly::Failure Assembly::fail(Segments bad) {
  Failure failure = blame(bad);
  if (failure.keeps_fill) {
    refetched_[1] |= refetched_[0] & bad;
    refetched_[0] |= bad;
    failures_ = std::max<uint8_t>(failures_, 1);
    followed_.reset();
    reopen_ranges(bad);
    return failure;
  }
  // Without a sketch, the segments that are not whole yet are in no more doubt than before.
  const Segments again = filled_ ? static_cast<Segments>(~checked_) : bad;
  for_each_segment(again,
                   [&](size_t index) { body_.reopen(segment_range(info_.body_bytes, index)); });
  for (Contribution& each : writers_) {
    each.wrote &= ~(again | checked_);
    each.fills = false;
  }
  examined_ = checked_;
  failures_ += failures_ < kMostSketches ? 1 : 0;
  sketch_.reset();
  recipe_.reset();
  followed_.reset();
  if (std::exchange(filled_, false) && failure.by_stranger && failures_ < kMostSketches &&
      info_.sketch_bytes > 0)
    sketch_.emplace(assembler_, info_, Part::sketch);
  ++revision_;
  return failure;
}

std::optional<Assembly::Failure> Assembly::advance() {
  if (!std::exchange(changed_, false) || block_) return std::nullopt;
  // What is restored is made of all that has been written. A push may bring the whole body.
  if (const Segments lacking = segments_of(info_.body_bytes, body_.missing()); body_.restore()) {
    for (Contribution& each : writers_)
      each.wrote |= each.repairs || (each.wrote & ~checked_) != 0 ? lacking : 0;
    ++revision_;
  }
  if (recipe_ && !body_.complete()) {
    recipe_->restore();
    if (recipe_->complete()) {
      auto unknown = assembler_.follow(info_, recipe_->buffer().bytes(), body_.buffer());
      followed_ = std::exchange(recipe_, std::nullopt);
      if (unknown) on_filled(std::move(*unknown));
    }
  }
  if (sketch_ && !body_.complete()) {
    revision_ += sketch_->restore() ? 1 : 0;
    if (!sketch_->complete()) return std::nullopt;
    on_filled(assembler_.fill(info_, sketch_->buffer(), body_.buffer()));
    // A true sketch gives the header at least.
    if (novel_.bytes() == info_.body_bytes && written_by_strangers() != 0)
      return fail(kAllSegments);
  }
  if (body_.complete()) {
    ledger::ParsedBlock parsed = assembler_.finish(info_, body_.buffer());
    block_ = std::move(parsed.block);
    if (block_) return std::nullopt;
    fault_ = parsed.fault;
    return fail(check_segments());
  }
  const Segments doubtful = written_by_strangers();
  // A page has no digests.
  if (doubtful == 0 || is_page(info_.header)) return std::nullopt;
  const Segments bad = check_segments();
  return (bad & doubtful) != 0 ? std::optional(fail(bad)) : std::nullopt;
}

}  // namespace tessera::transfer

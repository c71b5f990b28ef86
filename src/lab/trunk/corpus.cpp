#include "trunk/corpus.h"

#include "model/dice.h"

namespace tessera::trunk {
namespace {

// One offset in 32 is an anchor, by its own next 8 bytes, so the corpus and a datagram agree on
// which. A transaction of 250 bytes then has none once in a thousand times.
constexpr int kAnchorBits = 5;
// An anchor is looked up by so many bytes, since transactions have shorter runs in common.
constexpr size_t kKeyBytes = 32;

// The short form is a series of these, each followed by its literal bytes.
struct Step {
  uint16_t literal = 0;
  uint16_t copied = 0;  // after those
  uint32_t from = 0;
};

uint64_t word_at(const uint8_t* bytes) {
  uint64_t word = 0;
  std::memcpy(&word, bytes, sizeof word);
  return word;
}

bool is_anchor(const uint8_t* bytes) {
  return word_at(bytes) * 0x9e37'79b9'7f4a'7c15 >> (64 - kAnchorBits) == 1;
}

size_t common_start(ByteView a, ByteView b) {
  const size_t most = std::min(a.size(), b.size());
  size_t same = 0;
  while (same + sizeof(uint64_t) <= most && word_at(&a[same]) == word_at(&b[same]))
    same += sizeof(uint64_t);
  while (same < most && a[same] == b[same]) ++same;
  return same;
}

}  // namespace

Corpus::Corpus(std::span<const ByteView> texts) {
  for (const ByteView text : texts) {
    if (text_.size() + text.size() <= kMostBytes) append(text_, text);
  }
  anchors_.resize(std::bit_ceil(2 * (text_.size() >> kAnchorBits) + 1));
  for (size_t at = 0; at + kKeyBytes <= text_.size(); ++at) {
    if (is_anchor(&text_[at])) anchors_[slot_of(&text_[at])] = at;
  }
}

uint64_t Corpus::digest() const {
  return std::hash<std::string_view>()({reinterpret_cast<const char*>(text_.data()), text_.size()});
}

size_t Corpus::slot_of(const uint8_t* key) const {
  uint64_t hash = 0;
  for (size_t at = 0; at < kKeyBytes; at += sizeof hash)
    hash = model::scramble(hash + word_at(key + at));
  return hash & (anchors_.size() - 1);
}

void Corpus::shorten(ByteView bytes, Bytes& out) const {
  assert(bytes.size() <= UINT16_MAX);
  size_t done = 0;
  const auto put = [&](size_t begin, size_t end, size_t from) {
    append_plain(out, Step{static_cast<uint16_t>(begin - done), static_cast<uint16_t>(end - begin),
                           static_cast<uint32_t>(from)});
    append(out, bytes.subspan(done, begin - done));
    done = end;
  };
  for (size_t at = 0; at + kKeyBytes <= bytes.size(); at = std::max(at + 1, done)) {
    if (!is_anchor(&bytes[at])) continue;
    size_t from = anchors_[slot_of(&bytes[at])];
    const size_t same = common_start(bytes.subspan(at), ByteView(text_).subspan(from));
    if (same < kKeyBytes) continue;
    size_t begin = at;
    for (; begin > done && from > 0 && bytes[begin - 1] == text_[from - 1]; --from) --begin;
    put(begin, at + same, from);
  }
  if (done < bytes.size()) put(bytes.size(), bytes.size(), 0);
}

bool Corpus::expand(ByteView short_form, ByteSpan out) const {
  for (Reader in(short_form); !in.finished();) {
    const auto step = in.get<Step>();
    const ByteView literal = in.take(step.literal);
    if (!in.ok() || literal.size() + step.copied > out.size() ||
        size_t{step.from} + step.copied > text_.size())
      return false;
    out = copy_bytes(ByteView(text_).subspan(step.from, step.copied), copy_bytes(literal, out));
  }
  return out.empty();
}

}  // namespace tessera::trunk

#include "ledger/hash_batch.h"

#define OPENSSL_SUPPRESS_DEPRECATED
#include <openssl/sha.h>
#ifdef __x86_64__
#include <cpuid.h>
#include <immintrin.h>
#endif

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <utility>

namespace tessera::ledger {
namespace {

constexpr size_t kChunkBytes = SHA256_CBLOCK;
using Chunk = std::array<uint8_t, kChunkBytes>;

// A state is kept as the hash that it would be if the message ended there.
constexpr Hash kStart{{0x6a, 0x09, 0xe6, 0x67, 0xbb, 0x67, 0xae, 0x85, 0x3c, 0x6e, 0xf3,
                       0x72, 0xa5, 0x4f, 0xf5, 0x3a, 0x51, 0x0e, 0x52, 0x7f, 0x9b, 0x05,
                       0x68, 0x8c, 0x1f, 0x83, 0xd9, 0xab, 0x5b, 0xe0, 0xcd, 0x19}};

struct Stream {
  Hash state = kStart;
  const uint8_t* next = nullptr;
};
constexpr size_t kLanes = 16;

void compress_in_turn(std::span<Stream> streams, size_t chunks) {
  for (auto& [state, next] : streams) {
    SHA256_CTX context;
    for (size_t i = 0; i < std::size(context.h); ++i)
      context.h[i] = boost::endian::load_big_u32(&state.bytes[4 * i]);
    for (size_t i = 0; i < chunks; ++i, next += kChunkBytes) SHA256_Transform(&context, next);
    for (size_t i = 0; i < std::size(context.h); ++i)
      boost::endian::store_big_u32(&state.bytes[4 * i], context.h[i]);
  }
}

#ifdef __x86_64__
// NOLINTBEGIN(portability-simd-intrinsics,*-avoid-c-arrays): std::array drops a vector's alignment.
constexpr std::array<uint32_t, 64> kRoundConstants{
    0x428a2f98, 0x71374491, 0xb5c0fbcf, 0xe9b5dba5, 0x3956c25b, 0x59f111f1, 0x923f82a4, 0xab1c5ed5,
    0xd807aa98, 0x12835b01, 0x243185be, 0x550c7dc3, 0x72be5d74, 0x80deb1fe, 0x9bdc06a7, 0xc19bf174,
    0xe49b69c1, 0xefbe4786, 0x0fc19dc6, 0x240ca1cc, 0x2de92c6f, 0x4a7484aa, 0x5cb0a9dc, 0x76f988da,
    0x983e5152, 0xa831c66d, 0xb00327c8, 0xbf597fc7, 0xc6e00bf3, 0xd5a79147, 0x06ca6351, 0x14292967,
    0x27b70a85, 0x2e1b2138, 0x4d2c6dfc, 0x53380d13, 0x650a7354, 0x766a0abb, 0x81c2c92e, 0x92722c85,
    0xa2bfe8a1, 0xa81a664b, 0xc24b8b70, 0xc76c51a3, 0xd192e819, 0xd6990624, 0xf40e3585, 0x106aa070,
    0x19a4c116, 0x1e376c08, 0x2748774c, 0x34b0bcb5, 0x391c0cb3, 0x4ed8aa4a, 0x5b9cca4f, 0x682e6ff3,
    0x748f82ee, 0x78a5636f, 0x84c87814, 0x8cc70208, 0x90befffa, 0xa4506ceb, 0xbef9a3f7, 0xc67178f2};

__m128i load(const void* from) { return _mm_loadu_si128(static_cast<const __m128i*>(from)); }
void store(__m128i value, void* to) { _mm_storeu_si128(static_cast<__m128i*>(to), value); }

// FIPS 180-4's working variables, in the instructions' order, and the last 16 words of its
// schedule.
struct Rounds {
  __m128i abef;
  __m128i cdgh;
  __m128i words[4];

  [[gnu::target("sha,ssse3"), gnu::always_inline]] void take_four(size_t step,
                                                                  const uint8_t* chunk) {
    __m128i& now = words[step % 4];
    if (step < 4) {
      now = _mm_shuffle_epi8(load(chunk + 16 * step),
                             _mm_set_epi64x(0x0c0d0e0f08090a0b, 0x0405060700010203));
    } else {
      const __m128i last = words[(step + 3) % 4];
      now = _mm_add_epi32(_mm_sha256msg1_epu32(now, words[(step + 1) % 4]),
                          _mm_alignr_epi8(last, words[(step + 2) % 4], 4));
      now = _mm_sha256msg2_epu32(now, last);
    }
    const __m128i sum = _mm_add_epi32(now, load(&kRoundConstants[4 * step]));
    cdgh = _mm_sha256rnds2_epu32(cdgh, abef, sum);
    abef = _mm_sha256rnds2_epu32(abef, cdgh, _mm_unpackhi_epi64(sum, sum));
  }
};

[[gnu::target("sha,ssse3")]] void compress_two(std::span<Stream, 2> streams, size_t chunks) {
  const __m128i backwards = _mm_set_epi64x(0x0001020304050607, 0x08090a0b0c0d0e0f);
  Rounds rounds[2]{};
#pragma GCC unroll 2
  for (size_t i = 0; i < 2; ++i) {
    const __m128i abcd = _mm_shuffle_epi8(load(streams[i].state.bytes.data()), backwards);
    const __m128i efgh = _mm_shuffle_epi8(load(&streams[i].state.bytes[16]), backwards);
    rounds[i].abef = _mm_unpackhi_epi64(efgh, abcd);
    rounds[i].cdgh = _mm_unpacklo_epi64(efgh, abcd);
  }
  for (; chunks > 0; --chunks) {
    const Rounds before[2]{rounds[0], rounds[1]};
#pragma GCC unroll 16
    for (size_t step = 0; step < 16; ++step) {
      rounds[0].take_four(step, streams[0].next);
      rounds[1].take_four(step, streams[1].next);
    }
#pragma GCC unroll 2
    for (size_t i = 0; i < 2; ++i) {
      rounds[i].abef = _mm_add_epi32(rounds[i].abef, before[i].abef);
      rounds[i].cdgh = _mm_add_epi32(rounds[i].cdgh, before[i].cdgh);
      streams[i].next += kChunkBytes;
    }
  }
#pragma GCC unroll 2
  for (size_t i = 0; i < 2; ++i) {
    store(_mm_shuffle_epi8(_mm_unpackhi_epi64(rounds[i].cdgh, rounds[i].abef), backwards),
          streams[i].state.bytes.data());
    store(_mm_shuffle_epi8(_mm_unpacklo_epi64(rounds[i].cdgh, rounds[i].abef), backwards),
          &streams[i].state.bytes[16]);
  }
}

// One word of each stream.
using Words [[gnu::vector_size(kLanes * sizeof(uint32_t))]] = uint32_t;

// From sixteen words of each stream to one word of every stream, and back.
[[gnu::target("avx512bw"), gnu::always_inline]] inline void transpose(Words (&rows)[kLanes]) {
#pragma GCC unroll 4
  for (size_t step = 0; step < 4; ++step) {
    Words mixed[kLanes];
#pragma GCC unroll 8
    for (size_t i = 0; i < 8; ++i) {
      mixed[2 * i] = __builtin_shufflevector(rows[i], rows[i + 8], 0, 16, 1, 17, 2, 18, 3, 19, 4,
                                             20, 5, 21, 6, 22, 7, 23);
      mixed[2 * i + 1] = __builtin_shufflevector(rows[i], rows[i + 8], 8, 24, 9, 25, 10, 26, 11, 27,
                                                 12, 28, 13, 29, 14, 30, 15, 31);
    }
#pragma GCC unroll 16
    for (size_t i = 0; i < kLanes; ++i) rows[i] = mixed[i];
  }
}

[[gnu::target("avx512bw"), gnu::always_inline]] inline Words byte_swapped(__m512i words) {
  const __m512i order = _mm512_set4_epi32(0x0c0d0e0f, 0x08090a0b, 0x04050607, 0x00010203);
  return reinterpret_cast<Words>(_mm512_shuffle_epi8(words, order));
}

// The exclusive or of these rotations to the right.
template <int... kBits>
[[gnu::target("avx512bw"), gnu::always_inline]] inline Words rotations(Words words) {
  return ((words >> kBits | words << (32 - kBits)) ^ ...);
}

// Lanes beyond the last stream repeat it.
[[gnu::target("avx512bw")]] void compress_sixteen(std::span<Stream> streams, size_t chunks) {
  constexpr __mmask16 kStateWords = 0xff;
  const uint8_t* starts[kLanes];
  Words state[kLanes];
  for (size_t i = 0; i < kLanes; ++i) {
    const Stream& stream = streams[std::min(i, streams.size() - 1)];
    starts[i] = stream.next;
    state[i] = byte_swapped(_mm512_maskz_loadu_epi32(kStateWords, &stream.state));
  }
  transpose(state);
  for (size_t at = 0; at < chunks * kChunkBytes; at += kChunkBytes) {
    Words words[kLanes];
#pragma GCC unroll 16
    for (size_t i = 0; i < kLanes; ++i) {
      words[i] = byte_swapped(_mm512_loadu_si512(starts[i] + at));
      __builtin_prefetch(starts[i] + std::min(at + 4 * kChunkBytes, chunks * kChunkBytes));
    }
    transpose(words);
    Words working[8]{state[0], state[1], state[2], state[3],
                     state[4], state[5], state[6], state[7]};
    auto& [a, b, c, d, e, f, g, h] = working;
#pragma GCC unroll 64
    for (size_t round = 0; round < 64; ++round) {
      Words& word = words[round % 16];
      if (round >= 16) {
        const Words old = words[(round + 1) % 16];
        const Words recent = words[(round + 14) % 16];
        word += (rotations<7, 18>(old) ^ old >> 3) + words[(round + 9) % 16] +
                (rotations<17, 19>(recent) ^ recent >> 10);
      }
      const Words sum =
          h + kRoundConstants[round] + word + (((f ^ g) & e) ^ g) + rotations<6, 11, 25>(e);
      const Words next = sum + (rotations<2, 13, 22>(a) + ((a & b) | (c & (a | b))));
#pragma GCC unroll 7
      for (size_t i = 7; i > 0; --i) working[i] = working[i - 1];
      e += sum;
      a = next;
    }
#pragma GCC unroll 8
    for (size_t i = 0; i < 8; ++i) state[i] += working[i];
  }
  transpose(state);
  for (size_t i = 0; i < streams.size(); ++i) {
    const Words bytes = byte_swapped(reinterpret_cast<__m512i>(state[i]));
    std::memcpy(streams[i].state.bytes.data(), &bytes, sizeof(Hash));
    streams[i].next += chunks * kChunkBytes;
  }
}
// NOLINTEND(portability-simd-intrinsics,*-avoid-c-arrays)

bool has_sha_instructions() {
  unsigned features = 0;
  unsigned other = 0;
  return __get_cpuid_count(7, 0, &other, &features, &other, &other) != 0 &&
         (features & bit_SHA) != 0;
}
#endif

// Takes so many chunks of each stream. There are at most kLanes.
void compress(std::span<Stream> streams, size_t chunks) {
#ifdef __x86_64__
  // Sixteen take as long as four pairs.
  if (streams.size() > kLanes / 2 && __builtin_cpu_supports("avx512bw"))
    return compress_sixteen(streams, chunks);
  static const bool in_pairs = has_sha_instructions();
  for (; in_pairs && streams.size() >= 2; streams = streams.subspan(2))
    compress_two(streams.first<2>(), chunks);
#endif
  compress_in_turn(streams, chunks);
}

// Pads a message of this size, whose last `size % 64` bytes begin `end`. The rest of that must be
// zero. Returns how many chunks it fills.
size_t pad(ByteSpan end, size_t size) {
  end[size % kChunkBytes] = 0x80;
  const size_t chunks = size % kChunkBytes + sizeof(uint64_t) < kChunkBytes ? 1 : 2;
  boost::endian::store_big_u64(&end[chunks * kChunkBytes - sizeof(uint64_t)], 8 * uint64_t{size});
  return chunks;
}

// A message's whole chunks are read where they are, and then a padded copy of its end.
struct Reading {
  Hash* hash = nullptr;
  size_t chunks = 0;  // that follow at the stream's place
  size_t end_chunks = 0;
  std::array<uint8_t, 2 * kChunkBytes> end{};

  void begin(ByteView message, Hash& result) {
    hash = &result;
    chunks = message.size() / kChunkBytes;
    end = {};
    copy_bytes(message.subspan(chunks * kChunkBytes), end);
    end_chunks = pad(end, message.size());
  }
};

// Replaces each state by its own hash.
void hash_again(std::span<Stream> streams) {
  std::array<Chunk, kLanes> chunks;
  for (size_t i = 0; i < streams.size(); ++i) {
    chunks[i] = {};
    copy_bytes(streams[i].state.bytes, chunks[i]);
    pad(chunks[i], sizeof(Hash));
    streams[i] = {.next = chunks[i].data()};
  }
  compress(streams, 1);
}

}  // namespace

void sha256_each(std::span<const ByteView> messages, std::span<Hash> hashes) {
  assert(messages.size() == hashes.size());
  std::array<Stream, kLanes> streams;
  std::array<Reading, kLanes> all;  // These stay in place, since the streams point into them.
  std::array<Reading*, kLanes> readings{};
  size_t begun = 0;
  const auto begin_next = [&](size_t lane) {
    streams[lane] = {.next = messages[begun].data()};
    readings[lane]->begin(messages[begun], hashes[begun]);
    ++begun;
  };
  size_t lanes = std::min(messages.size(), kLanes);
  for (size_t lane = 0; lane < lanes; ++lane) {
    readings[lane] = &all[lane];
    begin_next(lane);
  }
  while (lanes > 0) {
    const size_t chunks =
        std::ranges::min(std::span(readings).first(lanes), {}, &Reading::chunks)->chunks;
    if (chunks > 0) compress(std::span(streams).first(lanes), chunks);
    for (size_t lane = lanes; lane-- > 0;) {
      Reading& reading = *readings[lane];
      reading.chunks -= chunks;
      if (reading.chunks > 0) continue;
      reading.chunks = std::exchange(reading.end_chunks, 0);
      streams[lane].next = reading.end.data();
      if (reading.chunks > 0) continue;
      *reading.hash = streams[lane].state;
      if (begun < messages.size()) {
        begin_next(lane);
      } else {
        streams[lane] = streams[--lanes];
        readings[lane] = readings[lanes];
      }
    }
  }
}

void sha256d_each(std::span<const ByteView> messages, std::span<Hash> hashes) {
  sha256_each(messages, hashes);
  std::array<Stream, kLanes> lanes;
  for (size_t first = 0; first < hashes.size(); first += kLanes) {
    const std::span streams = std::span(lanes).first(std::min(kLanes, hashes.size() - first));
    for (size_t i = 0; i < streams.size(); ++i) streams[i].state = hashes[first + i];
    hash_again(streams);
    std::ranges::transform(streams, &hashes[first], &Stream::state);
  }
}

std::span<Hash> merkle_parents(std::span<Hash> level) {
  assert(!level.empty());
  const std::array twice{level.back(), level.back()};
  const auto pair = [&](size_t index) {
    return 2 * index + 1 < level.size() ? bytes_of(level[2 * index]).data()
                                        : bytes_of(twice).data();
  };
  Chunk padding{};
  pad(padding, sizeof twice);
  const std::span<Hash> parents = level.first((level.size() + 1) / 2);
  std::array<Stream, kLanes> lanes;
  for (size_t first = 0; first < parents.size(); first += kLanes) {
    const std::span streams = std::span(lanes).first(std::min(kLanes, parents.size() - first));
    for (size_t i = 0; i < streams.size(); ++i) streams[i] = {.next = pair(first + i)};
    compress(streams, 1);
    for (Stream& stream : streams) stream.next = padding.data();
    compress(streams, 1);
    hash_again(streams);
    std::ranges::transform(streams, &parents[first], &Stream::state);
  }
  return parents;
}

}  // namespace tessera::ledger

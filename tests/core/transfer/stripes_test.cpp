#include <gmock/gmock.h>

#include <numeric>
#include <random>

#include "transfer/coding/head.h"
#include "transfer/coding/object_decoder.h"
#include "transfer/coding/parcel.h"
#include "transfer/fixtures.h"

namespace tessera::transfer {
namespace {

using wire::kCodedStripes;
using wire::kPieceBytes;
using Outcome = ObjectDecoder::Outcome;

CodedObject random_object(size_t size) {
  const auto bytes = std::make_shared<Bytes>(size);
  std::ranges::generate(*bytes,
                        [random = std::minstd_rand(size)]() mutable { return random() >> 8; });
  return {bytes, *bytes};
}

Outcome send_piece(ObjectDecoder& decoder, size_t stripe, const Bytes& bytes, uint32_t piece) {
  const uint32_t offset = piece * kPieceBytes;
  return decoder.add(stripe, offset, ByteView(bytes).subspan(offset, kPieceBytes));
}

// Sends the pieces from `first` on, and returns the weightiest outcome.
Outcome send(ObjectDecoder& decoder, size_t stripe, const Bytes& bytes, uint32_t first = 0) {
  Outcome outcome = Outcome::ignored;
  for (uint32_t piece = first; piece < decoder.layout().pieces(); ++piece)
    outcome = std::max(outcome, send_piece(decoder, stripe, bytes, piece));
  return outcome;
}

class Stripes : public testing::Test {
 protected:
  ObjectDecoder decoder_of(const wire::ObjectInfo& info) {
    return {assembler, {.body = info}, wire::Object::body};
  }

  Assembler assembler;
};

TEST_F(Stripes, OneIsEnoughUpTo96KbAndEightForAnySize) {
  EXPECT_EQ(StripeLayout(1).needed, 1);
  EXPECT_EQ(StripeLayout(98'304).needed, 1);
  EXPECT_EQ(StripeLayout(98'305).needed, 2);
  EXPECT_EQ(StripeLayout(4'000'000).needed, 8);
  EXPECT_EQ(StripeLayout(1'500'000).repair_pieces, 6);
}

TEST_F(Stripes, AnyKRestoreTheObjectAndEveryOtherStripeThoughEachLosesPieces) {
  std::mt19937 random(1);
  for (const size_t size : {1, 1180, 65'536, 65'537, 200'000, 472'000, 472'001, 1'900'000}) {
    const CodedObject object = random_object(size);
    const StripeLayout& layout = object.layout();
    std::array<size_t, kCodedStripes> order{};
    std::iota(order.begin(), order.end(), 0);
    for (uint32_t round = 0; round < 4; ++round, std::ranges::shuffle(order, random)) {
      ObjectDecoder decoder = decoder_of(object.info());
      for (size_t i = 0; i < layout.needed; ++i) {
        const uint32_t lost = round % 2 * layout.repair_pieces;
        ASSERT_EQ(send(decoder, order[i], *object.stripe(order[i]), lost),
                  i + 1 < layout.needed ? Outcome::checked : Outcome::whole)
            << size;
      }
      ASSERT_TRUE(std::ranges::equal(decoder.object()->bytes(), object.bytes())) << size;
      for (const size_t i : order) ASSERT_TRUE(*decoder.stripe(i) == *object.stripe(i)) << size;
    }
  }
}

TEST_F(Stripes, AStripeWaitsWhileOneOfItsGroupsHasLostTooMany) {
  const CodedObject object = random_object(1'900'000);
  ObjectDecoder decoder = decoder_of(object.info());
  // Of its two groups, the first has the even pieces.
  for (uint32_t piece = 0; piece < object.layout().pieces(); ++piece) {
    if (piece % 2 == 0 && piece <= object.layout().repair_pieces) continue;
    ASSERT_EQ(send_piece(decoder, 9, *object.stripe(9), piece), Outcome::taken);
  }
  EXPECT_EQ(decoder.stripe(9), nullptr);
  EXPECT_EQ(send_piece(decoder, 9, *object.stripe(9), 0), Outcome::checked);
}

TEST_F(Stripes, AWrongByteCostsOnlyItsOwnStripe) {
  const CodedObject object = random_object(100'000);
  ObjectDecoder decoder = decoder_of(object.info());
  EXPECT_EQ(send(decoder, 3, *object.stripe(3)), Outcome::checked);
  Bytes wrong = *object.stripe(7);
  ++wrong[5000];
  EXPECT_EQ(send(decoder, 7, wrong), Outcome::wrong);
  EXPECT_EQ(decoder.stripe(7), nullptr);
  EXPECT_EQ(decoder.checked(), 1 << 3);
  decoder.forget(7);
  EXPECT_EQ(send(decoder, 7, *object.stripe(7)), Outcome::whole);
}

TEST_F(Stripes, AWrongRepairSymbolThatWasNotNeededIsNotPassedOn) {
  const CodedObject object = random_object(1'900'000);
  ObjectDecoder decoder = decoder_of(object.info());
  Bytes wrong = *object.stripe(7);
  ++wrong[object.layout().data_bytes()];
  send_piece(decoder, 7, wrong, object.layout().data_pieces);
  ASSERT_EQ(send(decoder, 7, wrong), Outcome::checked);
  EXPECT_TRUE(*decoder.stripe(7) == *object.stripe(7));
}

TEST_F(Stripes, WhatIsNoPieceIsIgnored) {
  const CodedObject object = random_object(100'000);
  ObjectDecoder decoder = decoder_of(object.info());
  const Bytes piece(kPieceBytes);
  EXPECT_EQ(decoder.add(kCodedStripes, 0, piece), Outcome::ignored);
  EXPECT_EQ(decoder.add(0, 1, piece), Outcome::ignored);
  EXPECT_EQ(decoder.add(0, object.layout().sent_bytes(), piece), Outcome::ignored);
  EXPECT_EQ(decoder.add(0, 0, ByteView(piece).first(10)), Outcome::ignored);
  EXPECT_EQ(decoder.add(0, 0, piece), Outcome::taken);
  EXPECT_EQ(decoder.add(0, 0, piece), Outcome::ignored);
  EXPECT_EQ(decoder.pieces_of(0), 1);
}

TEST_F(Stripes, NoneIsPassedOnForWhichALyingRelayHasSignedAnotherDigest) {
  for (const size_t size : {1000, 100'000}) {
    const CodedObject object = random_object(size);
    wire::ObjectInfo lie = object.info();
    ++lie.digests[12];
    ObjectDecoder decoder = decoder_of(lie);
    for (const size_t i : {4, 5}) send(decoder, i, *object.stripe(i));
    EXPECT_NE(decoder.stripe(11), nullptr);
    EXPECT_EQ(decoder.stripe(12), nullptr);
  }
}

TEST(Head, HoldsTheSketchAndTheSplitsRuns) {
  const PreparedBlock& block = *sample_prepared();
  RangeSet split({1000, 1400});
  split.add({block.info().body_bytes - 300, block.info().body_bytes});
  const Bytes bytes = make_head(block, split);
  const Head head = parse_head(block.info(), bytes).value();
  EXPECT_TRUE(std::ranges::equal(head.sketch, block.bytes(wire::Part::sketch)));
  ASSERT_EQ(head.runs.size(), 2);
  for (size_t i = 0; const Range& run : split.ranges()) {
    EXPECT_EQ(head.runs[i].offset, run.begin);
    EXPECT_TRUE(std::ranges::equal(head.runs[i++].bytes,
                                   block.block()->bytes().subspan(run.begin, run.size())));
  }

  EXPECT_FALSE(parse_head(block.info(), ByteView(bytes).first(bytes.size() - 1)));
  EXPECT_FALSE(parse_head(block.info(), ByteView(bytes).first(10)));
  wire::BlockInfo shorter = block.info();
  --shorter.body_bytes;
  EXPECT_FALSE(parse_head(shorter, bytes));
}

TEST(Head, OfOverHalfTheBodyIsTheBody) {
  const PreparedBlock& block = *sample_prepared();
  EXPECT_EQ(code_objects(block, RangeSet({0, block.info().body_bytes / 2})).head, nullptr);
  EXPECT_EQ(wire::Manifest{}.object_for(wire::Object::head), wire::Object::body);
}

TEST(Manifest, CountsOnlyWithARelaysSignatureAndABlocksSizes) {
  const wire::SecretKey key(wire::Seed{1});
  wire::Roster roster{.chain = ledger::ChainParams::tessera()};
  roster.relays.push_back({.id = 3, .keys = {key.public_key()}});
  const ParcelPtr parcel = make_parcel({.relay = 3, .info = sample_prepared()->info()},
                                       code_objects(*sample_prepared(), {}), roster.chain, key);
  Assembler assembler;
  const wire::Manifest manifest =
      assembler.verify_manifest(parcel->signed_manifest, roster).value();
  EXPECT_EQ(manifest.head, parcel->objects.head->info());
  EXPECT_EQ(manifest.body, parcel->objects.body->info());

  const auto counts = [&](const wire::Manifest& other, const wire::SecretKey& signer) {
    return assembler.verify_manifest(wire::sign(other, roster.chain, signer), roster).has_value();
  };
  EXPECT_FALSE(counts(manifest, wire::SecretKey(wire::Seed{2})));
  std::array<wire::Manifest, 3> huge{manifest, manifest, manifest};
  huge[0].head.bytes = UINT32_MAX;
  huge[1].body.bytes = UINT32_MAX;
  huge[2].body.bytes = huge[2].info.body_bytes = UINT32_MAX;
  for (const wire::Manifest& each : huge) EXPECT_FALSE(counts(each, key));
}

}  // namespace
}  // namespace tessera::transfer

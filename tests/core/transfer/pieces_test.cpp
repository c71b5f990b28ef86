// Range sets, packing and repair: the ways in which a part is cut up and put together.
#include <gtest/gtest.h>

#include <random>

#include "transfer/coding/packer.h"
#include "transfer/coding/partial_part.h"
#include "transfer/fixtures.h"

namespace tessera::transfer {
namespace {

using wire::kPieceBytes;
using wire::Part;

std::vector<Range> ranges_of(const std::vector<bool>& model) {
  std::vector<Range> ranges;
  for (uint32_t i = 0; i < model.size(); ++i) {
    if (!model[i]) continue;
    if (ranges.empty() || ranges.back().end != i) ranges.push_back({i, i});
    ++ranges.back().end;
  }
  return ranges;
}

TEST(RangeSet, AgreesWithABitmap) {
  std::mt19937 random(1);
  RangeSet set;
  std::vector<bool> model(300);
  const auto paint = [&](Range range, bool value) {
    std::fill(model.begin() + range.begin, model.begin() + range.end, value);
  };
  for (int step = 0; step < 50'000; ++step) {
    const auto begin = static_cast<uint32_t>(random() % 270);
    const Range range{begin, begin + static_cast<uint32_t>(random() % 30)};
    const auto operation = random() % 8;
    if (operation < 4) {
      set.add(range);
    } else if (operation < 6) {
      set.remove(range);
    } else if (operation < 7) {
      set.remove(RangeSet(range));
    }
    if (operation < 7) {
      paint(range, operation < 4);
    } else {
      for (const Range& taken : set.take_front(range.size(), 2)) paint(taken, false);
    }
    ASSERT_EQ(set.ranges(), ranges_of(model)) << step;
    ASSERT_EQ(set.bytes(), std::ranges::count(model, true)) << step;
  }
}

TEST(Packer, DeliversExactlyTheRangesInTheCountedDatagrams) {
  const ByteView body = sample_prepared()->bytes(Part::body);
  std::mt19937 random(2);
  TrainBuffer buffer;
  for (int round = 0; round < 300; ++round) {
    RangeSet wanted;
    for (auto count = random() % 100 + 1; count > 0; --count) {
      const auto begin = static_cast<uint32_t>(random() % (body.size() - 3000));
      wanted.add({begin, begin + static_cast<uint32_t>(random() % (round % 2 ? 2500 : 9)) + 1});
    }
    Recorder outbox;
    wire::Channel channel{.outbox = &outbox, .to_client = round % 3 != 0};
    for (Packer packer({.token = 5}, body, wanted.ranges()); !packer.done();) {
      packer.send_train(channel, buffer);
    }
    ASSERT_EQ(outbox.sent.size(), count_datagrams(wanted.ranges()));
    RangeSet received;
    size_t left = outbox.sent.size();
    for (const auto& [path, datagram] : outbox.sent) {
      ASSERT_LE(datagram.size(), wire::kMaxDatagram);
      Reader in(channel.to_client ? wire::unsealed_payload(datagram)
                                  : wire::Sealed::split(datagram)->payload);
      wire::DataHeader header;
      wire::decode(in, header);
      EXPECT_EQ(header.left, --left);
      EXPECT_TRUE(for_each_chunk(in, [&](uint32_t offset, ByteView bytes) {
        EXPECT_TRUE(std::ranges::equal(bytes, body.subspan(offset, bytes.size())));
        received.add({offset, offset + static_cast<uint32_t>(bytes.size())});
      }));
    }
    ASSERT_EQ(received.ranges(), wanted.ranges());
  }
}

TEST(Packer, RefusesRangesThatAreEmptyOutsideOrTooLarge) {
  const auto fit = [](const std::vector<Range>& ranges) { return ranges_fit(ranges, 1'000'000); };
  EXPECT_TRUE(fit({{0, wire::kMaxRequestBytes}}));
  EXPECT_FALSE(fit({}));
  EXPECT_FALSE(fit({{5, 5}}));
  EXPECT_FALSE(fit({{9, 5}}));
  EXPECT_FALSE(fit({{999'999, 1'000'001}}));
  EXPECT_FALSE(fit({{0, wire::kMaxRequestBytes}, {0, 1}}));
}

TEST(PartialPart, SingleBytesWithGapsLeaveFewRangesAndSpoilNothing) {
  const PreparedBlock& prepared = *sample_prepared();
  const ByteView body = prepared.bytes(Part::body);
  Assembler assembler;
  PartialPart part(assembler, prepared.info(), Part::body);
  for (auto at = static_cast<uint32_t>(body.size()) - 2; at > 1; at -= 2)
    part.write(at, body.subspan(at, 1));
  EXPECT_LT(part.missing().ranges().size(), body.size() / 1000 + 70);

  // Even a gap of one byte is still filled.
  for (const Range gap : std::vector(part.missing().ranges())) {
    EXPECT_EQ(part.write(gap.begin, body.subspan(gap.begin, gap.size())), gap.size());
  }
  EXPECT_TRUE(assembler.finish(prepared.info(), part.buffer()).block);
}

TEST(PartialPart, IgnoresRepeatedOversizedAndMisplacedPieces) {
  const PreparedBlock& prepared = *sample_prepared();
  const ByteView body = prepared.bytes(Part::body);
  const auto size = static_cast<uint32_t>(body.size());
  Assembler assembler;
  PartialPart gather(assembler, prepared.info(), Part::body);
  const Bytes junk(kPieceBytes, 0xee);
  EXPECT_EQ(gather.write(0, body.first(2000)), 2000U);
  EXPECT_EQ(gather.write(100, junk), 0U);
  EXPECT_EQ(gather.write(size - 1, junk), 0U);
  EXPECT_EQ(gather.write(UINT32_MAX, junk), 0U);
  EXPECT_EQ(gather.write_repair(1, junk), 0U);
  EXPECT_EQ(gather.write_repair(0, ByteView(junk).first(5)), 0U);
  EXPECT_EQ(gather.write_repair(1'000'000 * kPieceBytes, junk), 0U);
  EXPECT_EQ(gather.write(0, body), size - 2000);
  EXPECT_TRUE(assembler.finish(prepared.info(), gather.buffer()).block);
}

TEST(Repair, AsManySymbolsAsDamagedPiecesRestoreThemAndOneFewerDoNot) {
  const PreparedBlock& prepared = *sample_prepared();
  const ByteView body = prepared.bytes(Part::body);
  const auto size = static_cast<uint32_t>(body.size());
  const RepairCode code(size);
  ASSERT_EQ(code.groups(), 2U);
  for (const uint32_t rows : {1U, 7U, 63U}) {
    // The last pieces, the short one among them, each lack one byte.
    const uint32_t damaged = rows * code.groups();
    RangeSet present({0, size});
    for (uint32_t i = 0; i < damaged; ++i) {
      const uint32_t begin = ((size - 1) / kPieceBytes - i) * kPieceBytes;
      present.remove({begin, begin + 1});
    }
    Assembler assembler;
    PartialPart gather(assembler, prepared.info(), Part::body);
    for (const Range& range : present.ranges()) {
      gather.write(range.begin, body.subspan(range.begin, range.size()));
    }
    // The first row is lost on the way.
    const ByteView repair = prepared.repair(Part::body, damaged + code.groups());
    for (uint32_t at = code.groups() * kPieceBytes; at < repair.size(); at += kPieceBytes) {
      gather.restore();
      EXPECT_FALSE(gather.complete());
      gather.write_repair(at, repair.subspan(at, kPieceBytes));
    }
    EXPECT_TRUE(gather.restore());
    ASSERT_TRUE(gather.complete());
    EXPECT_TRUE(std::ranges::equal(gather.buffer().bytes(), body));
  }
}

}  // namespace
}  // namespace tessera::transfer

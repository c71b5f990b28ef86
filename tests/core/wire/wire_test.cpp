#include <gtest/gtest.h>
#include <sodium.h>

#include "wire/ahead.h"
#include "wire/dispatch.h"
#include "wire/messages.h"
#include "wire/stamps.h"

namespace tessera::wire {
namespace {

struct LastDatagram : Outbox {
  void send_train(const Path& /*path*/, ByteView train, size_t /*stride*/) override {
    bytes.assign(train.begin(), train.end());
  }
  Bytes bytes;
};

const Session kSession{{.id = 7, .admitted = 9, .epoch = 3}, {11, 12}};

template <class Message>
Bytes sealed(const Message& message) {
  LastDatagram outbox;
  Channel{.outbox = &outbox, .session = kSession}.send(message);
  return outbox.bytes;
}

Roster roster_of(const SecretKey& current, const SecretKey& next) {
  return {.chain = ledger::ChainParams::regtest(),
          .relays = {{.id = 5, .keys = {current.public_key(), next.public_key()}}}};
}

TEST(SipHash, AgreesWithLibsodiumAtEveryLength) {
  const Secret key{0x0706050403020100, 0x0f0e0d0c0b0a0908};
  Bytes message;
  for (int size = 0; size < 70; ++size) {
    uint64_t expected = 0;
    crypto_shorthash(reinterpret_cast<uint8_t*>(&expected), message.data(), message.size(),
                     bytes_of(key).data());
    EXPECT_EQ(siphash(key, message), expected) << size;
    message.push_back(static_cast<uint8_t>(size * 37));
  }
}

TEST(Sealing, AMessageThatHasOutgrownADatagramIsDropped) {
  const Bytes longest(kMaxPayload - sizeof(RelayId));
  const Detour detour{3, longest};
  EXPECT_EQ(sealed(detour).size(), kMaxDatagram);
  EXPECT_TRUE(sealed(LongDetour{1, detour}).empty());
}

TEST(Sealing, AnyChangedBitIsNoticed) {
  const Bytes datagram = sealed(Poll{.nonce = 1, .edition = 2});
  ASSERT_TRUE(Sealed::split(datagram)->authentic(kSession.secret));
  for (size_t bit = 0; bit < 8 * datagram.size(); ++bit) {
    Bytes changed = datagram;
    changed[bit / 8] ^= 1 << (bit % 8);
    const auto split = Sealed::split(changed);
    EXPECT_FALSE(split && split->authentic(kSession.secret)) << bit;
  }
}

TEST(Pass, LastsThreeTicksAtOneAddressForOneTicket) {
  const Secret key{1, 2};
  const Endpoint here = *parse_endpoint("192.0.2.1:1000");
  const Pass pass = make_pass(key, here, 7, 100);
  EXPECT_TRUE(pass_is_valid(pass, key, here, 7, 100));
  EXPECT_TRUE(pass_is_valid(pass, key, here, 7, 102));
  EXPECT_FALSE(pass_is_valid(pass, key, here, 7, 103));
  EXPECT_FALSE(pass_is_valid(pass, key, here, 7, 104));
  EXPECT_FALSE(pass_is_valid(pass, key, here, 8, 100));
  EXPECT_FALSE(pass_is_valid(pass, key, *parse_endpoint("192.0.2.1:1001"), 7, 100));
  EXPECT_FALSE(pass_is_valid(pass, key, *parse_endpoint("192.0.2.2:1000"), 7, 100));
}

// The payload is parsed whole, and the message gives the same bytes again.
template <class Message>
void expect_layout(const Message& message, const std::string& hex) {
  const Bytes datagram = sealed(message);
  const ByteView payload = Sealed::split(datagram)->payload;
  EXPECT_EQ(to_hex(payload), hex);
  const std::optional<Message> parsed = parse<Message>(payload);
  ASSERT_TRUE(parsed) << hex;
  EXPECT_EQ(sealed(*parsed), datagram);
}

TEST(Codec, MessagesKeepTheLayoutsThatRelease010Sends) {
  const auto zeroes = [](size_t bytes) { return std::string(2 * bytes, '0'); };
  expect_layout(Subscribe{{}, true, 2, 3, true}, zeroes(32) + "010200030001");
  expect_layout(Notice{true, 2, {}, Bytes{7}}, "010200000007");
  expect_layout(Notice{true, 2, {3}, Bytes{7}}, "0102000000ffffff07");
  const Request request{{}, 5, Part::body, 1, 6, {{1, 2}}};
  const std::string request_hex = zeroes(32) + "050000000000000000010600010100000002000000";
  expect_layout(request, request_hex);
  expect_layout(UploadRequest{request, 9}, request_hex + "09000000");
  expect_layout(Offer{{}, 5, true, 40}, zeroes(216) + "0500000000000000012800");
  expect_layout(PeerOffer{.data_follows = true}, zeroes(216) + "000000000000000001");
}

TEST(Codec, AnAbsentOptionalLeavesTheReleasedLayout) {
  constexpr size_t kReleasedBytes = 138;
  DatagramBuffer buffer;
  Writer out(buffer);
  encode(out, Attestation{.peers_work = ledger::Work{{9}}});
  const ByteView bytes = out.written();
  EXPECT_EQ(parse<Attestation>(bytes).value().peers_work, ledger::Work{{9}});
  EXPECT_FALSE(parse<Attestation>(bytes.first(kReleasedBytes)).value().peers_work);
  EXPECT_FALSE(parse<Attestation>(bytes.first(kReleasedBytes + 1)));
}

TEST(Codec, PaddingIsSkipped) {
  const Bytes announcement{kMaxRelays - 1, Padding::kFiller};
  const Bytes datagram = sealed(Notice{.padding = {500}, .announcement = announcement});
  EXPECT_EQ(datagram.size(), kBareNoticeBytes + 500 + announcement.size());
  EXPECT_EQ(to_hex(parse<Notice>(Sealed::split(datagram)->payload).value().announcement), "3fff");
}

TEST(Codec, TakesExactlyOneMessage) {
  const Request request{.token = 5, .part = Part::sketch, .ranges = {{1, 2}, {3, 9}}};
  const Bytes datagram = sealed(request);
  const ByteView payload = Sealed::split(datagram)->payload;
  EXPECT_EQ(parse<Request>(payload)->ranges, request.ranges);
  for (size_t size = 0; size < payload.size(); ++size) {
    EXPECT_FALSE(parse<Request>(payload.first(size))) << size;
  }
  Bytes longer(payload.begin(), payload.end());
  longer.push_back(0);
  EXPECT_FALSE(parse<Request>(longer));
}

TEST(Codec, RefusesAListOverItsCapacity) {
  Bytes payload(2 * sizeof(Cursor) + 1);
  payload.push_back(15);
  payload.resize(payload.size() + 15 * sizeof(ledger::Header));
  EXPECT_FALSE(parse<Headers>(payload));
}

TEST(Codec, TheLargestMessagesFitADatagram) {
  Announcement announcement;
  announcement.holdings.sides.resize(announcement.holdings.sides.capacity());
  const Bytes statement = sign(announcement, ledger::ChainParams::regtest(), SecretKey(Seed{1}));
  Request request;
  request.ranges.resize(Request::kMaxRanges);
  Headers headers;
  headers.headers.resize(headers.headers.capacity());
  MarkedTxList list;
  list.list.ids.resize(TxList::kMaxIds);
  const Bytes testimony = sealed(Testimony{.announcement = statement});
  for (const Bytes& datagram : {sealed(UploadRequest{request}), sealed(headers), sealed(list),
                                sealed(LongDetour{.detour = {.datagram = testimony}})}) {
    EXPECT_LE(datagram.size(), kMaxDatagram);
  }
}

TEST(Dispatch, CallsOnlyTheHandlerOfTheType) {
  const Bytes datagram = sealed(Inquiry{42});
  uint64_t nonce = 0;
  const auto on_poll = [](const Poll& /*poll*/) { FAIL(); };
  EXPECT_FALSE(dispatch(*Sealed::split(datagram), on_poll));
  EXPECT_TRUE(dispatch(*Sealed::split(datagram), on_poll,
                       [&](const Inquiry& inquiry) { nonce = inquiry.nonce; }));
  EXPECT_EQ(nonce, 42U);
}

TEST(Statements, VerifyUnderEitherRosterKeyOfTheNamedRelayOnItsChain) {
  const SecretKey current(Seed{1});
  const SecretKey next(Seed{2});
  const Roster roster = roster_of(current, next);
  const Receipt receipt{.relay = 5, .nonce = 8};
  EXPECT_TRUE(verify<Receipt>(sign(receipt, roster.chain, current), roster));
  EXPECT_TRUE(verify<Receipt>(sign(receipt, roster.chain, next), roster));
  EXPECT_FALSE(verify<Receipt>(sign(receipt, roster.chain, SecretKey(Seed{3})), roster));
  EXPECT_FALSE(verify<Receipt>(sign(receipt, ledger::ChainParams::tessera(), current), roster));
  EXPECT_FALSE(verify<Receipt>(sign(Receipt{.relay = 4}, roster.chain, current), roster));
  EXPECT_FALSE(verify<Receipt>(Bytes(10), roster));
}

TEST(Keys, BothEndsAgreeOnASessionThatDiffersByDirection) {
  const SecretKey a(Seed{1});
  const SecretKey b(Seed{2});
  const Seed shared = *a.agree(b.public_key());
  EXPECT_EQ(shared, b.agree(a.public_key()));
  EXPECT_NE(member_session(shared, a.public_key(), b.public_key()).secret.k0,
            member_session(shared, b.public_key(), a.public_key()).secret.k0);

  const JoinSecret join = *start_join(Seed{9}, b.public_key());
  const Session answered = join_session(*b.agree_once(join.one_time_public), join.one_time_public);
  EXPECT_EQ(answered.secret.k0, join.session.secret.k0);
  EXPECT_FALSE(b.agree_once(Seed{}));
}

TEST(Endpoints, ReadAndPrintBothFamilies) {
  for (const std::string text : {"192.0.2.1:8400", "[2001:db8::1]:1", "[::1]:65535"}) {
    EXPECT_EQ(to_string(*parse_endpoint(text)), text);
  }
  EXPECT_EQ(to_string(*parse_endpoint("::1")), "[::1]:0");
  EXPECT_EQ(to_string(*parse_endpoint("10.0.0.1")), "10.0.0.1:0");
  for (const std::string text : {"", "1234", "host:1", "1.2.3.4:65536", "1.2.3.4:", "1.2.3:4"}) {
    EXPECT_FALSE(parse_endpoint(text)) << text;
  }
}

TEST(Stamps, TellTheirAgeAndRefuseAnotherRuns) {
  const Stamps stamps(0x123456789abcdef);
  const Instant made{100s};
  const uint64_t nonce = stamps.make(made, 3);
  EXPECT_EQ(stamps.tag_of(nonce), 3);
  EXPECT_EQ(stamps.made_within(nonce, 2s, made + 2s), made);
  EXPECT_FALSE(stamps.made_within(nonce, 2s, made + 2001ms));
  EXPECT_FALSE(stamps.made_within(nonce, 2s, made - 1s));
  EXPECT_FALSE(Stamps(0xfedcba9876543210).made_within(nonce, 2s, made));
}

}  // namespace
}  // namespace tessera::wire

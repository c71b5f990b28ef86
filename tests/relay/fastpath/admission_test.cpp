#include <gmock/gmock.h>

#include "base/error.h"
#include "fastpath/rig.h"
#include "wire/former_ticket.h"
#include "wire/pool_mark.h"
#include "wire/report.h"

namespace tessera::fastpath {
namespace {

using Reply = wire::PollReply::State;

const wire::Endpoint kHome = address_number(1);
const wire::Endpoint kElsewhere = address_number(2);

class Admission : public testing::Test, protected Rig {
 protected:
  // Polls, and keeps the new pass.
  Reply poll(Caller& caller, const wire::Poll& message = {}) {
    answers = tell(caller.address, caller.seal(message));
    reply = caller.open<wire::PollReply>(answers.at(0).bytes).value();
    EXPECT_EQ(reply.nonce, message.nonce);
    caller.pass = reply.pass;
    return reply.state;
  }
  std::vector<Tray::Item> answers;
  wire::PollReply reply;
};

TEST_F(Admission, PollsGetTheAnnouncementOnlyWhileItIsFreshAndHighEnough) {
  Caller client = admit(kHome);
  EXPECT_EQ(poll(client), Reply::silent);

  const Bytes announcement(300, 9);
  const ledger::Work work{{5}};
  cache.announce(announcement, 42, work, {{3}}, now);
  EXPECT_EQ(poll(client, {.nonce = 77, .heard_work = work}), Reply::changed);
  EXPECT_TRUE(std::ranges::equal(reply.rest, announcement));
  EXPECT_EQ(poll(client, {.edition = 42, .heard_work = {{6}}}), Reply::silent);
  const auto silence = wire::parse<wire::Silence>(reply.rest).value();
  EXPECT_EQ(silence.floor, work);
  EXPECT_EQ(silence.tip, ledger::Hash{{3}});

  now += kAnnouncementLife;
  EXPECT_EQ(poll(client, {.edition = 42}), Reply::unchanged);
  now += 1ns;
  EXPECT_EQ(poll(client, {.edition = 42}), Reply::silent);
  cache.announce(announcement, 42, work, {}, now);
  cache.fall_silent({});
  EXPECT_EQ(poll(client), Reply::silent);
}

// It takes a second copy of an announcement for a replay, and turns stale.
TEST_F(Admission, AClientOf050ThatMarksItsOnlyRelayIsToldThatNothingHasChanged) {
  Caller client = admit(kHome);
  cache.announce(Bytes(300, 9), 43, {{5}}, {{3}}, now);
  EXPECT_EQ(poll(client, {.edition = 42}), Reply::unchanged);
  EXPECT_EQ(poll(client, {.edition = 44}), Reply::changed);
}

TEST_F(Admission, ATicketOutlivesANewPortALongCutAndARestartOfTheRelay) {
  Caller client = admit(kHome);
  const auto recovers_in_one_poll = [&] {
    return poll(client) == Reply::unproven && poll(client) == Reply::silent;
  };
  ++client.address.port;
  EXPECT_TRUE(recovers_in_one_poll());
  now += 13s;
  EXPECT_TRUE(recovers_in_one_poll());
  keyring = std::make_unique<Keyring>(wire::Secret{1, 2});
  keyring->load(roster, 0, std::array{relay_key});
  restart(kWall - 24h);
  EXPECT_TRUE(recovers_in_one_poll());
}

TEST_F(Admission, ANewKeyRenewsTicketsAndKeepsTheirAge) {
  Caller client = admit(kHome);
  Caller pool = member(pool_key, kElsewhere);
  const wire::Credential old = client.session.credential;
  Caller sleeper = client;
  const wire::SecretKey next = key_number(9);
  roster.relays[0].keys.current = next.public_key();
  keyring->load(roster, 0, std::array{relay_key, next});
  now += 2s;

  poll(client);
  client.take_ticket(answers.at(1).bytes);
  EXPECT_EQ(client.session.credential.epoch, next.public_key().epoch());
  EXPECT_NE(client.session.credential.id, old.id) << "a thief would get the secret of any ticket";
  EXPECT_EQ(client.session.credential.admitted, old.admitted);
  EXPECT_EQ(poll(pool), Reply::silent);  // It still uses the relay's old key.

  keyring->load(roster, 0, std::array{next});
  EXPECT_EQ(poll(client), Reply::silent);
  EXPECT_EQ(answers.size(), 1);
  EXPECT_EQ(judge(kHome, sleeper.seal(wire::Poll{})), Verdict::forged);
}

TEST_F(Admission, AJoinKeepsTheAgeOfAGenuineTicketFromAFormerKeyOnly) {
  const wire::Session old = admit(kHome).session;
  const wire::SecretKey next = key_number(9);
  roster.relays[0].keys.current = next.public_key();
  keyring->load(roster, 0, std::array{relay_key, next});
  now += 2s;
  joining_keys.push_back(next);
  auto secret = wire::start_join(wire::Seed{1, 2, 3}, next.public_key()).value();
  const auto join_with = [&](const wire::Session& ticket, const wire::Seed& made_for) {
    wire::Join join{next.public_key().epoch(), keyring->pass_for(kHome, 0, now),
                    secret.one_time_public};
    wire::FormerTicket::of(ticket, made_for).put_into(join);
    Caller caller{kHome, secret.session};
    caller.take_ticket(tell(kHome, framed(join)).at(0).bytes);
    return caller.session;
  };

  const wire::Session renewed = join_with(old, secret.one_time_public);
  EXPECT_EQ(renewed.credential.epoch, next.public_key().epoch());
  EXPECT_EQ(renewed.credential.id, secret.session.credential.id);
  EXPECT_EQ(renewed.credential.admitted, old.credential.admitted);

  EXPECT_EQ(join_with(old, secret.one_time_public).credential.admitted, old.credential.admitted)
      << "its welcome may have been lost";

  const auto is_new = [&](const wire::Session& ticket) {
    return ticket.credential.id != old.credential.id &&
           ticket.credential.admitted > old.credential.admitted;
  };
  for (uint8_t earlier = 1; earlier <= Heirs::kMostOfATicket; ++earlier) {
    secret = wire::start_join(wire::Seed{0, earlier}, next.public_key()).value();
    EXPECT_EQ(is_new(join_with(old, secret.one_time_public)), earlier == Heirs::kMostOfATicket);
  }
  heirs = {};
  EXPECT_TRUE(is_new(join_with(old, wire::Seed{4}))) << "copied from another's join";
  EXPECT_TRUE(is_new(join_with({old.credential, {}}, secret.one_time_public)));
  EXPECT_TRUE(is_new(join_with(renewed, secret.one_time_public)));
  keyring->load(roster, 0, std::array{next});
  EXPECT_TRUE(is_new(join_with(old, secret.one_time_public)));
}

TEST_F(Admission, ARefusedLoadKeepsTheOldKeys) {
  Caller pool = member(pool_key, kHome);
  EXPECT_THROW(keyring->load(roster, 0, std::array{peer_key}), InputError);
  roster.pools[0].keys.current = {};
  EXPECT_THROW(keyring->load(roster, 0, std::array{relay_key}), InputError);
  EXPECT_EQ(poll(pool), Reply::silent);
}

TEST_F(Admission, TheKeyringTellsEveryMemberOfALargeRosterApart) {
  std::vector<wire::SecretKey> keys;
  roster.pools.clear();
  for (uint32_t i = 0; i < 400; ++i) {
    keys.emplace_back(ledger::sha256(bytes_of(i)).bytes);
    if (i % 2 == 1)
      roster.pools.push_back(
          {std::to_string(i / 2), {keys[i - 1].public_key(), keys[i].public_key()}});
  }
  keyring->load(roster, 0, std::array{relay_key});
  const auto open = [&](const wire::SecretKey& key) {
    const Bytes datagram = member(key, kHome).seal(wire::Poll{});
    return keyring->open(*wire::Sealed::split(datagram), kHome, now);
  };
  for (size_t i = 0; i < keys.size(); ++i) {
    const Sender sender = open(keys[i]).value();
    EXPECT_TRUE(sender.kind == Sender::Kind::pool && sender.proven);
    EXPECT_EQ(sender.member, wire::mark_of(std::to_string(i / 2)));
  }
  EXPECT_EQ(open(peer_key).value().kind, Sender::Kind::peer);
  EXPECT_FALSE(open(pool_key));
}

TEST_F(Admission, TimeNeverGoesBackWhenTheWallClockDoes) {
  Caller first = admit(kHome);
  const uint32_t admitted = first.session.credential.admitted;
  now += 1s;
  restart(kWall - 24h);
  EXPECT_EQ(admit(address_number(3)).session.credential.admitted, admitted + 4);

  // The whole relay restarts with a clock that is behind, and an old client shows that.
  state.admission_offset = 0;
  restart(kWall - 24h);
  poll(first);
  EXPECT_GT(admit(address_number(4)).session.credential.admitted, admitted);
}

TEST_F(Admission, AnEavesdropperCannotActAsTheClient) {
  Caller client = admit(kHome);
  const Bytes request = client.seal(wire::Request{});
  EXPECT_EQ(judge(kHome, request), Verdict::accepted);
  EXPECT_EQ(judge(kElsewhere, request), Verdict::unproven);
  for (size_t bit = 0; bit < 8 * request.size(); ++bit) {
    Bytes altered = request;
    altered[bit / 8] ^= 1 << bit % 8;
    EXPECT_NE(judge(kHome, altered), Verdict::accepted) << bit;
  }
  poll(client);
  EXPECT_EQ(judge(kHome, answers.at(0).bytes), Verdict::misdirected);
}

TEST_F(Admission, AnUnprovenSenderNeverGetsMoreThanItSent) {
  const store::ValidBlock block = Mint().next(5000);
  cache.publish(*block.block(), {}, true);
  cache.announce(Bytes(700), 1, {}, {}, now);
  Caller client = admit(kHome);
  Caller pool = member(pool_key, kHome);
  // With a retired key, a proven poll would earn a welcome as well.
  roster.relays[0].keys.current = key_number(9).public_key();
  keyring->load(roster, 0, std::array{relay_key, key_number(9)});

  const wire::Request request{.block = block->hash(), .ranges = {{0, 5000}}};
  std::vector<Bytes> datagrams{
      framed(wire::Hello{}), framed(wire::Join{relay_key.public_key().epoch(), 0, {9}}),
      framed(wire::Join{relay_key.public_key().epoch(), keyring->pass_for(kHome, 0, now), {9}})};
  for (int number = 0; number < 256; ++number) {
    const auto type = static_cast<wire::Type>(number);
    for (Caller* caller : {&client, &pool}) {
      datagrams.push_back(caller->seal(wire::Poll{}, type));
      datagrams.push_back(caller->seal(request, type));
      datagrams.push_back(caller->seal(wire::Witness{}, type));
    }
  }
  size_t answered = 0;
  for (const Bytes& datagram : datagrams) {
    for (size_t size = 0; size <= datagram.size(); ++size) {
      Tray tray;
      receive(kElsewhere, ByteView(datagram).first(size), tray);
      path->advance(now, tray);
      size_t returned = 0;
      for (const Tray::Item& item : tray.items) returned += item.bytes.size();
      ASSERT_LE(returned, size);
      answered += tray.items.size();
    }
  }
  EXPECT_GE(answered, 3);
}

TEST(Budget, CookiesTakeOnlyASmallPartOfThePort) {
  Rig rig(1'000'000);
  size_t cookies = 0;
  for (int i = 0; i < 100'000; ++i, rig.now += 100us) {
    cookies += rig.tell(kHome, framed(wire::Hello{})).size();
  }
  EXPECT_THAT(cookies * 58, testing::AllOf(testing::Gt(300'000), testing::Lt(500'000)));
}

TEST_F(Admission, OnlyAProvenPollsRidersArePassedOnAndOnlyWithinTheRules) {
  Caller client = admit(kHome);
  const auto with = [&](const Bytes& riders) {
    return judge(kHome, client.seal(wire::Upkeep{{}, riders}));
  };
  constexpr auto kSubscribe = static_cast<uint8_t>(wire::Type::subscribe);
  EXPECT_EQ(with({kSubscribe}), Verdict::malformed);
  EXPECT_EQ(with({kSubscribe, 2, 0}), Verdict::malformed);
  EXPECT_EQ(with({kSubscribe, 0, kSubscribe, 0}), Verdict::malformed);
  EXPECT_EQ(with({static_cast<uint8_t>(wire::Type::get_headers), 0}), Verdict::malformed);
  Bytes longest{kSubscribe, wire::kMostRiderBytes - 1};
  longest.resize(wire::kMostRiderBytes + 1);
  EXPECT_EQ(with(longest), Verdict::malformed);
  --longest[1];
  longest.pop_back();
  EXPECT_EQ(with(longest), Verdict::accepted);
  ++client.pass;
  EXPECT_EQ(with(longest), Verdict::accepted);

  UpkeepQueue::Item item;
  ASSERT_TRUE(state.upkeep[0].pop(item));
  EXPECT_EQ(wire::riders_of(item.datagram()).at(0).message.size(), longest[1]);
  EXPECT_FALSE(state.upkeep[0].pop(item));
}

TEST_F(Admission, ACallNeedsNoPassAndTakesNoRoomThatRenewalsNeed) {
  Caller client = admit(kHome);
  ++client.pass;
  wire::WaitingRiders riders;
  riders.add(wire::Call{});
  for (size_t i = 0; i < UpkeepQueue::kCapacity; ++i)
    tell(kHome, client.seal(wire::Upkeep{{}, riders.bytes()}));
  size_t calls = 0;
  for (UpkeepQueue::Item item; state.upkeep[1].pop(item);) ++calls;
  EXPECT_EQ(calls, UpkeepQueue::kCapacity / 2);

  riders.add(wire::Subscribe{});
  tell(kHome, client.seal(wire::Upkeep{{}, riders.bytes()}));
  UpkeepQueue::Item item;
  EXPECT_FALSE(state.upkeep[0].pop(item) || state.upkeep[1].pop(item));
}

TEST_F(Admission, RidersAreNotInvitedWhileTheSlowPathLagsBehindThem) {
  Caller client = admit(kHome);
  wire::WaitingRiders riders;
  riders.add(wire::Subscribe{});
  const auto invited = [&] {
    answers = tell(kHome, client.seal(wire::Upkeep{{.nonce = 7}, riders.bytes()}));
    return wire::Sealed::split(answers.at(0).bytes).value().envelope.counter ==
           wire::inviting_counter(7);
  };
  size_t polls = 1;
  while (polls < UpkeepQueue::kCapacity && invited()) ++polls;
  EXPECT_EQ(polls, UpkeepQueue::kCapacity / 2);
  for (UpkeepQueue::Item item; state.upkeep[0].pop(item);) --polls;
  EXPECT_EQ(polls, 0U);
  EXPECT_TRUE(invited());
}

}  // namespace
}  // namespace tessera::fastpath

#include "adversary/rogue.h"

#include <boost/circular_buffer.hpp>

#include "swarm/address_book.h"
#include "transfer/coding/packer.h"
#include "transfer/coding/prepared_block.h"
#include "wire/lanes.h"
#include "wire/neighbour_messages.h"

namespace tessera::adversary {
namespace {

using wire::Type;

constexpr Duration kTrickleGap = 250ms;
constexpr Duration kForgeryCheck = 100ms;
constexpr Duration kQuestionGap = 10ms;

// The sessions on one side of the client. Their secrets come in greetings, in the clear.
class Sessions {
 public:
  void on_greeting(const wire::Endpoint& remote, ByteView datagram) {
    const auto greeting = wire::parse<wire::Greeting>(wire::unsealed_payload(datagram));
    if (greeting) channels_[remote].session.secret = greeting->secret;
  }

  // A session of the rogue's own, whether or not the client uses that server.
  void open(const wire::Path& path, ByteView datagram, wire::Outbox& link) {
    const auto greeting = wire::parse<wire::Greeting>(wire::unsealed_payload(datagram));
    if (!greeting) return;
    wire::Channel& channel = channels_[path.remote];
    channel = {.outbox = &link,
               .path = path,
               .session = {{.epoch = greeting->epoch}, greeting->secret},
               .counter = channel.counter};
  }

  // The channel on which the client has sealed this. Null if its secret is unknown.
  wire::Channel* on_sent(const wire::Path& path, const wire::Sealed& sealed, wire::Outbox& link) {
    wire::Channel* channel = find(path.remote);
    if (channel == nullptr) return nullptr;
    *channel = {.outbox = &link,
                .path = path,
                .session = {sealed.credential(), channel->session.secret},
                .to_client = sealed.to_client(),
                .counter = sealed.envelope.counter};
    return channel;
  }

  wire::Channel* find(const wire::Endpoint& remote) {
    const auto found = channels_.find(remote);
    return found == channels_.end() ? nullptr : &found->second;
  }

  template <class Message>
  void send_to_all(const Message& message) {
    for (auto& [remote, channel] : channels_) {
      if (channel.outbox != nullptr) channel.send(message);
    }
  }

 private:
  swarm::ByEndpoint<wire::Channel> channels_;
};

// Hashes each asker's nonce with so many others that its branch will just fit a message.
class Padder {
 public:
  ByteView on_ask(const wire::Channel* asker, ByteView datagram) {
    const auto sealed = wire::Sealed::split(datagram);
    const auto ask = sealed ? wire::parse<wire::AskAttestation>(sealed->payload) : std::nullopt;
    if (asker == nullptr || !ask) return datagram;
    const size_t length = wire::Branch::static_capacity - honest_length_;
    asked_.push_back({wire::root_of(ask->nonce, wire::Branch(length)), ask->nonce, length});
    wire::Channel channel{.session = {sealed->credential(), asker->session.secret},
                          .counter = sealed->envelope.counter};
    return channel.seal(buffer_, wire::AskAttestation{asked_.back().root});
  }

  void answer(wire::Channel& asker, const wire::Attested& honest) {
    honest_length_ = honest.branch.size();
    const auto asked = std::ranges::find(asked_, honest.nonce, &Asked::root);
    if (asked == asked_.end() || asked->length + honest_length_ > wire::Branch::static_capacity)
      return;
    wire::Branch branch(asked->length);
    branch.insert(branch.end(), honest.branch.begin(), honest.branch.end());
    asker.send(wire::Attested{asked->nonce, 0, branch, honest.attestation});
  }

 private:
  struct Asked {
    wire::Nonce root;  // of `nonce` and so many zeros
    wire::Nonce nonce;
    size_t length;
  };
  boost::circular_buffer_space_optimized<Asked> asked_{1024};
  size_t honest_length_ = 2;  // of the last answer
  wire::DatagramBuffer buffer_{};
};

class Rogue final : public swarm::Middleman {
 public:
  Rogue(RogueOrder order, wire::Outbox& link) : order_(std::move(order)), link_(link) {}

  std::optional<ByteView> receive(const wire::Path& path, ByteView datagram, Instant now) override {
    note_time(now);
    if (kind_ == RogueKind::leave) return std::nullopt;
    const bool serving = path.local == order_.serving_local;
    const std::optional<Type> type = wire::type_of(datagram);
    if (type == Type::greeting && !serving) {
      servers_.on_greeting(path.remote, datagram);
      victims_.open(path, datagram, link_);
    }
    if (type == Type::poll_reply && first_announcement_.empty()) keep_announcement(datagram);
    if (kind_ == RogueKind::hoarding && !serving && type == Type::request)
      keep_request(path, datagram);
    if (type == Type::request && forgery_ != nullptr && supply_forgery(path, datagram))
      return std::nullopt;
    if (kind_ && type == Type::upload) return std::nullopt;
    if (kind_ == RogueKind::padded && serving && type == Type::ask_attestation)
      return padder_.on_ask(watchers_.find(path.remote), datagram);
    return datagram;
  }

  Instant advance(Instant now) override {
    note_time(now);
    const Forgery* forgery = kind_ == RogueKind::invalid ? order_.forgery_at(now) : nullptr;
    if (std::exchange(forgery_, forgery) != forgery && forgery != nullptr) {
      watchers_.send_to_all(have_of(forgery->announcement));
      servers_.send_to_all(wire::Offer{
          .info = forgery->info, .nonce = static_cast<uint64_t>(now.time_since_epoch().count())});
    }
    if (kind_ == RogueKind::hoarding) return hoard(now);
    if (kind_ == RogueKind::asking) return ask(now);
    return kind_ == RogueKind::invalid ? now + kForgeryCheck : kNever;
  }

  void send_train(const wire::Path& path, ByteView train, size_t stride) override {
    const bool serving = path.local == order_.serving_local;
    if (kind_ == RogueKind::leave || (serving && kind_ == RogueKind::silent)) return;
    const ByteView first = train.first(std::min(stride, train.size()));
    const std::optional<Type> type = wire::type_of(first);
    if (type == Type::ask_attestation && kind_ == RogueKind::withholding) {
      // A client that gets no answer asks another relay.
      const bool to_relay = servers_.find(path.remote) == nullptr;
      if (to_relay && std::exchange(last_asked_, path.remote) == path.remote) return;
    }
    if (type == wire::StripeFollows::kType && train.size() > stride) {
      send_train(path, first, stride);
      return send_train(path, train.subspan(stride), stride);
    }
    if (type == Type::greeting) {
      watchers_.on_greeting(path.remote, first);
    } else if (type == Type::data) {
      return send_data(path, train, stride);
    } else if (const auto sealed = wire::Sealed::split(first); sealed && type != Type::greet) {
      wire::Channel* channel = (serving ? watchers_ : servers_).on_sent(path, *sealed, link_);
      if (serving && channel != nullptr && replaces(*sealed, *channel)) return;
    }
    link_.send_train(path, train, stride);
  }

 private:
  static wire::Have have_of(ByteView announcement) {
    return {.segments = UINT16_MAX, .announcement = announcement};
  }

  void note_time(Instant now) {
    now_ = now;
    kind_ = order_.kind_at(now);
  }

  void keep_request(const wire::Path& path, ByteView datagram) {
    const auto sealed = wire::Sealed::split(datagram);
    if (const auto asked =
            sealed ? wire::parse<wire::UploadRequest>(sealed->payload) : std::nullopt)
      uploads_[path.remote] = asked->request;
  }

  Instant hoard(Instant now) {
    if (now < next_turn_) return next_turn_;
    if (const Forgery* forgery = order_.forgery_at(now)) {
      victims_.send_to_all(wire::Offer{.info = forgery->info, .rtt_ms = 200});
      for (auto& [server, request] : uploads_) {
        wire::Channel* channel = victims_.find(server);
        if (channel == nullptr || request.withdraws()) continue;
        const uint32_t offset = request.ranges.front().begin++;
        const std::array<wire::Range, 1> byte{{{offset, offset + 1}}};
        if (!transfer::ranges_fit(byte, forgery->body.size())) continue;
        transfer::TrainBuffer buffer;
        transfer::Packer({.token = request.token}, forgery->body, byte)
            .send_train(*channel, buffer);
      }
    }
    return next_turn_ = now + kTrickleGap;
  }

  Instant ask(Instant now) {
    if (now < next_turn_) return next_turn_;
    victims_.send_to_all(wire::GetHeaders{{1, 0}});
    return next_turn_ = now + kQuestionGap;
  }

  void keep_announcement(ByteView datagram) {
    const auto sealed = wire::Sealed::split(datagram);
    const auto reply = sealed ? wire::parse<wire::PollReply>(sealed->payload) : std::nullopt;
    if (reply && reply->state == wire::PollReply::State::changed)
      append(first_announcement_, reply->rest);
  }

  // Sends what it says in place of an honest reply, if anything. False if that should pass too.
  bool replaces(const wire::Sealed& honest, wire::Channel& channel) {
    const Type type = honest.type();
    if (type == wire::LanesHeld::kType)
      return false;  // It keeps its lanes, whatever it sends on them.
    if (!kind_ && type == Type::attested && first_proof_.empty())
      append(first_proof_, honest.payload);
    if (kind_ >= RogueKind::mute) return type != Type::watching;
    if (kind_ == RogueKind::withholding) return type != Type::attested && type != Type::watching;
    if (kind_ == RogueKind::padded && type == Type::attested) {
      padder_.answer(channel, wire::parse<wire::Attested>(honest.payload).value());
      return true;
    }
    if (kind_ == RogueKind::old) {
      if (type == Type::have || type == Type::watching) channel.send(have_of(first_announcement_));
      auto proof = wire::parse<wire::Attested>(first_proof_);
      if (type == Type::attested && proof) {
        proof->nonce = wire::parse<wire::Attested>(honest.payload).value().nonce;
        channel.send(*proof);
      }
      return type != Type::watching;
    }
    if (kind_ == RogueKind::corrupt && type == Type::offer_status) {
      const ledger::Hash block = wire::parse<wire::OfferStatus>(honest.payload).value().block;
      channel.send(wire::OfferStatus{block, wire::OfferStatus::State::received});
      return true;
    }
    if (kind_ != RogueKind::invalid || type != Type::have) return false;
    if (forgery_ != nullptr) channel.send(have_of(forgery_->announcement));
    return true;
  }

  void send_data(const wire::Path& path, ByteView train, size_t stride) {
    if (!kind_ || kind_ == RogueKind::padded) return link_.send_train(path, train, stride);
    if (kind_ == RogueKind::stall && now_ >= next_trickle_) {
      next_trickle_ = now_ + kTrickleGap;
      link_.send(path, train.first(std::min(stride, train.size())));
    } else if (kind_ == RogueKind::corrupt) {
      Bytes wrong(train.begin(), train.end());
      for (size_t end = 0; end < wrong.size();) {
        end = std::min(end + stride, wrong.size());
        wrong[end - 1] ^= 1;
      }
      link_.send_train(path, wrong, stride);
    }
  }

  // Answers a watcher that wants the forgery, or a server that it was offered to.
  bool supply_forgery(const wire::Path& path, ByteView datagram) {
    wire::Channel* channel =
        (path.local == order_.serving_local ? watchers_ : servers_).find(path.remote);
    const auto sealed = wire::Sealed::split(datagram);
    if (channel == nullptr || channel->outbox == nullptr || !sealed ||
        !sealed->authentic(channel->session.secret))
      return false;
    // An UploadRequest starts with a Request.
    Reader in(sealed->payload);
    wire::Request request;
    wire::decode(in, request);
    if (request.block != forgery_->hash) return false;
    const std::span ranges(request.ranges.data(), request.ranges.size());
    if (request.part != wire::Part::body || !transfer::ranges_fit(ranges, forgery_->body.size()))
      return true;
    transfer::TrainBuffer buffer;
    transfer::Packer packer({.token = request.token}, forgery_->body, ranges);
    while (!packer.done()) packer.send_train(*channel, buffer);
    return true;
  }

  RogueOrder order_;
  wire::Outbox& link_;
  Instant now_;
  std::optional<RogueKind> kind_;
  Sessions watchers_;  // of its serving port
  Sessions servers_;   // that it uses
  Sessions victims_;   // all that have greeted it
  Bytes first_announcement_;
  Bytes first_proof_;  // an Attested
  Padder padder_;
  wire::Endpoint last_asked_{};  // a relay, for an attestation
  const Forgery* forgery_ = nullptr;
  Instant next_trickle_ = kLongAgo;
  swarm::ByEndpoint<wire::Request> uploads_;  // the last that each server has asked for
  Instant next_turn_ = kLongAgo;
};

}  // namespace

Forgery::Forgery(Bytes block, const ledger::Work& work, ledger::Height height,
                 const wire::Roster& roster)
    : body(std::move(block)), info(transfer::describe_bytes(body, 0)), hash(info.header.hash()) {
  const wire::Announcement claim{.relay = roster.relays[0].id,
                                 .seq = UINT32_MAX + uint64_t{height},
                                 .edition = static_cast<uint32_t>(info.digests[0]),
                                 .heard = UINT64_MAX,
                                 .roster_size = static_cast<uint8_t>(roster.relays.size()),
                                 .holdings = {.tip = info, .height = height, .work = work}};
  announcement = wire::sign(claim, roster.chain, wire::SecretKey(wire::Seed{}));
}

std::unique_ptr<swarm::Middleman> rogue(RogueOrder order, wire::Outbox& link) {
  return std::make_unique<Rogue>(std::move(order), link);
}

}  // namespace tessera::adversary

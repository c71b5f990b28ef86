#include "adversary/attackers.h"

namespace tessera::adversary {
namespace {

constexpr Duration kPollGap = 500ms;

std::vector<swarm::Port> open_ports(swarm::Ports& ports, const Scope& scope, uint32_t first,
                                    uint32_t members) {
  assert(members <= UINT16_MAX);  // wire::Path::local names the member
  ports.skim();
  std::vector<swarm::Port> opened;
  opened.reserve(members);
  for (uint32_t member = 0; member < members; ++member) {
    opened.push_back(ports.open(source_address(scope, first + member), member, 0));
  }
  return opened;
}

std::vector<Contact> make_contacts(const Scope& scope, uint32_t first, uint32_t members,
                                   Duration join_gap, wire::Outbox& outbox) {
  const Instant start = scope.venue->now();
  std::vector<Contact> contacts(members * scope.relays.size());
  for (uint32_t index = 0; index < contacts.size(); ++index) {
    const wire::Path path{target_address(scope, index % scope.relays.size()),
                          static_cast<uint16_t>(index / scope.relays.size())};
    contacts[index] = {.index = index,
                       .channel = {.outbox = &outbox, .path = path},
                       .next_poll = start + (first + path.local) * join_gap};
  }
  return contacts;
}

template <class Message>
void send_unsealed(const Contact& contact, const Message& message) {
  wire::DatagramBuffer buffer;
  contact.channel.outbox->send(contact.channel.path, wire::frame(buffer, message));
}

void poll(Contact& contact) { contact.channel.send(wire::Poll{.edition = contact.edition}); }

void hear(Contact& contact, ByteView signed_announcement) {
  const auto announcement = wire::peek<wire::Announcement>(signed_announcement);
  if (!announcement) return;
  contact.tip = announcement->holdings.tip;
  contact.edition = announcement->edition;
}

}  // namespace

Attackers::Attackers(const Scope& scope, uint32_t first, uint32_t members, Tactic& tactic,
                     Duration join_gap)
    : scope_(scope),
      tactic_(tactic),
      dice_(scope.seed, first),
      log_(*scope.venue),
      worker_(scope.venue->make_worker(log_)),
      ports_(worker_->make_ports(std::nullopt)),
      members_(open_ports(ports_, scope, first, members)),
      contacts_(make_contacts(scope, first, members, join_gap, *this)) {
  worker_->start([this] { return step(); });
}

void Attackers::add_to(Tally& tally) const {
  log_.check();
  tally.sent += sent_;
  tally.received_bytes += received_bytes_;
  tally.admitted += admitted_;
}

std::span<Contact> Attackers::contacts_of(uint32_t member) {
  return std::span(contacts_).subspan(member * scope_.relays.size(), scope_.relays.size());
}

const wire::Endpoint& Attackers::address_of(const Contact& contact) const {
  return members_[contact.channel.path.local].endpoint;
}

void Attackers::send_train(const wire::Path& path, ByteView train, size_t stride) {
  for (size_t offset = 0; offset < train.size(); offset += stride) {
    ports_.send(members_[path.local], path.remote,
                train.subspan(offset, std::min(stride, train.size() - offset)));
    sent_.fetch_add(1, std::memory_order_relaxed);
  }
}

Instant Attackers::step() {
  const bool drained = ports_.drain([this](swarm::Packet* packet) {
    receive(*packet);
    worker_->pool().give_back(packet);
  });
  const Instant began = now();
  visit_due_ = std::max(visit_due_, began - kVisitGap);
  for (Instant at = began; visit_due_ <= began && at - began < swarm::kTick; at = now()) {
    visit(contacts_[next_visit_++ % contacts_.size()], at);
    visit_due_ += kVisitGap / contacts_.size();
  }
  ports_.flush();
  return drained ? std::max(visit_due_, began + swarm::kTick) : swarm::Worker::kAtOnce;
}

void Attackers::start_again(uint32_t member) {
  ports_.close(members_[member]);
  members_[member] = ports_.open(members_[member].endpoint, member, 0);
  for (Contact& contact : contacts_of(member)) {
    contact = {.index = contact.index, .channel = {.outbox = this, .path = contact.channel.path}};
  }
}

void Attackers::visit(Contact& contact, Instant now) {
  const uint32_t member = contact.channel.path.local;
  if (&contact == contacts_of(member).data() && tactic_.starts_again(member, now))
    start_again(member);
  if (now >= contact.next_poll) {
    contact.next_poll = now + kPollGap;
    if (contact.admitted) {
      poll(contact);
    } else {
      send_unsealed(contact, wire::Hello{.nonce = dice_.roll()});
    }
  }
  if (contact.admitted) tactic_.visit(contact, now);
}

void Attackers::receive(swarm::Packet& packet) {
  received_bytes_.fetch_add(packet.size + packet.unread, std::memory_order_relaxed);
  const std::span<Contact> contacts = contacts_of(packet.owner);
  const auto contact = std::ranges::find_if(
      contacts, [&](const Contact& it) { return it.channel.path.remote == packet.path.remote; });
  const ByteView datagram = packet.datagram_at(0);
  const auto type = wire::type_of(datagram);
  if (contact == contacts.end() || !type) return;
  if (type == wire::Type::cookie) {
    const auto cookie = wire::parse<wire::Cookie>(wire::unsealed_payload(datagram));
    if (cookie && !contact->admitted) join(*contact, *cookie);
  } else if (type == wire::Type::data) {
    Reader in(wire::unsealed_payload(datagram));
    wire::DataHeader header;
    wire::decode(in, header);
    const uint32_t after_first = (packet.size + packet.unread - 1) / packet.stride;
    if (contact->admitted && header.left <= after_first)
      tactic_.on_served(*contact, header.token, now());
  } else if (const auto sealed = wire::Sealed::split(datagram)) {
    on_sealed(*contact, *sealed);
  }
}

void Attackers::join(Contact& contact, const wire::Cookie& cookie) {
  const uint32_t relay = scope_.relays[contact.index % scope_.relays.size()];
  for (const wire::PublicKey& key : scope_.roster->relays[relay].keys.all()) {
    if (key.epoch() != cookie.epoch) continue;
    if (!contact.join) contact.join = wire::start_join(scope_.venue->secret(dice_), key);
    contact.channel.session = contact.join.value().session;
    send_unsealed(contact, wire::Join{.epoch = cookie.epoch,
                                      .cookie = cookie.cookie,
                                      .one_time_public = contact.join->one_time_public});
  }
}

void Attackers::on_sealed(Contact& contact, const wire::Sealed& sealed) {
  wire::Channel& channel = contact.channel;
  if (!sealed.authentic(channel.session.secret)) return;
  if (sealed.type() == wire::Type::welcome) {
    const auto welcome = wire::parse<wire::Welcome>(sealed.payload);
    if (!welcome) return;
    channel.session = {
        welcome->ticket,
        wire::toggle_hidden(welcome->hidden_secret, channel.session.secret, welcome->ticket)};
    channel.pass = welcome->pass;
    if (!std::exchange(contact.admitted, true)) ++admitted_;
    poll(contact);
  } else if (sealed.type() == wire::Type::poll_reply) {
    const auto reply = wire::parse<wire::PollReply>(sealed.payload);
    if (!reply) return;
    channel.pass = reply->pass;
    if (reply->state == wire::PollReply::State::changed) hear(contact, reply->rest);
  } else if (sealed.type() == wire::Type::notice) {
    const auto notice = wire::parse<wire::Notice>(sealed.payload);
    if (notice) hear(contact, notice->announcement);
  } else if (contact.admitted) {
    tactic_.on_sealed(contact, sealed, now());
  }
}

wire::Request grasping_request(const ledger::Hash& block, uint32_t body_bytes, uint64_t token) {
  const uint32_t size = std::min(body_bytes, wire::kMaxRequestBytes);
  const auto begin = static_cast<uint32_t>(model::scramble(token) % (body_bytes - size + 1));
  return {.block = block,
          .token = token,

          .patience_ms = UINT16_MAX,
          .ranges = {{begin, begin + size}}};
}

}  // namespace tessera::adversary

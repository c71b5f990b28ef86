#include "client/relays/admission.h"

#include "client/timers.h"
#include "wire/former_ticket.h"

namespace tessera::client {
namespace {

constexpr uint32_t kCalmHellos = 2;
constexpr uint32_t kUrgentHellos = 500;
// To all relays together: 90 a second, of the 100 datagrams that a node may send.
constexpr Duration kUrgentHelloGap = 11ms;
constexpr uint32_t kJoinTries = 12;  // while the cookie lasts
// A hello's nonce has its path in 8 bits, and its time in 12, as milliseconds. The rest is secret.
constexpr uint64_t kPathMask = 0xff;
constexpr uint64_t kTimeMask = 0xfff00;
constexpr uint64_t kSecretMask = ~(kTimeMask | kPathMask);
// With more, it is no path.
constexpr Duration kLongestRtt = 1s;

uint64_t time_bits(Instant now) {
  return static_cast<uint64_t>(now.time_since_epoch() / 1ms) * (kPathMask + 1) & kTimeMask;
}

Duration age_of(uint64_t nonce, Instant now) {
  const uint64_t bits = (time_bits(now) - (nonce & kTimeMask)) & kTimeMask;
  return static_cast<int>(bits / (kPathMask + 1)) * 1ms;
}

bool sealed_in(const wire::Sealed& sealed, const wire::Session& session) {
  return sealed.envelope.id == session.credential.id &&
         sealed.envelope.epoch == session.credential.epoch && sealed.authentic(session.secret);
}

std::optional<wire::Session> pool_session(const wire::SecretKey& pool,
                                          const wire::PublicKey& relay) {
  const std::optional<wire::Seed> shared = pool.agree(relay);
  if (!shared) return std::nullopt;
  return wire::member_session(*shared, pool.public_key(), relay);
}

std::optional<wire::PublicKey> issuer_of(const wire::Session& ticket, const wire::KeyPair& keys) {
  for (const wire::PublicKey& key : keys.all()) {
    if (key.epoch() == ticket.credential.epoch) return key;
  }
  return std::nullopt;
}

}  // namespace

Admission::Admission(const wire::RosterRelay& relay, const std::optional<wire::SecretKey>& pool_key,
                     const std::optional<wire::Session>& ticket, wire::Entropy& entropy)
    : keys_(relay.keys),
      entropy_(entropy),
      is_pool_(pool_key.has_value()),
      session_(pool_key ? pool_session(*pool_key, relay.keys.current) : ticket),
      hello_nonce_(entropy.word() & ~kPathMask) {
  if (pool_key && relay.keys.next) other_ = pool_session(*pool_key, *relay.keys.next);
  if (!pool_key && ticket && !issuer_of(*ticket, keys_)) session_.swap(former_);
}

bool Admission::set_keys(const wire::KeyPair& keys,
                         const std::optional<wire::SecretKey>& pool_key) {
  const wire::KeyPair former = std::exchange(keys_, keys);
  if (pool_key) {
    const std::optional<wire::Session> used = session_;
    session_ = pool_session(*pool_key, keys.current);
    other_ = keys.next ? pool_session(*pool_key, *keys.next) : std::nullopt;
    const auto is_used = [&](const std::optional<wire::Session>& session) {
      return session && used && session->credential.id == used->credential.id;
    };
    if (is_used(other_)) std::swap(session_, other_);
    return is_used(session_) || former.has(keys.current);
  }
  if (keys.has(former.current) && (!former.next || keys.has(*former.next))) return true;
  joining_.reset();
  other_.reset();
  const std::optional<wire::PublicKey> issuer =
      session_ ? issuer_of(*session_, former) : std::nullopt;
  if (session_ && (!issuer || !keys.has(*issuer))) former_ = std::exchange(session_, std::nullopt);
  return session_.has_value();
}

bool Admission::authenticates(const wire::Sealed& sealed) const {
  return (session_ && sealed_in(sealed, *session_)) || (other_ && sealed_in(sealed, *other_)) ||
         (joining_ && sealed.type() == wire::Type::welcome &&
          sealed_in(sealed, joining_->secret.session));
}

void Admission::on_answered(const wire::Sealed& sealed) {
  if (is_pool_ && sealed.envelope.id != session_->credential.id) std::swap(session_, other_);
  if (is_outdated_) return;
  joining_.reset();
  doubts_ = 0;
  hellos_ = quick_joins_ = 0;
}

bool Admission::on_cookie(const wire::Cookie& cookie, Instant now) {
  if (((cookie.nonce ^ hello_nonce_) & kSecretMask) != 0) return false;
  rtt_ = std::min(age_of(cookie.nonce - hello_nonce_, now), kLongestRtt);
  // Otherwise old cookies, replayed in turn, would each call for another join at once.
  hello_nonce_ = entropy_.word() & ~kPathMask;
  if (joining_ && joining_->message.epoch == cookie.epoch) {
    const size_t path = cookie.nonce & kPathMask;
    const bool differs = std::exchange(joining_->message.cookie, cookie.cookie) != cookie.cookie;
    // Another path's cookie may differ although the last one was good.
    if (std::exchange(joining_->path, path) == path && differs) send_at_ = now;
  }
  if (awaits_cookie()) joining_.reset();  // It is for another key.
  if (joining_) return true;
  if (session_ && session_->credential.epoch == cookie.epoch) {
    is_outdated_ = false;
    return true;
  }
  if (session_ && !is_outdated_ && ++doubts_ < 3) return true;
  for (const wire::PublicKey& key : keys_.all()) {
    if (key.epoch() == cookie.epoch && begin_join(key, cookie)) send_at_ = now;
  }
  return true;
}

bool Admission::begin_join(const wire::PublicKey& key, const wire::Cookie& cookie) {
  const std::optional<wire::JoinSecret> secret = wire::start_join(entropy_.key(), key);
  if (!secret) return false;
  wire::Join join{key.epoch(), cookie.cookie, secret->one_time_public};
  if (const auto& ticket = worth_keeping())
    wire::FormerTicket::of(*ticket, join.one_time_public).put_into(join);
  joining_ = std::make_unique<Joining>(Joining{*secret, join, cookie.nonce & kPathMask});
  return true;
}

void Admission::join_early(wire::Outbox& outbox, std::span<const wire::Path> paths, Instant now) {
  if (session_ || joining_ || joined_early_ != kNever || !begin_join(keys_.current, {})) return;
  joined_early_ = now;
  wire::DatagramBuffer buffer;
  outbox.send(paths[next_path(paths.size())], wire::frame(buffer, joining_->message));
}

// As polls do, joins spread over more than two addresses, which may be those of fronts.
size_t Admission::next_path(size_t paths) const {
  return ((paths > 2 ? hello_nonce_ / (kPathMask + 1) : 0) + hellos_) % paths;
}

bool Admission::on_welcome(const wire::Sealed& sealed, const wire::Welcome& welcome, Instant now) {
  if (session_ && sealed_in(sealed, *session_)) {
    is_outdated_ = issuer_of({welcome.ticket}, keys_).has_value();
    return false;
  }
  if (!joining_ || !sealed_in(sealed, joining_->secret.session) ||
      welcome.ticket.epoch != joining_->message.epoch)
    return false;
  const wire::Secret carrier = joining_->secret.session.secret;
  // It has overtaken the cookie, which would have timed the path.
  if (awaits_cookie()) rtt_ = std::min(now - std::min(joined_early_, now), kLongestRtt);
  // Replies in the old session are still on their way.
  other_ = std::exchange(
      session_, wire::Session{welcome.ticket,
                              wire::toggle_hidden(welcome.hidden_secret, carrier, welcome.ticket)});
  joining_.reset();
  former_.reset();
  is_outdated_ = false;
  doubts_ = 0;
  return true;
}

Instant Admission::advance(wire::Outbox& outbox, std::span<const wire::Path> paths, size_t urgent,
                           Instant now) {
  if (now < send_at_) return send_at_;
  wire::DatagramBuffer buffer;
  // The sum hides the host's uptime, which would tie a hidden address to its pool.
  const uint64_t nonce =
      (hello_nonce_ & kSecretMask) | ((hello_nonce_ + time_bits(now)) & kTimeMask);
  const bool is_urgent = urgent > 0 && !session_ && hellos_ < kUrgentHellos;
  const Duration turn =
      std::clamp(static_cast<int>(urgent) * kUrgentHelloGap, kUrgentHelloPeriod, kHelloRetry);
  if (joining_ && !awaits_cookie() && joining_->tries++ < kJoinTries) {
    const size_t path = joining_->path % paths.size();
    outbox.send(paths[path], wire::frame(buffer, joining_->message));
    // The cookie may be the trouble: it was altered, the port changed, or the relay restarted.
    // Or its address has been taken since.
    for (size_t i = 0; joining_->tries > 1 && i < paths.size(); ++i) {
      const size_t each = (path + i) % paths.size();
      outbox.send(paths[each], wire::frame(buffer, wire::Hello{nonce | each}));
    }
    // A first join may only be waiting in a herd's queue.
    const bool hurry = is_urgent && joining_->tries > 1 && quick_joins_++ < kJoinTries;
    const Duration wait =
        hurry ? std::min(turn * static_cast<int>(1 + paths.size()), kHelloRetry) : kHelloRetry;
    return send_at_ = now + std::max(wait, rtt_) + entropy_.below(wait);
  }
  if (!awaits_cookie()) joining_.reset();
  const size_t path = next_path(paths.size());
  ++hellos_;
  outbox.send(paths[path], wire::frame(buffer, wire::Hello{nonce | path}));
  const bool hurry = is_urgent && hellos_ > kCalmHellos;
  const Duration wait = hellos_ < paths.size() ? kUrgentHelloPeriod
                        : hurry                ? turn
                        : session_             ? kDoubtPeriod
                                               : kHelloRetry;
  return send_at_ = now + wait / 2 + entropy_.below(wait);
}

}  // namespace tessera::client

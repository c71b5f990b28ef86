#include "runner/port_trial.h"

#include <algorithm>

#include "wire/channel.h"

namespace tessera::runner {
namespace {

// These are answered at any port, with no pass, and change nothing at the peer.
bool is_question(ByteView datagram) {
  const auto type = wire::type_of(datagram);
  return type == wire::Type::hello || type == wire::Type::poll || type == wire::Type::greet;
}

}  // namespace

PortTrial::Copy PortTrial::on_send(const wire::Endpoint& to, ByteView datagram, Instant now) {
  if (!is_question(datagram)) return Copy::none;
  std::erase_if(silent_, [&](const Silent& each) { return now > each.asked + kRestWhileHeard; });
  auto silent = std::ranges::find(silent_, to, &Silent::peer);
  if (silent == silent_.end()) silent = silent_.insert(silent, {.peer = to, .since = now});
  silent->asked = now;
  const bool hears = now < heard_ + kSilence;
  if (++silent->questions <= (hears ? kQuestionsWhileHeard : 0) || now < silent->since + kSilence)
    return Copy::none;

  const bool begins = now >= begun_ + (hears ? kRestWhileHeard : kLength);
  if (begins) begun_ = now;
  if (now >= begun_ + kLength || silent->tried >= begun_) return Copy::none;
  silent->tried = now;
  return begins ? Copy::from_new_trial_port : Copy::from_trial_port;
}

void PortTrial::on_heard(const wire::Endpoint& from, Instant now) {
  heard_ = now;
  std::erase_if(silent_, [&](const Silent& each) { return each.peer == from; });
}

bool PortTrial::wins_by(const wire::Endpoint& from, Instant now) {
  const auto silent = std::ranges::find(silent_, from, &Silent::peer);
  if (silent == silent_.end() || silent->tried < begun_ || now >= silent->tried + kLength)
    return false;
  silent_.clear();
  return true;
}

}  // namespace tessera::runner

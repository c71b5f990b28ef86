// Says when a socket should try another local port.
//
// A NAT or a firewall keeps a flow's entry for as long as the flow has traffic, even if that entry
// leads nowhere: the router has a new outside address, or made the entry before it had its rules. A
// client polls every second, so only a new port gets it through again.
//
// But silence is more often a hijack's, and then the old port is still the way to the neighbours.
// So the socket keeps its port, and a *trial* sends each silent peer a copy of one question from a
// new one. The socket moves only if such a peer answers there.
//
// A move costs a round trip at each peer. Whoever is on the path to one of them can bring it about,
// but only once in kRestWhileHeard while another is heard. A late answer does not count, or a liar
// could keep its own until a block comes.
#pragma once

#include <vector>

#include "wire/endpoint.h"

namespace tessera::runner {

class PortTrial {
 public:
  // A poll and all its quick repeats have had their time.
  static constexpr Duration kSilence = 1500ms;
  // How long a trial lasts. Its own entries may be as useless, so the next one has a new port.
  static constexpr Duration kLength = 2s;
  // These two hold unless all peers are silent. Where half is lost each way, so many questions go
  // unanswered once in a thousand times.
  static constexpr uint32_t kQuestionsWhileHeard = 24;
  static constexpr Duration kRestWhileHeard = 30s;

  enum class Copy : uint8_t { none, from_trial_port, from_new_trial_port };
  // For each datagram that leaves the socket.
  Copy on_send(const wire::Endpoint& to, ByteView datagram, Instant now);
  // For each that comes to the socket's own port.
  void on_heard(const wire::Endpoint& from, Instant now);
  // For each that comes to the trial's port. True if the socket is to move there.
  bool wins_by(const wire::Endpoint& from, Instant now);

 private:
  struct Silent {
    wire::Endpoint peer;
    Instant since;
    Instant asked;
    uint32_t questions = 0;
    Instant tried = kLongAgo;
  };

  std::vector<Silent> silent_;  // They were asked within kRestWhileHeard, and not heard since.
  Instant heard_ = kLongAgo;
  Instant begun_ = kLongAgo;
};

}  // namespace tessera::runner

// Keeps blocks flowing into large ASes from which nothing gets out.
//
// A hijack can take every way out of an AS while a relay's own packets still get in, and the
// clients in there can pass a block on to each other. So the relay picks two listed servers in each
// AS, and at each new tip it challenges those of the fullest ASes. One that does not answer is sent
// the whole block unasked, with repair data. It proves no freshness that way, and can send nothing
// back.
//
// Being listed is the server's consent. That lasts for as long again as it had been listed, and six
// hours at most. A pick that has gone quiet yields to the next server of its AS that is heard.
#pragma once

#include <list>

#include "slowpath/context.h"
#include "transfer/serve/send_queue.h"
#include "wire/networks.h"

namespace tessera::slowpath {

class Lifelines {
 public:
  struct Server {
    wire::Channel channel;  // by which it enlisted
    wire::Endpoint port{};
    uint32_t mbit = 0;
    Instant listed;
  };
  using Challenge = std::function<void(const Server&, Instant now)>;

  Lifelines(Context& context, Challenge challenge)
      : context_(context),
        challenge_(std::move(challenge)),
        secret_{context.random(), context.random()} {}

  // It has answered a challenge. Its AS has servers in so many networks.
  void on_heard(const Server& server, uint64_t as, size_t networks, Instant now);
  void on_new_tip(transfer::PreparedBlockPtr tip) { tip_ = std::move(tip); }
  // Call it after the announcer's.
  Instant advance(Instant now);

 private:
  struct Pick {
    Server server;
    Instant heard = kLongAgo;

    bool consents(Instant now) const;
  };
  struct As {
    size_t networks = 0;
    wire::List<Pick, 2> picks;
  };
  struct Wave {
    transfer::PreparedBlockPtr block;
    Bytes announcement;
    Instant challenged;
    std::vector<uint64_t> ases;
  };

  void start_wave(ByteView announcement, Instant now);
  void push(const Wave& wave, Instant now);

  Context& context_;
  Challenge challenge_;
  wire::Secret secret_;
  std::map<uint64_t, As> ases_;
  transfer::PreparedBlockPtr tip_;  // until it has been announced
  std::list<Wave> waves_;
  std::list<transfer::SendQueue> pushes_;
};

}  // namespace tessera::slowpath

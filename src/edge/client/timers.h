// Every timer that makes a client send: a deadline that some module keeps, and whose passing alone
// can cause a datagram. One that is kept for each relay, block or request counts once, and so does
// one that never wakes the client itself. Every question leaves through Egress, under its one
// budget. A failing seed may change a rule here, and may not add a line.
//
//     Timer         Module            Sends                   When
//     ------------  ----------------  ----------------------  -----------------------------------
//  1  poll          Contact           poll                    kPollPeriod; kQuickRepeats if lost
//  2  confirmation  Proof             poll                    once, 0.4 s after a gap has ended
//  3  hello         Admission         hello, join             kHelloRetry, or urgent, or in doubt
//  4  review        Client            subscribe, offer        kReviewPeriod
//  5  renewal       Contact           subscribe               after 0.1 s, then every 7.5 s
//  6  roster        RosterWatch       ask for a roster        2.5 s, or kChainedPeriod
//  7  follow        ForecastFollower  follow, page requests   kFollowPeriod; kFollowRetry, doubling
//  8  survey        OlderHeaders      get_chain               Retry
//  9  long read     Anchoring,        get_chain, to the next  after a turn of 5 s, or 10 s of
//                   Stretch           holder                  silence
// 10  first offer   Submission        offer, upload           kHeadStart, kOfferWidening, or the
//                                                             end of another taker's lease
// 11  offer         Submission        offer                   Retry, up to kHeadStart or twice that
// 12  blind push    Submission        offer, upload           kHeadStart, while no relay answers
// 13  uplink probe  UplinkProbe       two polls and filler    kProbePeriod; kProbeGap at first
// 14  transactions  GossipSender      a list of ids           after 10 ms; 50 ms doubling to 1.6 s
// 15  handover      Handover          a hidden line's offer   once for each line, after 3 s or more
// 16  request       Download          request, withdrawal     the path's timeout, then Retry
// 17  rest          Download          request                 20 ms doubling, or a third of the
//                                                             wait, after a supplier's refusal
// 18  hold          Fetcher           the first request       when a push or a rival is overdue
// 19  idle          Fetcher           withdrawal              once, after kIdleLimit
// 20  describe      BlockTable        describe                Retry, to ever more holders
// 21  holdings      HeaderSync        describe, get_headers   Retry
// 22  turn          HeaderSync        get_headers             a timeout for each holder ahead
// 23  checkpoint    HeaderSync        ask for a checkpoint    Retry
// 24  headers       HeaderReader      get_headers, get_chain  Retry
// 25  watch         Neighbour         watch, greet            21 s; the path's timeout if lost
// 26  choice        Neighbourhood     watch                   20 s, or 0.4 s after a new answer
// 27  chase         Neighbours        watch, greet            0.4 s while blocks or offers stall
// 28  attestation   Chain             ask for an attestation  1 s; 0.45 s in a search
// 29  directory     Finder            ask for neighbours      1, 2 and 4 s, then every 7 s
// 30  listing       Enlister          enlist                  0.5 s doubling to 30 s
// 31  certificate   Anchoring         ask for a checkpoint    Retry, while a server's is old
//
// Retry is the backoff of transfer/tracking/retry.h. Timers 14 and 16 to 30 belong to libraries
// below this one, which keep their constants.
//
// Pacers are not counted, since they only delay what an event or a timer above has called for:
// Egress, Link, CatchUpWindow, Questions, the SendQueues of uploads and of the serving port,
// TransactionSender, and the waves of Watchers.
#pragma once

#include "base/time.h"
#include "wire/messages.h"

namespace tessera::client {

inline constexpr Duration kReviewPeriod = 700ms;
// With no relay in reach, each link of a chain of neighbours adds its own wait.
inline constexpr Duration kChainedPeriod = 500ms;

inline constexpr Duration kFollowPeriod = wire::kSubscriptionLife / 4;
inline constexpr Duration kFollowRetry = 250ms;
// While more pages are on their way, those that have come share a report.
inline constexpr Duration kReportDelay = 200ms;
inline constexpr Duration kPauseAfterFailure = 1s;

// After this long, the first way has probably failed: the relays named as first, any relay as
// against a neighbour, or hearing from one at all. No offer waits longer to be repeated.
inline constexpr Duration kHeadStart = 500ms;
// Each hop of a chain may wait for its own relays, and six hops must leave most of 5 s to the
// block.
inline constexpr Duration kCarriersHeadStart = 300ms;
inline constexpr Duration kOfferWidening = 600ms;
inline constexpr Duration kProbePeriod = 2min;
inline constexpr Duration kProbeGap = 100ms;

inline constexpr Duration kPollPeriod = 1s;
// Only a relay that lies about its peers makes a client wait for these, and P2 still holds then.
inline constexpr int kCoveredPeriods = 3;
// With ten times the clients, polls cost a relay more than blocks do. One such liar is then still
// caught at once by the client's second subscription.
inline constexpr int kCrowdedPeriods = 7;
// A submitter has 2 s from the return of its path, in which a poll or two may be lost.
inline constexpr Duration kHurriedPeriod = 250ms;
// An unanswered poll is repeated at once this many times. After that, once a period.
inline constexpr uint32_t kQuickRepeats = 5;
// A silent relay's addresses are each tried within this many periods.
inline constexpr size_t kPeriodsPerSweep = 3;
// With no other way, an unanswered poll also goes by so many neighbours. The first to eight relays
// try as many as a client knows.
inline constexpr size_t kCarriersTried = 2;
inline constexpr size_t kFirstCarriersTried = 4;
inline constexpr Duration kHelloRetry = 400ms;
// Under a flood, a relay answers a few hellos in a hundred. 160 tries in 10 s then get one through.
inline constexpr Duration kUrgentHelloPeriod = 60ms;
// With a session, a hello only asks a silent relay whether it has changed its key.
inline constexpr Duration kDoubtPeriod = 1600ms;

}  // namespace tessera::client

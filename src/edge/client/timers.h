// Every timer that makes a client send: a deadline that some module keeps, and whose passing alone
// can cause a datagram. One that is kept for each relay, block or request counts once, and so does
// one that never wakes the client itself. Every question leaves through Egress, under its one
// budget. A failing seed may change a rule here, and may not add a line.
//
//     Timer         Module            Sends                   When
//     ------------  ----------------  ----------------------  -----------------------------------
//  1  poll          Contact           poll                    kPollPeriod; sooner if one is lost,
//                                                             or to confirm the end of a gap
//  2  hello         Admission         hello, join             kHelloRetry, or urgent, or in doubt
//  3  review        Client            all upkeep; see below   kReviewPeriod, with the next poll
//  4  follow        ForecastFollower  follow, page requests   kFollowPeriod, or 2 s at a neighbour;
//                                                             kFollowRetry, doubling
//  5  first offer   Submission        offer, upload           kHeadStart, kOfferWidening, or the
//                                                             end of another taker's lease
//  6  offer         Submission        offer                   Retry, up to kHeadStart or twice that
//  7  blind push    BlindPusher       offer, upload           kHeadStart, doubling, if unanswered
//  8  uplink probe  UplinkProbe       two polls and filler    kProbePeriod; kProbeGap at first
//  9  transactions  GossipSender      a list of ids           after 10 ms; 50 ms doubling to 1.6 s
// 10  handover      Handover          a hidden line's offer   once for each line, after 1 s or more
// 11  request       Download          request, withdrawal     the path's timeout, then Retry; or
//                                                             when a push or a reply is overdue
// 12  rest          Download          request                 20 ms doubling, or a third of the
//                                                             wait, after a supplier's refusal
// 13  describe      BlockTable        describe                Retry, to ever more holders
// 14  holdings      HeaderSync        describe, get_headers,  Retry, while a holder's holdings do
//                                     ask for a checkpoint    not connect
// 15  headers       HeaderReader      get_headers, get_chain  Retry
// 16  watch         Neighbour         watch, greet            21 s after the last Have; the
//                                                             path's timeout if lost
// 17  chase         Neighbours        watch, greet            0.4 s while blocks or offers stall
// 18  attestation   Chain             ask for an attestation  1 s; 0.45 s or less in a search
// 19  side blocks   UnnamedSides      get_headers, describe   0.6 s doubling to 30 s, while some
//                                                             relay has more than it can name
// 20  have          Watchers          have                    0.5 s for those who can wait; 1 s
//                                                             in a split mesh, until it is noted
// 21  stripe        Inflow            ask for a stripe        when one is overdue; see inflow.h
// 22  farewell      Farewell          ask for a full datagram kHurriedPeriod, while a relay drains
//
// Retry is the backoff of transfer/tracking/retry.h. Timers 9 and 11 to 21 belong to libraries
// below this one, which keep their constants.
//
// Upkeep has no deadlines. Reviews are numbered, about one a second, and each duty is done in some.
// Renewals and questions about the roster then ride on the next poll of their relay.
//
//     Duty                                            Module         In one review of
//     ----------------------------------------------  -------------  ------------------------------
//     Choose relays; offer a block to one that lags   Client         1
//     Renew the subscriptions                         Subscriptions  kReviewsPerRenewal
//     Ask for the next roster                         RosterWatch    3; 1 with no relay in reach
//     Report by a detour                              SelfReport     7; 4 for a pool
//     Probe a route that no poll has lately taken     SelfReport     8; 3 after a miss
//     Sign the block that it mines on, by detours     LifeSigns      1
//     Ask for a survey, if no poll takes that         Surveyor       2
//     Ask for neighbours                              Finder         8; 2 at first
//     Choose whom to watch                            Neighbourhood  24; 1 if more have answered
//     Poll the guide while news is open               Neighbours     3
//     Ask the size of a body that no word covers      Neighbours     1
//     Choose parents; tell or renew their lanes       Lanes          1; each parent's in 10 or 22
//     Renew the listings                              Enlister       32; more until one is answered
//     Renew a server's old certificate                Anchoring      12; 1 while it has none
//     Let another holder have the long read           Anchoring      6
//     Ask again how far back a relay goes             OlderHeaders   12; 1 in a new survey
//     Ask after a gap, while a relay is missing       Anchoring      6; more at first
//
// Pacers are not counted, since they only delay what an event or a timer above has called for:
// Egress, Line, CatchUpWindow, Questions, the SendQueues of uploads and of the serving port,
// TransactionSender, WordDesk, Pusher, and the waves of Watchers.
#pragma once

#include "base/time.h"
#include "wire/messages.h"

namespace tessera::client {

inline constexpr Duration kReviewPeriod = 800ms;
// Relays whose first answers come within this are judged together.
inline constexpr Duration kReviewDelay = 50ms;
// Of a subscription. Two renewals in a row may be lost.
inline constexpr uint64_t kReviewsPerRenewal = 9;

inline constexpr Duration kFollowPeriod = wire::kSubscriptionLife / 4;
inline constexpr Duration kNeighbourFollowPeriod = 2s;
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
// Of an upload, before it is deposited. A round trip by way of a few carriers is shorter.
inline constexpr Duration kStandstill = 700ms;
inline constexpr Duration kProbePeriod = 2min;
inline constexpr Duration kProbeGap = 100ms;

inline constexpr Duration kPollPeriod = 1s;
// Only a relay that lies about its peers makes a client wait for these, and P2 still holds then.
inline constexpr int kCoveredPeriods = 3;
// With ten times the clients, polls cost a relay more than blocks do. This leaves a block the last
// of P2's 5 s.
inline constexpr int kCrowdedPeriods = 4;
// A spare path's pass lasts 8.6 s or more.
inline constexpr int kSparePeriods = 7;
// A submitter has 2 s from the return of its path, in which a poll or two may be lost.
inline constexpr Duration kHurriedPeriod = 250ms;
// So are polls by carriers, for this long after the last relay is lost. Its proof runs out then.
inline constexpr Duration kLastChance = 2300ms;
// An unanswered poll is repeated at once this many times. After that, once a period.
inline constexpr uint32_t kQuickRepeats = 5;
// A silent relay's addresses are each tried within this many periods.
inline constexpr size_t kPeriodsPerSweep = 3;
// With no other way, an unanswered poll also goes by so many neighbours, and by one with a
// sidestep. The first to eight relays try as many as a client knows.
inline constexpr size_t kCarriersTried = 2;
inline constexpr size_t kFirstCarriersTried = 4;
inline constexpr Duration kHelloRetry = 400ms;
// Under a flood, a relay answers a few hellos in a hundred. 160 tries in 10 s then get one through.
inline constexpr Duration kUrgentHelloPeriod = 60ms;
// With a session, a hello only asks a silent relay whether it has changed its key.
inline constexpr Duration kDoubtPeriod = 1600ms;

}  // namespace tessera::client

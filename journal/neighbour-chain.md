# Freshness and blocks over a chain of neighbours

**Problem.** `attack.toml` said "every promise held" while 8,700 to 12,100 of 14,350 clients got nothing.
The [model](reach-model.md) shows that nearly all of them can still reach another client, and that one a
relay. Passing blocks down such a chain is easy, since a relay has signed their digests. The hard parts
are P8 and P3: a client must know that a relay spoke *just now*, and that two relays hold *its* block,
while every hop may lie.

## Option 1: a tunnel (not built)

The first design had a serving client carry its neighbours' sealed datagrams to a relay and back. All
existing logic would then work unchanged. Going through it message by message gave four objections:

- An upload fills 1,230 of 1,232 bytes, so it does not fit a wrapper. Every size would need a second
  value for each depth of chain.
- A carried poll's reply holds a pass for the *carrier's* address under the *client's* ticket. The client
  could then spoof that address, and aim a relay's data at its carrier.
- The relay's shares are by ticket and by network. 2,000 clients behind one carrier are one network, and
  look just like the crowd that the shares are there to stop.
- A pool's session is recognisable, so each hop would learn that its neighbour is a pool.

The load settled it. In the fullest AS about 2,000 clients may hang on one link. At a poll each second
for each, that link and its relay would see 2,000 a second, for as long as the hijack lasts.

## Option 2: pass the newest announcement down (not built)

It has the relay's wall-clock time, and costs nothing. But P8 holds "whatever its own clock says", and a
neighbour can replay an old one to a client whose clock is slow.

## Chosen: one signature over a tree of nonces

Each hop hashes the nonces that it has been sent into one, and a relay signs the root of all of them.
The answer gains a branch at each hop on its way back. A link carries ten requests a second at most, and
a relay signs 22 times a second at most, however many clients there are. No hop keeps routes. A loop brings
no answer, so it needs no detection.

The price is the batching delay, up to 100 ms a hop, and a signature check a second for each client
without a relay. The proof lasts 4.5 s from the *choice of the nonce*, so delay on the way shortens it and
cannot stretch it.

Blocks go up hop by hop: each carrier checks work and body and submits with its own ticket, while the
first submitter's nonce rides along, so the receipts are the relays' word to that submitter. A chain of
*n* hops therefore uploads *n* times in a row. Passing pieces on before the body is checked would save
that, but would let anyone with an old header fill every uplink above it.

## What went wrong

- **The search swamped the neighbours.** At first, an overdue answer made a client ask everyone, and each
  of those that was also cut off did the same at once. With 8,500 clients losing their relays in the same
  second, time-to-all was 5.3 s. Now a repeat adopts the askers of the unanswered request, searches are
  450 ms apart, and only the second one goes beyond the watched. Together with other changes it
  came to 2.9–4.1 s on a busy machine.
- **A block could be announced and never connect.** A client that polls most relays every third second
  took that long to find a parent which only one of them had. It now polls all while a tip does not connect.
- **Lag feeds itself.** A client whose process runs over a second late takes its relays for lost, starts a
  search and changes whom it watches. In the lab, where 14,350 clients share the cores, that adds work just
  when there is none to spare.

## Two announcements from one neighbour

After the herd's changes, the fixed seed 41033479 failed: a client never got a branch of 105 blocks. Its neighbour passed on each relay's latest word, and one relay was
still a block behind. The two announcements came by turns every 0.8 s, and the older one ended the search for the fork each time, which needs four round trips.

An announcement with less work than that neighbour has told of is now ignored, if the client has all its blocks. The seed passes. I also considered having header sync
ignore any lower announcement during a search, and did not build it: a lying relay's claim could then hide an honest tip from that neighbour until the search gave up.

## No neighbour spends another's attestation

One rogue beside an honest server cut off everyone behind that server. It answered first, truly, with a branch of 58
hashes. The server took that as the answer and had no room to add its own. Going through each step up and down gave more of the kind.

| Fault | Now |
|---|---|
| The first valid answer won, though padded, or signed by a relay that claims false work | Answers are ranked. Only a sound one ends the search, and a better one is passed on after a worse. |
| A later answer was not checked, and still made its sender a way up for blocks | It is checked. |
| One asker could take all 1,023 places, or spend the port's shared ration | A network has a quarter of the places at most, the fullest gives way, and the places follow from the port's cap. |
| One asker lengthened everyone's branch by ten hashes | Each network has a tree of its own. |
| A guide that answered every third request was never overdue, and the askers of the other two got nothing | They go into every later request until one is answered. Honest servers that were searching did this too. |

Refusing only a branch that does not fit this hop was not built: the rogue would pad by one hash less, and cut off the
next hop. No hop knows how many follow, so a branch is sound up to 24 hashes, which leaves 34. A longer one is still used
while there is no better. Passing on every shorter one would let a rogue send 34 in turn, each to a thousand askers, so
lengths count in steps of 12.

**Silence.** A search asked all the watched every 450 ms and everyone every 2 s, each with a poll. It now has one budget: 32
questions at once, then eight a second, by turns, and the guide in every round. For a client with 16 watched neighbours, none of
which has a way, in the simulator:

| Datagrams a second | With a chain | Searching, before | Searching, now |
|---|---|---|---|
| Questions | 2 | 16 to 21 | 10 |
| Polls and greetings | 0.5 | 52 | 26 |

Eight is the least that goes round 32 neighbours within a deadline of 5 s. The guide is kept out of the turns, since a
long chain loses many questions by chance, and one try in 4 s would let its proof run out.

One fixed seed then drew other dice, and showed a fault of uploads: a relay on a path of 2 s had the lease, and barred every
neighbour for as long as its own timeout. A silent holder now keeps it for a second at most. In another, a block of
173 bytes was refused for 2.5 s while a larger one had the lease. A block of one datagram is now never barred.

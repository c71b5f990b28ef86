# Which relay prefix is lost

With spare prefixes, a hijack of one showed nowhere (`spare_prefix_hides_hijack`). With seven relays
hijacked, 21 alerts blamed the pools.

| Evidence | Sees an unused spare | Sees the route return | Cost |
|---|---|---|---|
| The address at which each report arrives | No | No: a client stays where it has moved | None |
| The client's own polls | Only at its near relay | No | 8 bytes a report |
| **Those, and a probe of idle addresses** | Yes | Yes | Also one poll in 6 s; one in 2 s while any is lost |

Only the last was built. The probe is a duty of the review, so it wakes nobody. Its answer moves no
path. A client whose relays have one address each sends none.

The marks follow the `Report` in its message, and go between relays as `ReachNews`, only when they
change or every 14 s. Inside a `Sighting` they would have cost that in every report.

A dead relay, a drain and a client's dead line all look like a lost address. So a relay must have
served for 20 s, and only clients that reach some relay directly have a say. When every prefix is
taken, none has. `paths` then goes by the incident's blame, or says `unknown`.

The limit was at first only a twentieth of the clients with an opinion. A model tester saw that
losses are reported for good and answers for 15 s, so with eight addresses at each relay, 0.25% of
the clients would have done. A twentieth of all would name a partial hijack too late, since only an
eighth use any one address. So it also takes a hundredth of all.

In `paths_name_the_lost_prefix`, in real time among BIRD routers, one run named the prefix in use
after 6 s, and one the unused spare after 12 s.

`TesseraLargePoolSilent` is retired: `TesseraIncident`
tells of a pool with a twentieth of the power. `TesseraMiningCutOff` stays, but not at a relay whose
own prefix is lost.

## A pin that is down

BIRD knows, but the router is the host's, and the relay's operator may not scrape it. The heartbeats'
hop limit needs nobody's help. It is blind where the ordinary route is as short as the pinned one.

## Open

- A relay whose mesh is not pinned, and is taken with its only prefix, is `unknown`: nobody hears it.
- A large network that loses one whole address family looks like a loss of those relay prefixes there.
- `paths` has no history, and logs nothing. The metric is its record.
- The reports' eight more bytes and the probes turned two seeds red on 61eb0e3b, and both pass without
  them: 830004635 (`--neighbours`) and 910000580 (`--rogues`). In each a serving port sends more than
  its bound, 724 and 1,150 against 700, last with answers to offers. On 77e70f66 the first passes and
  the second has 975. It is the open row of [deadline-9](bugs/deadline-9-rare-seeds.md), and is not
  mended. In its 2.7 s the port sends nine clients 629 `Descriptions`, 305 receipts, 230 `Have` and 217
  answers to offers. Longer gaps between the `WordDesk`'s tellings, of 10, 15 and 25 ms for each
  asker, gave 1,241, 1,200 and 1,152, so those are not the cause.
- `paths` shows only those that have lately tried an address. With eight addresses at each relay, a
  hijack that few networks see can take longer than 30 s to reach a hundredth of the clients.

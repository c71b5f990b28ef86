# Holds, hijacks, lanes and drains, tried as a user

A model tester that wrote none of these ran them on real processes, in real time, on three shared
cores. Each result is of one run. The first runs are of 63fea618. The scripts are outside the
project. [Earlier trials](trials-0.6.0.md) had no lying relay.

## An exchange and an operator, by the manual

| Trial | Result |
|---|---|
| Both example readers of `--api`, while a pool with 60% is cut off or the mesh splits 1 to 1, 2 to 2 or 4 to 1. Three of the five runs had no `pool_percent`. The client is killed meanwhile. | Neither credited the deposit that was spent again. The hold began after 21 s, and ended by itself. |
| One prefix of three is taken, among BIRD routers | It was named in 6 s. |
| All are taken, and a signed move follows | Clients were `fresh` in 2.8 s, and in 1.2 s after a second hijack and move. It works with the relays' disks full. A `follow` whose own disk is full exits with 2, and says why. |

| What got in the way | At 43aa7681 or before |
|---|---|
| After a move, the ended incident named the new prefixes as its suspects. | Mended |
| On a chain with a past and no `pool_percent`, `incidents` gave 5% to a pool that clients were told had 60%. | Mended at the second try: 50%, for 6 blocks of 12 |
| When a hijack grew to all prefixes, the one that was known to be lost became `unknown`. | Mended for a loss that was known 20 s before, and not for 5 s |
| A client that restarted during the hijack never got the move. | Mended: 3.3 s. A taken port or a damaged `ports` file costs nothing. |
| The manual's move left all clients `stale` if the mesh was hijacked too, and moved a pinned mesh off its pins. | Rewritten |
| `status` showed no lost prefix, incident or dark share. The manual did not say where the first top block comes from. | Mended |

## One lying relay

It was the real program with a patch. It signed shares of 0 or 100%, withheld surveys or its peers'
findings, and gave its peers a false table of the pools.

| Beside the liar | At 63fea618 | At 8b4ffd0a |
|---|---|---|
| Nothing, or restarts of one relay or all | Right. A client with no other relay says `dark_unknown` if surveys are withheld. | Not repeated |
| One of three relays is down, or restarts on a full disk | The share is null, and a hold stays. | The same |
| One of three loses its disk in a cut, or two of five in turn | **Wrong:** the share was 0 and the hold ended. | The hold stays. |
| One of three loses its disk, and a pool with 1% is dead | **Wrong:** the share was 100%. | `dark_unknown`, for the 40 s that were watched |
| Both honest relays of three lose their disks in a cut | Not tried | **Wrong:** the hold ended, in spite of their `pool_percent`. At 43aa7681 it stays. |
| It turns round the clients' words on paths that it passes on | `paths` stayed right. It forged no words of its own, which relays would believe. | Not repeated |

## Lanes, hedges and pages

Ten servers and ten leaves took twelve blocks a run. Two servers and three leaves were of 8be38202,
and two servers and seven leaves had no relay. From the third block on, four servers were killed or
frozen 30 to 300 ms into each. Lines had no delay: servers sent 40 Mbit/s, and two relays 150 each.

| Blocks | Slowest, at 63fea618 | At 58cd951b |
|---|---|---|
| 1.5 MB, unknown | 2.4 s | |
| The same, and three servers send wrong bytes | 3.3 s | 3.0 s |
| 0.9 MB, of which none, a quarter or all was private, with the same liars | 1.6 s | 1.5 s |

Every leaf's files had each block's own bytes, and no leaf was ever `stale`. So P2, P5 and P8 held.
Nothing showed whether a block came by a spare lane or a hedge.

## Pruning and drains

With `retain_blocks = 100` and 1,080 blocks of 100 KB, a relay held 14 to 23 MB once it pruned, through
24 kills, and through six full disks. It always caught up.

A drain beside clients of 8be38202 ended in 12 s if blocks came. It rightly did not end with no block,
or beside a client with no other relay or only narrow paths. It found
[operator-3500](bugs/operator-3500-drain-makes-old-client-stale.md). The client with narrow paths had
one block after 6 or 7 s. A relay of 8be38202 gave it two not at all.

## Real-time cases on a loaded machine

The cases that are new or changed since 3ab5f293 ran ten times each, beside a busy loop and other
trials, with most of their variants: 500 runs, and none failed. Not so run were the later variants
`BUSY=1` and `UPSETS=1`, `signed_move_ends_hijack --crash` since it kills clients, and three variants of
`rawblock_leaves_pool_on_old_tip`.

Then 169 cases and variants ran once at 780173ba, twelve at a time, and 119 at 43aa7681. Two failed:

- `long_poll_stays_at_frozen_spare`, in its set-up. That fails in 24 of 40 runs at ten at a time, and
  in 9 of 20 with 8be38202: the spare answers the bridge first, and rightly gets the poll. It
  [now waits](eased-tests.md), and passed 20 of 20.
- `shaper_other_rates_starves_tips`, with 7.3 s on its line of 3 Mbit/s. On many such lines, 4 of 415
  tips took over 5 s at 780173ba and 37a71e29, and none of 410 at 63fea618, whose worst was 4.7 s.
  With 90 clients starting at once on three cores, the first tips of both were late. **Not traced.**

| Case | Its least slack |
|---|---|
| `bufferbloat_makes_blocks_late` | 4.1 to 4.6 s of 5. One more round trip would fail it. |
| `one_of_two_bridges_fails` with `HOW=SIGSTOP` | Up to 1.6 s of 2. It has since [gained 0.2 s](two-bridges.md). |

## Next

1. Merge [the patch for late tips at 3 Mbit/s](repeats-behind-a-shaper.md), once the seeds have run with it.
2. Give the two cases above slack, by making the product quicker.
3. Try lanes with delay between the clients, and a liar that names false forks.

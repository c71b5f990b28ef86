# How much neighbours and spare prefixes can reach

**Problem.** Before neighbours existed, the numbers of the relays' directory had to be chosen, and the
lab needed an attacker that would be hard to improve on. The model knew only paths between
clients and relays, and one fixed list of announcements.

All figures are from the model: CAIDA's graph of September 2025, the January 2024 census by prefix,
14,000 nodes, 350 pools of which five mine 75%, 8 relays, 48 announcements, the worst of 192
attackers, ties to the attacker, and eight seeds unless stated. A rogue is modelled as a server that
passes nothing on.

## The engine

Routing cannot tell apart two addresses in one AS under one kind of attack, so the table has a row for
each of those and a column for each sending AS. What is left alone follows the usual routes. One pass
for each destination marks the attackers on any equally good path, which serves all 192 at once
(32 MB). A hijacked prefix costs one propagation, done when first asked. A full-size hijack takes 4 s
of CPU, or 18 s aimed at nodes. With default settings `compare` prints the same bytes as the release
(seeds 1 to 3).

## The attacker that aims at nodes, in two steps

It tries about 20 sets of relays: nested ones, and those next to each heavy network. For each it buys
prefixes greedily by expected nodes for each prefix, a network's servers first. Each plan is then
scored exactly.

| Search | Reach, 30% serving | Seeds near 85% |
|---|---|---|
| The largest pools, then the fullest prefixes | 99.6–99.8% | none |
| Greedy by network | 84.7–98.0% | 8 of 28 |
| Also surrounding one network | 84.8–86.0% | 10 of 10 |

The two clusters gave the weakness away. AS24940 holds 14% of the nodes in 43 prefixes. Its serving
prefixes and the five hosts that it peers with fit the budget. The first guess, that a server in a /24
saved the other seeds, was wrong: the census has no /24 there. A few servers elsewhere never hear the
more-specifics, as its own customers would not, and buying their prefixes too closed every seed. The
search is still a heuristic, so its reach is an upper bound.

## The directory's numbers

Reach against the usual announcements, from whichever attacker leaves least:

| Kept near + far | 3% serve | 30% serve | 30% serve, 3 in 10 rogue |
|---|---|---|---|
| 4 + 8 | 97.9–98.6% | 99.5% (median) | 98.5–99.0% |
| 8 + 24 | 98.3–99.3% | 99.6–99.8% | 98.8–99.8% |
| 16 + 48 | 98.3–99.4% | | |

With 10% serving, 8 far and none near, 18.8% are cut off; with 4 near, 1.1%. So the near ones do the
work, and more than 8 + 24 buys nothing. 10,000 silent servers in 40 /24s of the three fullest ASes
leave 99.6–99.8% if the draw is by /24 (modelled as 13 more prefixes beside each AS's serving ones).
No other way of drawing was tried: 40 + 60 still gave 85% in the same seeds as 8 + 24, because no link
out of the surrounded network works.

## Two cases that no directory mends

**One prefix for each relay, aimed at nodes: 85%.**

| Change, by itself | Reach, 30% serving |
|---|---|
| 2 prefixes for each relay | 85.9–97.8% |
| 3 | 96.1–97.8% |
| 8 | 96.3–97.8% |
| Relays keep pushing to servers that they no longer hear, along their pinned routes | 96.7–98.0% |

The last row was scored against the same plans; that attacker did not adapt to it.

**Eight prefixes and no servers: 55 to 94%.** An earlier estimate was 96.7%. That assumed an attacker
who spends nothing on relays (98.5% here). It does better to take five or six relays whole, and leave
those whose usual routes cross it anyway; where only announcements capture, the same plans leave
93.4%. 16 prefixes give 92–93%, and 64 give 95–99%. One host has a single provider, but a placement
without it scored 55.7% against 55.5%. Eight prefixes with 1% serving give 97.8–99.1%.

## Against the earlier estimates

Shares cut off, with the same eight hosts. These are medians of 11 seeds; the earlier ones of 21.

| Design | Nodes, earlier | Here | Mining, earlier | Here |
|---|---|---|---|---|
| Relays alone | 77.9% | 78.0% | 80% | 92% |
| 8 prefixes, none of them bought | 3.3% | 1.5% | 16% | 16% |
| 1% serve; 4 + 8 | 3.1% | 2.3% | 16% | 16% |
| 10%; 0 + 8 | 11.6% | 18.8% | 33% | 49% |
| 10%; 4 + 8 | 2.0% | 1.1% | 15% | 0.4% |
| 30%; 4 + 8 | 1.1% | 0.5% | 0.4% | 0.2% |
| All; 40 + 60 | 0.2% | 0.1% | 0.1% | 0.1% |

Mining moves in steps of one large pool, 15%. The other differences were not traced.

## Advice

A serving node beside a pool costs an attacker who sees the directory just one more prefix, unless it
is in a /24. So `advise` credits only that case. For a pool in AS51167 it cut the exposure from 100% of
attackers to 0.49%, where its own /24 without neighbours left 33%. It never reaches zero for a tenant,
so the default remains a second address at a host, which left no mining power cut off under any aim.

For pools that cannot rent there, a serving node alone did nothing against `pool-networks`: 17–45% of
mining power was cut off, against 2.5–34% without it (six seeds; the neighbours are drawn anew, and
one lucky link decides a whole AS). With 8 prefixes for each relay it was 2–45%. Adding an unlisted
address in any other network gave 15–31%, and 0.4–15% with 8 prefixes, so that is the advice.

To say where servers would add most, a fixed list of announcements was tried first. With spare
prefixes it found only one network worth 0.1%, since it wastes its budget on networks next to hosts.
The attacker that aims at nodes found six, the best worth 0.9%.

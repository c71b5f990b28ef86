# Detours that cannot flood the mesh

## The problem

A relay with an untrusted disk must hear from every peer, so its inquiry also goes round a dead link.
Each relay passed each detour to all its peers: N² datagrams for one question, repeated every 150 ms for
each pair. Only a ring of 1,024 marks ended one. With 48 relays on seven cores more were in flight than
that, and each relay went on sending over 10,000 packets a second after the last had advertised
([relay-33](bugs/relay-33-mesh-floods-itself.md)).

## Options

| Option | Verdict |
|---|---|
| Never forget a mark | Measured: 48 relays settle, at 173 packets a second. But memory has no bound, and a start still costs N⁴. |
| One relay between, and no more | Not built. It needs no new message, but a relay at the end of a line could never start. |
| A hop limit alone | Not built. Ten hops of 62 ways bound nothing. |
| Route by the peers' `heard` masks | Not built. Only a relay that advertises signs one, and at a common start none does. |
| Stop at a relay that hears the target; six ways; a hop limit; 700 datagrams a second in each lane | No storm, but no start either. See below. |
| The same at 300, and a resync that adds less load | Chosen. |

The rate is divided among the targets. With one shared rate, questions for a dead relay, which never end,
would crowd out those for a live one. A relay's questions, its answers, and the questions and the answers
that it passes on have a lane each for the same reason.

`Detour` keeps its layout, and is the first and the last step. Only the steps between are the new
`LongDetour`, which 0.4.0 drops. So during an upgrade only a way through a new relay and then an old one
is lost, which matters to a restart that has no shorter way.

## The load of a resync

`scenarios/scale/sixty-four-relays.toml`, in real time, on seven cores of a host whose 32 had a load of 50
to 210. Each line is one run. The lab voided all for its own lag, so they show that the mesh settles, and
say nothing of how fast it delivers.

| | Relay 5 advertises after | It lost a peer | Blocks saved | Reach |
|---|---|---|---|---|
| Limit and rate alone | Not in 80 s | 267 times | 0 of 3 | 0% |
| Asking again only when that can end the wait | 7 s | 17 times | 3 of 3 | 100% |
| Chosen | 9.5 s | 389 times | Not noted | Under 15% |
| Chosen, at a higher priority | 13 s | 5 times | 0 of 3 | 0% |
| Chosen | 8.8 s | 92 times | 3 of 3 | 28% |

In the first, a stall of 1 s began the resync again, which relay 0 did 43 times. It then asked all 63
peers again, and went on asking those that had answered, since they were silent too. Four changes lie
between it and the rest, and were not measured apart:

- A stall of under 3 s keeps the answers.
- Of the silent peers that have answered, at most eight are asked again in each period.
- No detour goes to a peer whose link works.
- The rate fell from 700 to 300, which is the least that a roster of eight needs.

The second line asks less still: in `Resync::inquire`, it skips every peer that has answered unless
`floor_.trusted() && !missing_answers().empty()`. The two send the same once all advertise. But it also changes
the start of a small roster, and so the simulator's later draws. `Crowds.PacketsAt150Percent` then had a goodput of
59.2% where it needs 60, and `Crowds.PortsStayUsefulAfterAHijack` 89.8% where it needs 90. The cause lies in
delivery under overload, which has no slack on those bounds, and is not mended. The chosen rule leaves a roster of
eight as it was.

## Narrow links

These runs are in virtual time. Each has a random mesh with most links dead: a tree with a few more links, or two or three
regions that single links join in a chain. From a quarter to nearly all of the relays lose their disks at once. A cell has the
slowest of 12 runs, until all advertise. Listening alone takes 1.7 s.

| | 12 relays | 16 relays | 24 relays |
|---|---|---|---|
| One lane for all that is passed on ([relay-38](bugs/relay-38-questions-crowd-out-answers.md)) | 9.8 s | 4 runs over 40 s | 7 runs over 40 s |
| The same, with a burst of random length, so that no asker always wins | 2.6 s | 19 s | 6 runs over 40 s |
| A lane for questions and one for answers. Chosen. | 1.7 s | 6.0 s | 34 s |
| Both | 1.7 s | 4.2 s | 23 s |

The random burst adds too little for one more rule. Rosters of 5 to 10 took 1.7 s in all of 75 runs, even with one lane.

What stays slow is a large roster whose regions single links join, since six random ways seldom include that link. A single
emptied relay took up to 3.1 s on a roster of 16, and 8.8 s on one of 24. On one of 40, half of 12 runs took over 40 s.

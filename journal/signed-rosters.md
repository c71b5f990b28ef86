# Handing a signed roster on

## The problem

A client trusted a relay's key until its operator gave it a new file and restarted it. With 14,000
operators, a stolen key could not be revoked. [The manual](../docs/roster.md) has the rules. Only the
chosen design was built, so the figures for the others are arithmetic.

## What travels

With 8 relays, 350 pools and two signatures the file has 38.7 KB.

| Form | Each client | 14,350 clients |
|---|---|---|
| The file's text | 38.7 KB, 33 datagrams | 555 MB |
| All of it, in binary | about 15.5 KB, 14 datagrams | 220 MB |
| **Binary, with a hash in place of the pools** | 937 bytes, one datagram | 13 MB |

No client uses the pools, so only relays fetch them, and only if they changed. A client then needs no
pacing and no place in a block's queue. The snapshot travels only as a hash and the chain's rules not at
all, so that no check is needed to keep the network from changing them.

## Where the history lives

If each relay kept the editions that it had seen, one that was signed and never loaded would be a gap
that no client could cross, and a new relay could help nobody. So the file holds them all, at 1.9 KB
each. That also tells `roster sign` whether anything has changed.

What is kept on disk is checked from the roster file onward, exactly as if it came from the network.
That one rule gives both "never back" and "a file with other signers overrides". Comparing the two lists
of signers, the first idea, would have let an old file undo every change of signers since.

## Asking, not telling

A serial in the poll's reply would cost no datagram, but changes a released message. A push needs a
subscription, and the thief may hold it. So a client asks one relay every 2.5 s, in turn, and gets no
answer unless there is news. That is 41 bytes, sent when the client is awake for a poll anyway.

Each holder has its own transfer, or a thief could drip one for ever. A client that is catching up
applies only the newest edition, since one on the way may name only dead addresses.

Reading the design through showed one trap. After `promote`, a relay that has the new edition refuses
its peer's old key, so that peer could never ask for it. A relay therefore asks an unheard peer with each
key that it holds (`ARelayLearnsFromItsPeerThatItsNextKeyIsPromoted`).

## Moving

The children inherit their sockets, and the supervisor has given up its privileges by then. Passing new
sockets to running threads would have touched the fast path, so both children are restarted instead.
A socket made without privileges has its buffers capped by `rmem_max`, so the supervisor makes unbound
ones at its start. The former addresses stay open, since peers and clients ask there for the roster that
names the new ones.

A trial under systemd showed the same trap for a move. When another relay was reloaded first, it and its
peers sent only to the new address, where nobody listened yet. The relay that was to move still asked for
the roster from its old one, got no answer, and stayed cut off from the mesh. An unheard peer is now
answered where it asked from, if some signed edition lists that address for it. Answering any source
would have let a replayed question aim 16 datagrams at a stranger.

## Measured

`scenarios/faults/revoke.toml` against its base, `herd-wan.toml` with seed 24: 14,350 clients, five whole
1.5 MB blocks, on 32 idle cores, three runs each by turns. Two keys are replaced outright, 0.1 s and 1 s
before a block. Two relays are reloaded each time, and the other six learn from their peers.

| | No revocation | Two revocations |
|---|---|---|
| Time to all, worst block | 2,801, 2,935, 2,790 ms | 3,112, 3,146, 2,993 ms |
| Pool delay | 401, 423, 409 ms | 457, 433, 390 ms |
| Bytes for each client and block | 1.595 to 1.598 MB | 1.618 to 1.620 MB |
| Clients late, or not `fresh` | none | none |
| Until a client has the roster: median | | 1.9 to 2.2 s |
| 99% | | 5.1 to 5.6 s |
| The last | | 7.4 to 9.7 s |

The last three rows leave out the 118 to 489 clients that went straight to the second roster. They had
it within 12.9 s of the first, at worst.

The blocks behind a revocation are about 0.3 s slower. That was not taken apart. The likely cause is that
a relay with a new key is lost to its clients until they have the roster and have joined again.

On a machine with a load of 65 to 150 from builds, the same scenario had 194 late deliveries, and one on
`typical.toml` had 620, the worst at 7.6 s. They fell on the blocks behind a revocation, when the one
machine does 14,350 joins for both sides. Every client still had the roster within 15 s.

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
pacing and no place in a block's queue. The snapshot and the chain's rules do not travel at
all, so that no check is needed to keep the network from changing them.

## Where the history lives

If each relay kept the editions that it had seen, one that was signed and never loaded would be a gap
that no client could cross, and a new relay could help nobody. So the file holds them all, at 1.9 KB
each. That also tells `roster sign` whether anything has changed.

What is kept on disk is checked from the roster file onward, exactly as if it came from the network.
That one rule gives both "never back" and "a file with other signers overrides". Comparing the two lists
of signers, the first idea, would have let an old file undo every change of signers since.

## Links

In 0.2.0 an edition followed any roster of the serial before it that shared a quorum of signers. So after
"start again" with one honest signer kept, that signer's old serial 2 followed the new serial 1. It named the
stolen key again, and a new client took the thief's serial 3. Another network with the same genesis and a
shared signer did the same. Each edition now names the hash of the one before.

| Where to put the link | Clients of 0.2.0 |
|---|---|
| A new field, or a new domain in the signature | Refuse the edition, so no revocation reaches them |
| Two signatures from each signer, old and new | Follow, but the link is in no content, and there are two formats for good |
| **In place of the snapshot's hash** | Follow: they never read those 32 bytes |

That hash only made `roster sign` raise the serial for a snapshot that travelled nowhere. Four of its
bytes now mark a link. Without the mark, a wrong link and an old edition look alike, and a disk could
never be told "old editions, but none of another history".

A link alone was not enough. Ed25519 is deterministic, so starting again with the signers and relays of the
old serial 1 makes that very edition again, and the whole old history follows it. The first link is
therefore random. For the same reason a file that names signers and was never signed takes nothing.

A client whose file is older than the last edition of 0.2.0 cannot cross the unlinked ones. Holding them
back until a linked edition vouches for them was considered. A thief can compute that link too, so it
would need the quorum of the file in hand and a chain of pending editions for each holder, all for one
upgrade. The upgrade hands out the newest file instead, and the relays' count shows who lacks it.

## Unsigned removals

An operator who cannot reach the signers removes a key from a relay's own file. In 0.2.0 the next signed
edition, on any subject, brought the key back.

| Option | Fault |
|---|---|
| Warn, and let it come back | The thief is in again until someone reads the log |
| Take no edition while the file has changes | Signed revocations are then ignored |
| Merge all of the file's changes into each edition | A key added unsigned could never be revoked |
| Admit only pools that both list | New pools are shut out. Kept for when the file's signed pools are unknown. |
| **Carry removals only** | |

An edition has only a hash of its pools, so the relay keeps two lists: the newest, and that of its file's
last edition, from which it can tell what was removed.

A file that was edited and signed from an older copy used to be caught only if its serial was the one in
force, and only by `reload`. It is now refused at any length, at a start too. Letting the longer branch win
was the first idea: an operator who signs again after a refusal would then see exit code 0 for a
revocation that no client follows.

## Counting clients

The question for the next serial already tells a relay which one the client has, so the count needs no
timer. But serials repeat after a new start, and a client of the old history would have counted as done.
The question to a relay therefore became `AskNextRoster`, which adds 8 bytes of the edition's hash.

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

On a machine with a load of 65 to 150, the same scenario had 194 late deliveries, and one on
`typical.toml` had 620, the worst at 7.6 s. They fell on the blocks behind a revocation, when the one
machine does 14,350 joins for both sides. Every client still had the roster within 15 s.

# Saying why a client is not fresh

## Problem

A client with an old roster, the wrong chain or a blocked port printed the same line, `stale`. So did a
pool whose key the relays had not loaded yet: against two real relays, 0.1.0 printed nothing else in
10 s, although the same client without `--key` would have worked.

## Where the evidence comes from

| Option | Verdict |
|---|---|
| The relay answers what it cannot open, with a code | Not built. It makes the gate answer forged datagrams, which it now drops in the kernel, and the answer could not be sealed: anyone could forge "unknown key". |
| A signed "who I am" for strangers | Not built. It is larger than a hello, and a client with the wrong key cannot check it anyway. |
| Read what already arrives | Chosen. No message is new, and the relay did not change, so it also works with relays of 0.1.0. |

| Evidence | Authenticated | Says |
|---|---|---|
| A cookie echoes our nonce and names a key that the roster lacks | No | `wrong_keys` |
| A datagram of another version from a relay's address | No | `other_version` |
| A sealed announcement whose signature fails | Yes | `other_chain`: the seal has proved the key, and the signature also covers the genesis |
| Two cookies, welcomes or passes, and no full answer | Partly | `small_datagrams_only` |
| A tip is overdue, requests time out, and for 4 s came nothing of 1,100 bytes and no word of a queue | Yes | `small_datagrams_only` |
| `Behind`, `overdue` or `silent` in a reply | Yes | `relay_behind`, `relay_not_ready` |

`Symptoms` and `Diagnoser` only watch, so forged evidence changes words and nothing else.

A relay drops a datagram of another version without a word. A later version must answer a hello of this
one with at least its own version byte, or its old clients will say `no_answer`.

## A pool key that a relay lacks

| Option | Verdict |
|---|---|
| Become a node after some silence | Every cut would cost a pool its blind pushes, just when it needs them. |
| Become a node on a cookie | Forgeable. |
| Become a node on a welcome | Authenticated, but at the end of every cut the join races the pool's next poll. |
| Hold a ticket beside the key, poll in both, and compare | Chosen. |

The comparing polls carry no pass, so each gets the same short answer. Otherwise, on a path that drops
announcements, the session with the wrong pass would be the only one answered, and the client would
change sides for ever. The choice is made for each relay, since operators reload one at a time, and
transactions go ahead only to a relay that takes the key.

Whoever is on the path can make a pool a node by dropping what is sealed with its key. They could as well
drop everything.

With two real relays on loopback, on a busy machine, three such pools were `fresh` 1.48, 1.52 and 1.52 s
after their start. All three said that they were pools again 2.5 s after the reload, of which a second is
the wait before a new reason is told. In the simulator, 20 cuts with 10% loss each way never made a pool a
node.

The first version named only the relay that refused the key first, because a line was printed only for a
new reason. An operator would have mended one relay and been puzzled. That list is now told when it changes.

## `status`

A file in the state directory would be rewritten every second for good, and could not be written on a
full disk. A Unix socket costs nothing until it is asked, and its silence says that no client runs.

# Whom a client knows

Word of each arriving segment has since been replaced by [stripes](stripes.md), and a client with a relay in reach now watches four.

**Problem.** A client must know its neighbours before the hijack, and the attacker can run servers too.
The [model](reach-model.md) gave the numbers; this is how they became a directory.

| Kept near + far | Reach, 3% serving | 30% serving, 3 in 10 rogue |
|---|---|---|
| 4 + 8 | 97.9–98.6% | 98.5–99.0% |
| **8 + 24** | 98.3–99.3% | 98.8–99.8% |
| 16 + 48 | 98.3–99.4% | |

Knowing a neighbour costs a greeting every 100 s. *Watching* one costs a datagram for each block, and
several for one that is still arriving. So a client knows 32 and watches the quickest 8, or 12 if it
serves. It turns to the others only when no watched one has a way to a relay.

## Options

| Question | Chosen | Against |
|---|---|---|
| Who keeps the list? | Each relay its own, from what it has seen itself | Gossip between clients needs its own defence against eclipse. A list shared over the mesh lets one stolen key poison all. The price is that a server enlists eight times. |
| How is consent proven? | A challenge to the port, answered in the session that asked | The sender's address proves no open port, and would list clients behind NAT. |
| How are far ones drawn? | By AS, then by /24 | By count, 10,000 servers in 40 /24s would be 70% of a list with 4,200 honest ones. |
| What does a stranger learn? | A sample fixed by its network | Tickets are free, so a fresh sample for each would give away the list. It only slows a crawler who has many networks; the model's attacker knows every server. |
| What does a port keep for a stranger? | Nothing: the secret is a keyed hash of address and time | A key exchange would hide the secret from the path. But whoever is on the path can drop everything anyway, and all that matters is signed. |

## Sealed networks

[One-way paths](one-way-paths.md) have replaced these pushes.

An attacker who aims at nodes can close every way *out* of the fullest AS, which holds 14% of them. No
directory helps then: the model gave 84.8–86.0% for every size of list. A relay's own packets still get
*in*, along routes that its operator pins. So relays push whole blocks, unasked, to two servers in each
full AS that has gone silent, and the clients in there do the rest.

| | Reach, `aim = "nodes"` |
|---|---|
| Model, without pushes | 84.8–86.0% |
| Model, with them, against the same plans | 96.7–98.0% |
| Lab at a fifth of the size, with them; one seed | 99.8% |

The attacker's search does not adapt to the pushes. One that did could buy the prefixes of the two picks,
if it knew them.

The danger is a relay that sends 1.5 MB to an address whose server has simply gone. Consent therefore
lasts only as long again as the server had been listed, and any server of the AS that is still heard
replaces a quiet pick.

## Spare prefixes

Polling eight addresses of eight relays would be 64 polls a second. A client polls one address of each
relay, and a spare every 7 s. The repeat of an unanswered poll goes to all addresses at once, so the loss of
a prefix costs one poll period and one repeat. Trying them in turn would take up to eight repeats.

## A challenge goes only to the asker's address

A request could name any address of the asker's scope, and the relay sent the challenge there: 2,000 requests put 2,000
datagrams on a bystander's port 53. That each was smaller than its request did not make it harmless, since it hid the sender.

| Option | Verdict |
|---|---|
| Limit the rate for each named address | It still sends to strangers, and needs a table that they can fill. |
| Send the request from the serving port itself | It would open a mapping in a NAT, so the challenge would arrive although no neighbour can. |
| Read only the port's number, and take the address from the pass | Chosen. A client whose port is on another of its addresses binds that too, and asks from there. |

Hosts behind one NAT address can still have challenges sent to each other's ports. `--serve-outside-port` needs that.

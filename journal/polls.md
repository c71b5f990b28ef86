# Polling less, and asking less when late

Early service has since been replaced by [standing requests](standing-requests.md), and polls now also come under [one send budget](send-budget.md).

## Problem

With 143,500 clients P2 broke before any block was large: in 32 s, three clients in ten had not even
been admitted. The fast paths' memory had not moved and the ports were idle. A profile showed why. An
idle client sent 11 datagrams a second, eight of them polls, and an exchange cost 8 µs in the relay and
24 µs in the swarm. That is 50 cores of doing nothing. At 14,350 clients it was 5.7 cores, which also
competed with every block.

Polls to far relays exist for two reasons: a block may be at a relay that the mesh has lost, and a
relay that lost its disk needs a witness of what it announced.

## Options

| Option | Polls a second | Why not |
|---|---|---|
| Every relay, every second | 8 | The cost above |
| Far relays every 3 or 4 s, always | about 3 | A split mesh costs up to 4 of the 5 s, and a restarted relay listens for only 1.7 s |
| The same, only while relays report many clients | about 3 | The only witness of the highest announcement may be a slow poller |
| Slowly, while the far relay is *covered* (chosen) | 3.3 | |

Only the first and last were built. A relay is covered when the client's nearest relay answers, says
that it hears that relay, and has announced at least as much work. Then neither reason applies: the
mesh brings its blocks, and after a restart it must catch up with that peer anyway. One missed poll of
the nearest relay uncovers all the others. What remains is a nearest relay that lies about its peers.
The second subscription catches that at once, and the slow poll within 3 s.

With over 16,384 subscribers a relay says that it is crowded, and covered polls come every 7 s, which
is as long as a pass allows. Two lying relays, a client's two nearest, could then delay it past 5 s.
That is the price of ten times the clients.

Subscriptions were renewed every 2.5 s and are now renewed every 7.5 s.

## The second cost was asking again

With fewer polls everyone was admitted, but the worst block took 19 s, and only 6% of the clients'
datagrams were requests. The rest were mostly `Describe`. A download that stood still for 0.7 s asked
every relay to describe the block again, in case its description was a lie. That rule came from a
simulator seed with one client. With all clients late at once, it was what kept them late. It showed
in three places within ten minutes: here, in a 20-block fork, and on overloaded separate machines.

Now a second opinion goes to one relay at a time, at doubling intervals, and is put off once two relays
have described the block. Questions about many blocks share a datagram, header scans of several relays
give way to each other, and side blocks share a wave of notices. One run each, on a busy
machine:

| | Before | After |
|---|---|---|
| 20-block fork, 3,850 clients: datagrams sent by clients | 1,503,000 | 577,000 (before questions shared datagrams) |
| 143,500 clients: worst block | 19.2 s | 5.9 s (also with 7 s polls, and 24 swarm threads for 16) |

The lesson: a defence against one liar must be priced for the case in which every client triggers it.

## Wrong guesses

- That the client's own code was the cost. Its hottest function had 4.5% of the profile. Half was the
  kernel, and only fewer exchanges reduce that.
- That with one relay left, a client with few relays should ask to be served early. Then everyone was
  early, the queue was 2.5 s long, and one lost datagram cost a second trip through it: 5.9 s where the
  port needs 2.8 s. The flag now compares a client's relays with those that its relay hears, windows
  shrink behind a long queue, and a download that has lasted 2.5 s goes first. The same run took 3.0 s.

# The tuning of release 0.4.0, in one place

The manual once restated these rules, and readers could not find the protocol among them. Each now stands only in its module's header, beside its
constants. This is the summary as it stood at 6f7cb8e, for comparing a later mechanism with the one that it replaced. It is not kept up to date.

## Announcements

A relay signs one announcement for everyone, four times a second:

- its number, a sequence number, and its wall-clock time;
- which peers it hears, the size of its roster, the stated speed of its port, and whether it is *crowded*: it has
  over 16,384 nodes subscribed, or its port is strained;
- its tip: header, height, work, sizes, and 16 segment digests;
- the ends of up to 8 recent side branches, their count, and a checksum of all that it holds.

The signature also covers the protocol version and the chain's genesis.

**Polls** are the guarantee. A poll names the announcement that the client has and the most work that
it has heard from this relay. The reply is "unchanged", the new announcement, or "silent", and never
has less work. It echoes the poll's nonce, which proves its age without either side's wall clock.
A reply whose announcement is over 0.4 s old says so, and proves nothing. So does one from a relay
that is behind its peers, which adds their height to "unchanged". Any other keeps a client
from `stale` for 3.4 s from its poll, but never beyond 4.7 s from the last *confirmed* poll: one whose
reply was followed, 0.4 s or more later, by a poll that got such a reply too, with fewer than five
lost in a row between them. It counts only once the client has the announced tip and all below it.

| Who | Polls each relay, from each local address |
|---|---|
| A pool | Every second |
| A node | Every second; but every third if its nearest relay answers, hears that relay, and has announced at least as much work. Every seventh, if that relay also says that it is crowded. |

An unanswered poll is repeated up to five times without waiting for the next period. Relays other than
the nearest are polled only as far as the client's budget allows.

**Pushes** are the speed-up. A node subscribes at its two nearest relays and a pool at all. The
nearest (for a pool, the nearest two) follows a new tip with data, in one train with the notice. A
node's second relay is a backup, and tells it 250 ms later. When its first relay misses a poll, a node polls all
the others at once; after a second miss it subscribes at the nearest that has answered. Pushed data
that comes without its notice makes it poll at once.

| Subscriber | Is sent |
|---|---|
| Holding a forecast of the block | Its recipe, which as a rule leaves nothing to ask for |
| With a mempool | The sketch, and the transactions that were news to the relay. A pool also gets repair data for those that it usually lacks. |
| Without | The end of the body: 64 KB, or on a slow link a round trip's worth. Only 8 datagrams if it expects to fetch by stripes. |

Where ports differ, a node counts a relay as near with a chance in proportion to its port.

## Fetching

The receiver drives. It sends the same `Request` to any *supplier*: a relay, a neighbour, or whoever has offered it a block.

| Field | Meaning |
|---|---|
| `block`, `part` | The block's hash, and its body, its sketch or repair data |
| `token` | A secret that the reply echoes. Its low 16 bits number the request. |
| `lost` | How much of the request, in 255ths, makes good what was lost from this supplier. Releases up to 0.2.0 put a priority of 0 to 2 here, which reads as a loss of under 1%. |
| `patience_ms` | The longest wait that the asker accepts |
| `ranges` | Up to 140 byte ranges, of 255 KB in all |

Each data datagram has the token, the number of datagrams still to come, the supplier's present wait, and
chunks of `offset, size, bytes`. So it is of use in any order and from any source.

### Standing requests

A request *stands* in its supplier's queue until it is served, so waiting costs no datagrams. It is known
by its session, address and token, and expires with its patience or after 8 s.

| The asker sends | The supplier |
|---|---|
| A new request | Sends the data, or says `queued` with the wait if that is over 10 ms. It says this once, even if better requests pass later. |
| The same again | Renews it in its place, and tells the wait again. |
| Its token with no ranges | Drops it, and says nothing. That is a *withdrawal*. |

| Refusal | Meaning |
|---|---|
| `busy` | The wait exceeds the patience, or the queue is full. A full queue also evicts its last request for a better one. |
| `uncached` | The block is not in the cache. It is then asked of the relay's store. |
| `absent` | The supplier has no such bytes. |

Floods has a relay's order of service. Old blocks get a quarter of an idle port and 3% of a
busy one, wait 2 s at most, and never enter the cache.

### A download

| Matter | Rule |
|---|---|
| Rate | A reply is one burst, so its spacing on arrival gives the link's rate. Requests are paced to it, with no slow start, and what is outstanding covers the round trip and 70 ms. A burst that loses over 35% lowers the rate. |
| Old blocks | A client asks for none while a new block gets on. A token bucket hides a line's rate, so they start at 8 Mbit/s, and go no faster than twice what has come in 125 ms. If a fifth is lost, the rate falls to below what came, but not under 3 Mbit/s, and new blocks keep to such a ceiling too until the old ones are in. A source that delivers nothing is asked for two datagrams at a time. |
| Choice of supplier | The least round trip plus queue, as told in data, statuses and polls' replies. A relay that has not told its queue for 100 ms is taken to have a random part of the last one heard of. Each denial or silence doubles the round trips that it is expected to cost. While a relay is in reach, a neighbour counts as 150 ms further. One that has ignored nine requests in a row, for any blocks, counts as 1 s further for 5 s. |
| Behind a queue | Until a relay has told its queue, a node has one request in flight, and another for each 40 ms of round trip. Behind a queue of over 50 ms it has two at most. Pools and relays have no such limit, nor has a node that can ask only one supplier. |
| Timeouts | Each path has one estimator, after RFC 9002. A datagram is lost once it is four deviations late, and 25 ms at least. |
| Repeats | A request is sent again after silence, or when its told wait and a quarter have passed. At a relay, where others may pass it, a short wait counts double, by up to 0.5 s. The waits double, up to 0.7 s in silence and 1 s in a queue. A longer told wait is kept to, up to 4 s. While relays tell of queues, a node waits that much longer for the first word of a request, by 0.3 s at most. Told that a request which it no longer wants will wait over 0.1 s, it withdraws it. |
| Moving | A request is withdrawn only for a supplier that should be twice as quick. To leave a queue it must gain 0.2 s besides, and more with each move, up to 1 s. A relay that has not told its queue since is taken to have as long a one, or that of the last other relay to tell if it is shorter. |
| Loss | What a reply did not bring is asked of the same supplier, and reported in `lost`. One that brought less than half loses that right. |
| Spare | The last request to a relay with no such queue has a spare, with a patience of 50 ms. The first for a whole body asks for repair data. After a loss, any other of up to a train and 12 ms of the link is sent twice. Behind a queue, a last request of up to two datagrams that reports a loss has a spare with a patience of 250 ms. |
| A wrong body | Segments that match their digests are kept, and each other one comes from one supplier at a time. One that alone gave wrong bytes is dropped, until no other has brought anything for a second. The block's hash is never blamed. |
| Which block first | One that is a quarter done, unless it has lost a race. Then new tips, in the order heard, but the newest first for a client that has no tip. Then the losers of races. Then older blocks that it has missed, and last all below the first tip of its run. Those go lowest first: 32 to 1,024 at once, as many as fill the link. One that a relay has denied, and that brings nothing, goes last. |

### Stripes

A body has 16 segments, each with a signed digest, and a *stripe* is two segments in a row. Each serving port
*owns* one of the eight. Which one follows from its address, so a client knows each neighbour's without asking. The
server learns its own from a relay's `Challenge`, whose `answer` modulo 8 is the stripe.

A relay's `NeighbourList` says how long its port needs to give one byte to each of its nodes, or 0 if the
listed servers could do no better. A node fetches by stripes if it lacks more than a stripe and 64 KB, and either
has no relay, or has three neighbours that answer while the relays would need over 150 ms for what it lacks. Pools never do.

| Who | Does |
|---|---|
| A node | Asks each stripe of the quickest owner that it knows. After two owners have failed, or with none, it takes that stripe from *upstream*: a relay, a neighbour that has the bytes, or its guide. A long queue moves a stripe to another owner, twice at most. Once two more owners have failed in silence than have been heard, all stripes go upstream. An owner that sends wrong bytes counts as a failure only after twice the patience. |
| An owner | *Holds* a request for bytes that it lacks, until it has checked them. It takes its own stripe from upstream, and any other that it is asked for. It says `busy` if its queue would use over half of the patience. A small repair of its own reply passes the queue. |

A neighbour that has failed, as an owner or as upstream, counts as 0.3 s further away in later blocks too. Each delivery halves that.

So the relays send each server about an eighth of a block, and other nodes little. The patience with an owner is 0.6 s plus the relays' time for one stripe, and 2 s at most.

A client also sends `Watch` to some neighbours, which lasts 65 s. They answer with `Have`: a relay's signed
announcement, the segments of its tip that they can serve, and their wait.

| `interest` | A `Have` comes | Sent to |
|---|---|---|
| 0, `none` | Never | Neighbours in reserve |
| 1, `blocks` | Once the neighbour holds the whole block | Those that the client watches |
| 2, `news`, or any higher | Also as soon as the neighbour has the announcement | The client's guide |

If the announcement's relay does not hear all others, that neighbour may be the client's only way to the block. It then repeats
the `Have` of a whole block, after 0.7 s and at least every 2 s for 21 s, until the client answers with `Noted`.

### The pace of a port

A relay's `uplink_mbit` and a server's `--serve-mbit` are ceilings. Five times a second, the losses that askers
report are held against what was sent. At a relay, missing heartbeats of two peers or more count too.

| Matter | Rule |
|---|---|
| What counts | Only reported loss, and at a relay only that of askers within their shares. The port must be a quarter busy. |
| Down | The rate moves a fifth of the way to where 2% would be lost. Reports take a relay no lower than half of its highest rate since its last cut. No port goes below a 64th. |
| A cut | A relay counts the bytes that it sends each peer. Once 19 KB are unaccounted for, and on taking one of several paths, a `Tally` goes with the heartbeat, and the peer answers with the bytes that it has received (`TallyAnswer`). If more than half of the peers, and two at least, have twice running lost a quarter more than they do while the port is idle, and reports cannot take the rate low enough, it is cut to what came through. Cuts to under a quarter of what was sent that leave the loss as it was are undone. Transactions go to peers at half of the rate. |
| The peers first | If most peers, and two at least, lack a new tip after 0.5 s, and ask for bytes or show in heartbeats that they have heard nothing since it came (which counts for 0.5 s), a port that is busy for clients sends them no data. That ends when most have the tip, and 2 s after it came at the latest. |
| At a server | Loss is instead what is asked for again within a second, and heavy loss cuts deeply at once. The lowered rate binds only the networks that have lost data. |
| Loss elsewhere | A halving that does not lower the loss is undone, and that much loss then counts as the paths' own. |
| Up | A busy port that loses nothing doubles its rate in 4 s, and more slowly beyond the rate at which a loss last ended. After a relay's cuts, that is taken to be half of its rate before the first of them. An idle one doubles it in six minutes. |
| Strained | For a minute after a cut has ended a loss, or a request within its share was told a wait of over 1 s. A strained relay says that it is crowded, and makes no forecast pages. |

### A client's budget

Every question that a client sends takes a token from one bucket, and every useful answer gives one back.
With no token the question is dropped, and repeated as after any loss. So the more is lost, the less is sent. Block
data and answers take no token.

| A client | Tokens a second |
|---|---|
| That a relay serves | 5 |
| That none serves | 5, and enough to poll and greet every relay |
| That is a pool, or has a block on its way | Eight times either |
| That knows neighbours | 6 more, and 1.5 for each while no relay serves it |
| That has only one-way paths | 3 more for each relay and local address |

The bucket holds 28 tokens and two for each way to a relay's address, likewise times eight, and three for each neighbour. As it empties, probes and
upkeep stop first, then requests for data, then polls and questions about blocks. Offers and the way through neighbours stop last,
but the offers of blind pushes stop with upkeep. A client that seeks carriers has seven more for each path, which polls that go straight leave alone.
But the first eight tokens that requests for data earn are kept for them, and one may borrow a token every 400 ms. Each relay is due a poll after 1 s, or 3 s if another covers it, and that poll leaves even with no token.

### Codings

A **sketch** is the transaction count, the coinbase, and for each other transaction a 6-byte id
(SipHash of its wtxid, keyed by the block's hash) and its size. It is about 8 bytes a transaction.
Blocks under 4,720 bytes have none.

**Repair data** is Reed-Solomon over pieces of 1,180 bytes, dealt round to groups of at most 192. Any
*n* symbols of a group restore any *n* of its pieces.

## Headers and descriptions

A *holder* is a relay or a neighbour. Only what a relay stands for is ever fetched: a signed tip or side
block, a block in a relay's own headers, and their ancestors.

| Question | Answer |
|---|---|
| `GetHeaders` | Up to 24 pages of 14 headers, by height, all branches together |
| `GetChain` | The same for the best chain alone. It may start with an *anchor*: a header with its claimed height, work and recent times. That also says where the holder's headers and blocks begin. |
| `AskCheckpoint` | The holder's certificate, in `Votes` of up to 15 signatures, and the best chain above it |
| `Describe` | For each of up to 32 blocks, its sizes and digests, or that it is not held |
| `AskBlocks` | The same, but a relay sends blocks of up to 4,000 bytes whole, packed into `BlockSlice` datagrams. It is used for blocks over 16 below the tip, at the link's pace. The third try is a `Describe`. |

| Matter | Rule |
|---|---|
| Asking again | After as long as the question has been open: from the path's timeout up to 0.7 s. Where an answer is unlikely to help, as during a download that gets on, from 0.7 s up to 10 s. |
| Silence | Holders that have let a question time out get four questions a second together, in turn, until they are heard again. |
| Blocks under way | Each holder has a window for the blocks that it has named, and the best chain has another. A window fills the link, and holds at most 24 MB and 32 side blocks. A block needs room in one. A client has such windows three times: for new blocks, for older ones that it has missed, and for all below the first tip of its run. |
| Descriptions | A relay stands for one description of a block, until that download ends. Of those for which no relay is known to stand, three are kept. |
| Whom to ask about a block | One holder, then three times as many in each round. Those that have not answered go first. During a download relays are asked only if its description seems false, and neighbours only while no relay brings anything. |
| Unknown parents | One holder's headers are read, from further back until they connect, at the link's pace, with up to 64 replies in flight. Others join in if it is slow. |
| Side headers | A client takes 2,048 from each holder, and two more for each new block. A header with the most work is always taken. |
| Unavailable | A block over 100 below the tip, once a relay has denied it and every other has too or has failed for 10 s: it is out of reach, ignores the question, or has described the block and sends under 27 kbit/s (60 s if it promises) or no more than half of what is asked. Only time in which some relay answers counts. Neighbours have no say, and a relay that is not advertising denies nothing to a client. |
| A relay's rate | 50,000 datagrams a second for all clients, charged to each one's share. Whole blocks, and headers over 1,008 below the tip, get only what is left, and only while the port is idle. |

### Checkpoints

A *checkpoint* is an anchor that relays have signed, and a *certificate* is one with the signatures of over
half of the roster. An anchor follows from its block's hash, so it is true on any branch and makes nothing final.

| Who | Does |
|---|---|
| A relay | Signs any block of its best chain that is 100 deep. It collects signatures for every 32nd, once that is 125 deep, or else for the snapshot from which it started. It asks its peers with `AskVote`, and again after a reload. A peer that has a better certificate sends that too. It stores its best. |
| A client over 672 blocks behind | Sends `AskCheckpoint` to one holder, and to more after each timeout. It checks the certificate by its own roster, and the headers above it, and starts there if they show more work than it has. That takes one round trip and 10 to 13 datagrams. |
| A serving client | Keeps a recent certificate, and hands it on. |

With no certificate, a client reads on from its newest header, at 86 MB for a million blocks, and changes over
when one turns up. That is so only until over half of the relays, upgraded and with their present keys, have
been up together.

A fork below a client's oldest header, or too long for its side headers, is taken from the new branch's
certificate. Without one, the holder's chain is read in fixed memory from the client's oldest header, or else
from the roster's snapshot or the genesis block.

## Submitting

An `Offer` holds the header, sizes and digests. The relay checks the work first, then collects the
body apart from every other offerer's, and answers:

| Status | Meaning |
|---|---|
| `fetching`, `received` | It is collecting the body, or has it. |
| `deferred` | The parent is missing, the block is early by the relay's clock, the store cannot take it now, or it forks over 100 blocks deep and its branch shows less work. It is tried again. |
| `rejected` | The block is invalid, or this sender's body is not its header's. A submitter needs two relays to say so, unless it may ask only one, and gives any others 2 s to save it. |

A status carries its offer's nonce, shortened, in the envelope's pass. A submitter ignores one from before its submission began.

A submitter whose block is deferred as a deep fork sends the branch's headers ahead, 14 to a `BranchPage` and eight pages to a round
trip. `BranchTaken` says how many of a page the relay knows. Once they show more work, it takes the blocks. A bridge reads up to 200,000 ahead, as many as a relay keeps.

For a node, which may be passing an offer on, a relay also signs a `Rejection` of the whole offer and its nonce. That travels
down a chain as a receipt does. Two relays' rejections of its own offer end a submission. A server that has
two for a block in its hands stops carrying it, whatever their nonces, and shows them to each carrier that offers it.

For a block that its external validator keeps on a side branch, a relay signs a `Withholding`, which goes all the ways of a receipt.

A relay signs a receipt once the block is validated and on disk, and passes on those of two peers: the
nearest, and another in turn for each offer. Receipts from two relays, both for offers of the last 1.5 s, mean *saved*.

An offer carries its sender's round trip, and a request how many of the block's bytes have arrived.
With those a submitter shares its uplink:

| Matter | Rule |
|---|---|
| Rate | A pool measures its uplink every two minutes, with up to 90 KB of filler between two polls. A node does so only for a large block or a run of blocks. From 80 Mbit/s up an uplink is *wide*. |
| The queue | All data leaves through one queue, paced to that rate or else to 1 Mbit/s. |
| First pushes | Up to 118 KB go to every relay, nearest first; one that would wait over 0.4 s gets only the offer. Of a larger body, the nearest gets what the uplink carries in 0.2 s, and 118 KB at most unless it is wide. An unmeasured uplink gets one burst. A push stops if its relay keeps asking and acknowledges none of it. |
| The lease | One path is sent what it asks for at once, since its relay paces itself. Acknowledged bytes renew the lease. It lapses when none come within the path's timeout and 0.1 to 0.3 s, or when they come at under a third of the rate, or three quarters at the start of a long upload (16 Mbit/s is always enough). The first path to acknowledge a sample then takes it. Once all have had it, the one that has got furthest keeps it at 0.3 Mbit/s. |
| Other requests | A wide uplink answers them in its spare time. Any other says `busy` while the lease is live, and otherwise sends each path 8 datagrams at a time. |
| No answer | An offer that no relay answers is followed by a poll, which mends a changed port. A push that met a cut or a bad pass is sent once more, and the relay goes on with what it got from the old port. Until a path holds the lease, offers go down every path. |
| Runs of blocks | A block whose parent is still on its way follows it to the holder of the lease alone, without waiting for an answer. What is on its way may fill two round trips and 0.2 s of the uplink, and 5 MB at most. |
| Transactions | Below 80 Mbit/s they are paced, and wait for blocks. |

A pool's offers need no pass. A pool that hears nothing for half a second sends the whole
block with repair data down every path, and through its neighbours in turn, at rates from 200 down to 1.6 Mbit/s in turn, and never above
a measured uplink's.

Pools send transactions ahead to their nearest relay, which shares them with its peers and checks
their signatures. Its mempool holds 64 MB; when that is full, the sender with most in it loses its
oldest. On both hops, ids and transactions are encrypted with XChaCha20-Poly1305 under a key from the
session, so the path sees only sizes and times. Each carries its pool's id, and a mark that says
whether it is public. A client of 0.1.0 sends them unencrypted as far as its relay, and they are private.

A client whose tip has been ahead of a relay's for a few seconds offers it the missing blocks, from
its last 16.

## Between clients

`src/core/wire/neighbour_messages.h` has the messages. Headers, descriptions, requests, data, offers and
receipts are those of the relays.

**Sessions.** `Greet` gets a `Greeting` of no more bytes, with a secret that follows from the asker's
address and the time. Sealing with it proves the address, so the port keeps nothing for a stranger.

**Blocks down.** A client *watches* its 4 quickest neighbours while it reaches every relay, the mesh is whole and no block is
overdue, and otherwise all. The 8 quickest (12 if it serves; up to half of the first 8 near ones) are *close*, and are
asked first. Each that is watched sends it a `Have` once it holds a new block, and
the client fetches from relays and neighbours alike, by cost. A port serves first the networks that have lately asked for least, and its tip before the blocks below.
Each segment from a neighbour is checked as it completes. One that gave a wrong segment or sketch is asked again only after
a second in which no other has brought anything.

Those whose guide it is get two relays' announcements of each tip. A server passes on each relay's announcements, 12 a second at most, unless its own headers or bytes contradict them. Asked to describe
a block that it no longer has, it fetches that and then answers. If an announcement counts more side blocks than it names, a client reads a
neighbour's headers and offers it those side blocks. It wants each for which a relay's receipt comes back.

A client with no relay in reach reads headers below its oldest from its neighbours, by turns. Their denials count for nothing, so
a block that no relay keeps any more leaves it `stale` until a relay tells it so.

**Which body.** A client that has fetched one of a header's two bodies on a neighbour's word sends `AskSizes`,
with up to 16 hashes, by two ways of each kind. A server joins its askers' hashes into four questions a second at most. A relay signs the sizes
of those blocks that it holds, and that `SignedSizes` is checked at each hop on its way down.

**Freshness.** A client that no relay answers sends a nonce to its *guide*, the neighbour that last
answered first. Each hop hashes the nonces of 100 ms into a tree, and passes on the root. A relay signs
the root of all that reach it within 45 ms, together with its tip, and each hop adds its branch on the
way back. That proves freshness for 4.5 s from the nonce, once the client has that tip. A link so carries ten requests a
second however many clients hang on it. When an answer is overdue, a client asks those that are close, and
then all that it knows by turns: 32 at once, and eight a second from then on.

A hop checks each answer before it counts or passes it on. It goes on searching if the tip does not prove its work, the
relay is isolated or the branch has over 24 hashes, and passes on a better answer when one comes. A server's answers take
about half of its cap at most, and those to one /24 or /48 an eighth. When the places of a round run out, the network
with most gives one up.

**Blocks up.** A submitter offers its block to two neighbours, and to two more every 0.6 s. Each checks
the work and the body, and submits it in turn, until a relay has announced it. The submitter's nonce goes up with it, and the relays'
receipts come back, or their signed rejections, checked at each hop. An offered block is never served downward before a relay has signed for it.
A server defers a deep fork and takes its `BranchPage`s as a relay does, and shows them on once they have more work than its tip. A relay that
is on another deep branch is also shown the headers that the server has itself. One that has lost a block gets it from the server's stock, or else from the submitter.

## The mesh

Relays send each other a heartbeat with their holdings every 150 ms, and at once on a change. A peer
is *heard* while it echoes a stamp of the last 2 s. Every 10 s a relay also tells its peers its
version and a digest of its roster, for their operators.

While a relay sends data to a peer with several paths, four full `PathProbe`s go down each path with a heartbeat, and the peer
answers each with a `PathEcho`, by the probe's path and by its own. The first path to bring all four is used from then on, unless the one in use does so too in twice
that time and 30 ms. If the tallies of the last 5 s show that the path in use has lost 25 points more than another, that one wins however slow it is.
For five minutes that does not apply to a path that has brought over half of a 450 KB burst, unless it then loses most of 100 KB; one echo is enough for such a path.
For five minutes after such a loss, a path wins by speed only if the one in use needs over 0.5 s. So the mesh leaves a path that drops large
datagrams, or limits their bytes or their number. A relay that sees a peer's heartbeats settle on another path measures its rate anew.

The relay that a block enters by pushes each peer the sketch, the bytes that it lacked itself, and
repair data. If that takes its port under 5 ms, it adds the transactions that it got in the last 0.6 s. A push ends when its peer offers the block or shows it in a heartbeat.
The others only offer it, once each, so a dead link costs one hop and nothing loops. If
two relays' checksums differ for 0.6 s, each reads the other's headers and fetches what it lacks.

Every 20 ms in which its nodes have asked for data, a relay tells its peers how much (`Usage`).
The order of service rests on the sum. An entry is a hash of a client's address and port, and a count of datagrams,
which is negative for a request that was dropped. An entry with a count of 0 names the block of those that follow: the low 32 bits
of its first field are from the block's hash, and the high 32 are its size.

A relay whose tip stands still for a second names some of its blocks to each peer that is ahead, and
asks whether that peer holds everything after any of them. If none does, it
starts from the roster's snapshot.

## One-way paths

A hijack may close a client's way out to the relays and its way in from other clients, while the relays' own
packets still get in. A neighbour then *carries* the client's sealed datagrams to a relay,
which answers directly. The client fetches, submits and is `fresh` as if it reached that relay, and its route is `one_way`.

| Matter | Rule |
|---|---|
| Finding a carrier | Once no relay answers and the search for a chain has failed, or a block has waited 1.5 s on a chain, each poll also goes through the next neighbours: four at first, then two, and one while a carrier works. The last to be answered carries everything, so one that passes only polls is soon left. |
| As a hijack begins | For 2.3 s after the last relay is lost, carriers are tried four times a second. |
| Leaving it | Each poll also goes straight to the relay. The first answer to that ends the carrying. |
| A path that takes polls and no blocks | Once a block has found no taker for 2 s, it tries carriers although relays answer. |
| A carrier's next hop | That relay, if it answers; else the carrier's own carrier or guide |
| If that leads nowhere | While polls go unanswered or a block does not get out, one more poll asks a carrier to pass it to another of its neighbours. If that is answered, all goes that way. |
| If a later hop drops blocks | Once an upload has stood still for 0.7 s, the client deposits the whole block with its carriers, which then offer it themselves. |
| What it costs a carrier | Questions take a twentieth of `--serve-mbit` at most, those from networks that have watched it another, and uploads half; each an eighth of the daily budget. All are divided by network. Uploads are taken only from a network that has just offered a new block with real work. |
| A pool that hears nothing | It pushes its block through its neighbours in turn. |

Limits:

- The client must have had a path to that relay from the same address, at any port. A NAT that gives each destination
  another port has no one-way path.
- A carrier cannot check a seal. A flood from forged addresses can use up its allowance for networks that have not watched it,
  and the share of any network that the flood names. That costs its other service nothing.
- A carrier can read what it carries, so it sees that a pool is one.
- If only one neighbour in two dozen can carry, the search can take longer than P2 allows.
- Only the first carrier leaves its usual way. So a client needs a neighbour, or a neighbour's neighbour, whose usual way leads to a
  relay that the client hears. That way need carry only polls.
- A client from which nothing gets out at all is cut off.

## What a stranger can do to a serving port

Everything is shared by network: an IPv4 /24 or an IPv6 /48. What nobody else wants, one network may use. All the networks of one
IPv6 /32 together get four shares of a rate or budget, and one of a list of places.

| It can try to take | Limit | Who yields |
|---|---|---|
| Block data | 256 standing requests | Networks go by how little they have lately asked for. |
| Short replies and news | A fifth of the cap | A network gets no more than all have left unused. |
| Headers, checkpoints and rosters | A tenth of the cap | The same |
| Greetings, with forged sources | 2% of the cap, and 2% for networks that have watched in the last seven hours | The same. A watcher's renewal is proven by its poll, and counts as a short reply. |
| Places for offered blocks | 8, and 3 for a network | A block that a relay has signed for, or a race's loser to a new tip, and then the network that has held places longest for the bytes that it brought |
| Headers of offered blocks | 2,048 | The network with most |
| Branches shown ahead | 16, of 20,160 headers each, which is the longest fork that passes | The same |
| Offers passed toward the relays | 20 a second | A network that has had its share, unless few have offered that block |
| Watching, or waiting for a receipt, a signed size or a description | 1,024, 128, 128 and 256 | The network with most places |
| The rate, by feigning loss | | A lowered rate binds only the networks that have lost data. |

The port keeps the 128 blocks with most work, 64 MB at most, and always the tip and the 15 below it. It fetches any other
block again when a neighbour asks, eight at a time and by turns among networks. Those have 32 MB of their own, and a
daily budget as large as the port's. If asked for headers below its oldest, it reads those of the last week, once. Strangers can make it hold no more.
One that downloads 30 GB can spend most of a day's default budget: from N networks it leaves about 1 / (2N + 1), and from one IPv6 /32 a ninth.

## The gate

The gate is a BPF socket filter on the client and mesh ports. It judges each datagram before it is
queued, and counts what it drops in `tessera_relay_drops_total{part="gate"}`:

| Reason | Meaning |
|---|---|
| `malformed` | Wrong version or length |
| `misdirected` | A type, or a kind of sender, that this port does not take |
| `unproven` | No valid pass or cookie, or carried without the voucher for the address that it names |
| `forged` | Wrong MAC, or an unknown key |
| `repeated` | Seen before |
| `over_budget` | Its queue's budget is spent |

User space checks form, pass and MAC again. Only a genuine datagram that is seen for the first time
is charged to a share, so a flood in a client's name costs that client nothing. A copy that would be answered by
another path is let in uncharged, on the budget of those over a share. The gate reads the clock of the relay's time namespace.

User space also knows repeats of carried polls, and of the questions that draw many datagrams: a million in the fast path and half as many in the slow path,
for the 13 s of a pass. A peer's question carries the relay's latest stamp, and is dropped once that is 10 s old.

Loading the gate needs `CAP_BPF` and `CAP_PERFMON`; `CAP_NET_ADMIN` lets the socket buffers exceed
the host's limits. The relay gives all three up before it starts its children. Without the gate it
refuses to start, unless all its addresses are loopback or it runs in the lab. The gate and the
sockets belong to the supervisor, so they stay up while a child restarts.

Seniors are the earlier clients, and juniors the rest. Each client address is ten
sockets, each a queue that only its own traffic can fill:

| Queue | Share of one ticket (a second, burst) | Budget of the queue (a second) |
|---|---|---|
| Hellos | | 100,000, and 5.6% of the port |
| Joins | 1, 8 | |
| Seniors' polls without a pass | 20, 40 | |
| Seniors' polls | 50, 100 | |
| Seniors' requests | 100, 512 | |
| Juniors' polls and requests | As for seniors | 300,000, and 8% of the port for replies other than data |
| Over a share | | 20,000 |
| Slow path: pools | 200,000, 16,384 | |
| Slow path: senior nodes | 200, 1,024 | |
| Slow path: juniors, and over a share | | 50,000 |

Pools count as seniors, with 16 times a node's share. An address (IPv6: a /64) has the share of 256
tickets, and a /24 or /48 that of 2,048. Exceeding a share moves a datagram to a lower queue; only a
budget drops it.

### In the driver

With `xdp_interfaces = ["eth0"]` the same checks also run in that interface's driver (XDP), and drop
there what the socket filter would drop later. It needs a driver with native XDP and no other XDP
program; attaching may reset the link. VLAN tags, fragments and IP options are left to the socket filter.

It is off by default. It has been measured only on veth, where it is worse than the socket filter
alone. On a network card it should spare the relay the IP layer, so try it if floods fill the cores.

## Who is served first

Requests, pushes and old blocks follow one order:

1. Pools within their share.
2. With an eighth of the port, requests within their share for a block that the next has overtaken before its deadline,
   or for up to 24 datagrams that make good a loss. These are seniors'. Juniors' have an eighth of their own, and pass only
   other juniors. What makes good a loss of a block under 5. passes only its like.
3. Nodes, by **place**: their cohort by age, plus one for each sixteenth of a block that they owe. Within a place, by arrival.
4. Unconfirmed requests whose turn has come early. They have it again 150 ms after they arrived.
5. Blocks that the asker has missed by over 15 s.
6. Forecasts.
7. Anyone who owes three blocks, the least debt first, with a quarter of the port at most.

| Term | Rule |
|---|---|
| Share | One copy of each block and a quarter, from all relays together. It serves for no other block, and comes back over 15 s. Old blocks and forecasts have debts of their own. |
| Missed block | One that is 5 to 15 s old and has a successor. It is served one place further back, which for a senior is still before every junior. |
| Debt | What was taken beyond the shares: the greatest of a ticket's, its socket's (address and port), a 256th of its address's and a 2,048th of its prefix's. Relays tell each other every 20 ms what each socket has asked for. Only time pays it off, at 32 KB a second. |
| Charge | A request is charged when it enters, and refunded if it is withdrawn or evicted. A repeat is free, and so is the part that the port itself loses. |
| Unconfirmed | What a client asks of one relay within 150 ms, beyond its share divided by the number of relays (255 KB at least). It may have asked as much of every relay, and their reports take that long. This applies for 5 s to any ticket that was a block over its share, and to all younger ones. |
| Seniors | The oldest tickets in use, as many as the relays can send a whole block to in 2.5 s: 16,500 on eight 10 Gbit/s ports, and 32,768 at most. They are the first cohort. When their requests fill over 1.5 s of the port, the youngest wait. |
| Timely | The seniors, and as many more cohorts as the relays can send a block of the recent size to in 2.5 s. When their requests fill over 1.5 s of the port, each is told of that whole queue, up to 2.5 s, so that those who can try another relay. |
| Juniors | Each later cohort adds an eighth to the count of tickets. They go by arrival while their requests fit in 0.5 s of the port, and beyond that by cohort. No younger cohort passes a request that has waited that long, nor a younger senior one that has waited 1.5 s. |

So newcomers, however many, take little from earlier clients, and an earlier crowd gets each block about
once before later clients do. A ticket carries its age, and the count is of the last 15 s, so a restart
only forgives debts. Seniors who together send over 30,000 datagrams a second leave the gate's first
queues for 15 s, the youngest first. A ticket that owes three blocks goes to the gate's lowest
queues for 5 s.

| Work | Limit |
|---|---|
| Requests | Up to 32,768 stand in the queue. Data is paced to 99% of `uplink_mbit`, or less if the port loses some. |
| Pushes | 150 ms of the port for each block. Later places get a quarter of what the first leaves. |
| Old blocks | A quarter of an idle port, and 3% of a busy one |

## Whose blocks are taken

No sender can keep another's block out, whatever it offers. A pool counts as one, from any number of addresses.

| Allowance | Size | When it is used up |
|---|---|---|
| Bodies being collected | 64 MB for nodes, 128 MB for pools, 8 MB for one socket, and one block over each | A node's header with no known parent goes first. Then whoever holds most gives way: by network or pool, by host, by ticket, and by block. Among equals the slowest goes, once its sender has had 0.5 s. A sender from which nothing has come by then is asked for four blocks at once. |
| Starting on a body | 256 MB a second for nodes; four times that for pools, and for peers. A wrong body counts four times. | Senders draw on a reserve of the same size. A ticket may have 1/256 of it, a host 1/64, a network, pool or peer 1/16, a /16 or IPv6 /32 a quarter, and the nodes that offer one header half. A node's header with no known parent gets none. |
| Receipts | 2,000 a second for nodes, 10,000 for pools | The same, but for the rules on headers |
| Headers of deep forks | 200,000, in 55 MB | The network (IPv6: the /32), pool or peer that holds most loses its oldest. |
| Blocks that wait for validation | 160 MB | Those that an external validator has seen and not judged go first, then those without a parent, then deep forks, then recent ones, and the tip's descendants last. The block with most work stays, so a relay whose store is stuck still forwards it. |

## Forecasts

Most of a block's bytes are known before it is mined, while the relays' ports are idle. Each relay
therefore publishes a **forecast**: the public transactions that it expects next. Clients fetch what
they lack of it ahead of time, with or without a mempool. The block then costs one push and no round
trip.

Forecasts are on by default. `--no-forecasts` on `follow` and `bridge` (in the library,
`Options::forecasts`) declines them. That saves the transactions that are never mined, and costs a
round trip for each block, or without a mempool the whole download.

A forecast is a hint. Every block is checked against its header as always, so a wrong forecast costs
only bytes. A client keeps at most 20 MiB of it.

### What enters

Only a transaction that two pools have **named**, by marking it public, and whose signatures and
amounts the relay has checked. So neither one pool's junk nor its mistaken mark reaches a client, and a
network in which only one pool sends ahead has no forecasts. Two pools that act together can still
fill it with transactions that are never mined, at the cost of bytes to the clients. New pages hold at most twice the
capacity for each block and once for each block interval, with three times in hand: 225 KB a second with blocks of 1.5 MB every 30 s.

Whatever is unmarked is private, including all that release 0.1.0 sends. A relay with an external
validator has no coins, so it takes the pools' word and knows no fees.

| Matter | Rule |
|---|---|
| Capacity | 1.5 times the largest recent block, from 2.25 MB to 6 MiB |
| Order | By fee for each byte, or for each unit of weight where the chain limits that; among equals, the latest first |
| Passed over | A transaction is given up when a block takes later ones that pay no more. |
| Namings | The pools may talk to different relays. Each relay tells its peers, every 100 ms at most, of the first and second naming by its own pools. A datagram holds up to 142, and is not repeated. |

### Pages

The forecast is a series of numbered **pages** of up to 1 MiB, which never change. A page has the
form of a block with no work and no parent, so it is cached, sketched, fetched and checked like one.
Requests for pages wait behind all work on new blocks, even once their reply has begun. Among them, pools' go first. A page is made 0.3 to 1 s after its first
transaction, sooner when many wait and at once from half a MiB, and never while a block passes through
the relay or its port is strained. A steady flow gets three pages in two seconds at most. On a link under 6 Mbit/s a client has one request for pages under way at a time.

A client follows the relay that pushes to it first. Its `Follow` says which pages it holds, and the
relay's `PageList` describes those that it lacks. A client that changes its relay fills the new
pages from the old ones. Pages of which blocks have used up three quarters are not offered to
newcomers. What is left of them goes on a new page, which costs a follower 8 bytes a transaction.

Nodes do not follow a relay that is crowded. Pools always do.

### Recipes

If a follower's pages hold a quarter of a new tip, it is pushed a **recipe**
(`src/core/transfer/coding/recipe.h` has the format):

| Transactions | In the recipe |
|---|---|
| On its pages | References: two or three bytes each, and as much for a run |
| News to the relay, or private until now | Whole, up to the subscription's limit (64 KB for a fast node). If a mempool must ask in any case, for twice the amounts below, a short id and a size. |
| Public, but too late for its pages | Whole if they are few (12 KB for a node with a mempool, 100 KB for a pool); otherwise a short id and a size, and it fetches those that it lacks |

A pool with a mempool gets a recipe only if that leaves nothing to ask for. Otherwise it is pushed all
that it would be without forecasts, and fills the sketch from its pages too.

A recipe of 30 datagrams has four more of repair data, and its notice is sent three times. The
farthest nodes are pushed first. When the port cannot push all recipes in 300 ms, the newest tickets
get recipes without transactions. A follower whose poll shows the block first waits for its relay's notice, up to 250 ms.

Any other subscriber is pushed what it always was, except that a following node with a mempool
gets only the sketch if over 24 KB of the block came too late for any page. A client that hears
of the block elsewhere, as from a neighbour, fills the ordinary sketch from its pages. Without a
mempool it asks for the sketch only if a quarter of the block's size is still expected of them.

### Rivals

The first block that equals a relay's tip is announced at once, and followers are pushed its recipe,
with short ids for all that their pages lack. A new tip cancels no recipes.

While a node's request for the first side stands in a queue, the second waits, for up to 1 s. It then
takes from the first what both lacked.

A block with the same parent is known transactions too. When a node needs both sides of a race
whole, the second waits for the first, for up to 3 s, and then costs a sketch and its difference.

### Choice of relay

A `PageList` says how long the relay would need to push a block to all its subscribers. Where that
is over 100 ms at its nearest relay, or at one within 15 ms of that, a node counts as equally near all relays within half the excess (60 ms at most) of its
nearest, and takes one by a fixed lot. Neighbouring relays then share their region evenly.

### Watching it

`tessera_relay_events_total` counts `forecast_pages`, `forecast_bytes` and `recipes_pushed`.

## The data directory

One process at a time may use it. Apart from the coin database's files, every record has a format version, the chain's identity and a CRC-64. The version is 2. Data of version 1 opens whole, and earlier releases refuse the directory from the first write on. Data of a later version or another chain stops the relay with an error and is left alone. So does switching between the built-in rules and an external validator, which needs an empty directory.

| File | Holds | If it is lost or damaged |
|---|---|---|
| `blocks-N.log` | Blocks, the coins that they spent, and the relay's state record. About 256 MiB or 4,096 entries at most. | The blocks that are hit are fetched again. |
| `blocks-N.index` | The headers and positions in a finished log. | Rebuilt from the log, and by the scrub also from memory. |
| `coindb-*` | The coin set a few blocks below the tip, in RocksDB: about 75 bytes a coin. | Built again from the newest image and the blocks after it. The relay accepts no block meanwhile. |
| `fork-*` | What a deep side branch and the blocks that it rivals do to the coins, while it is validated. | Made again. |
| `coins`, `coins-older` | Images of the coin set, 72 bytes a coin, one every 20,000 blocks. | Written again. |
| `base` | The image that the oldest block builds on, after pruning or a snapshot. | If the scrub finds it damaged or gone, a newer image stands in. Otherwise the relay starts again from the genesis or a snapshot. |
| `base-next` | The base for the next pruning. | Written again. |
| `headers-HEIGHT` | Headers of pruned blocks. | The scrub writes it again. After a restart before that, this relay serves no headers from below that height. |
| `snapshot` | The snapshot offered to peers. | Its receiver finds the wrong digest. The scrub makes it again if its block is among the last 10,000, and else removes it. |
| `certificate` | The newest checkpoint with its signatures, which are its only check. | The peers sign again, or give theirs. |
| `witnessed` | Each peer's highest announcement, in case that peer loses its disk. | The peers announce again. |
| `rejected` | The first blocks of the last 256 invalid branches. | A peer that follows one, and has pruned that block, counts as ahead. |
| `scrub` | How far the scrub has come. | The pass starts again. |

A copy of the relay's floor, the most work that it has announced, lies outside this directory: `floor-ID-CHAIN` in `floor_dir`. So does one of a signed roster's editions, `signed-roster-ID-CHAIN`. The floor keeps a relay with a lost or older directory silent until it has that work again. To start a test network afresh with the same keys, remove that file too.

A block is held once it has been validated and synced, with one `fdatasync`. A relay that has fetched over 112 blocks ahead syncs up to 64 blocks, or 1 MiB, at once; a crash before that sync costs all of them or none. Spent coins add 17% to a typical block's size on disk.

| Event | Result |
|---|---|
| Crash or power cut | No held block is lost, and no invalid block appears. The interrupted write is dropped and does not count as damage. |
| Full disk | The block is refused for now, with the cause. Nothing is half applied. |
| A disk error | Nothing is given up. Opening, a block, the scrub or the database's write is tried again, and a client or peer asks again. |
| A bad sector | A page whose reading has failed three times or more over 60 s, on a disk that takes writes, counts as damage. |
| Wrong bytes | They count as damage only if a second read, from the device, is wrong too. The coin database is opened anew for that. |
| Damage found on opening | A block whose bytes or commit are damaged is not held. Its descendants stay on the disk, and are held again as soon as it is. Every opening reports it until the relay has written a new state record. |
| Damage found later | That block is not served, and is fetched again. Until it comes, a branch that forks below it finds its coins in the blocks below the fork and in an image, which is slow. |
| A damaged commit or record of spent coins | The scrub stores the block again from its own bytes. It works the spent coins out from the blocks below and an image. |
| The newest log is damaged, cut or removed, or refuses a write for another cause than room | Nothing more is written to it, and its index comes from memory. |

Opening checks the newest log in full, and the indexes and sizes of the older ones. Their blocks are checked each time that they are read, and by the scrub.

**Coins.** Each block is validated on a view of its own: the database, plus the changes of the blocks between it and the block's parent. Changes are written in batches of about 25 typical blocks, and of 128 MB of blocks at most, on another thread. Transactions that are sent ahead bring their coins into a cache of 400,000 to 800,000, so their block reads nothing from the disk. A side block whose inputs were spent later reads the blocks above its fork; a child of the tip interrupts that, and it goes on afterwards. From its fifth block on, a side branch merges what it reads of both branches on disk, so a reorganisation takes time in proportion to its depth.

A directory without a database gets one from its newest image at the next start, which starts again if it is killed.

**Retention.** By default every block is kept. With a retention of N, between N and about 2N blocks below the tip stay, and whole logs are deleted. No branch can start below the oldest block kept, so pruning waits while a peer has a better chain that forks lower. A relay that holds over 3N blocks prunes at the next block, and one that holds over 2N as soon as its disk refuses a block. That needs no free byte: if the disk stays full, the oldest logs go without an image of the coins. Until the next image fits, a damaged coin database then sends the relay back to the genesis or a snapshot.

**Snapshots.** A snapshot is an image in order: a format version, the block's header with its height, work and recent times, then the coins sorted by outpoint, 72 bytes each. Its digest is the SHA-256 of those bytes, and is the same on every relay.

## What counts as valid

A relay serves a block only when the node has validated it in full. The node's answer to `submitblock`
cannot show that: on a side branch it is the same for a valid block and for one with a forged signature.
So the relay then asks where the block stands, with `getblockheader`, `getblockhash` and `getchaintips`.
A block from before `witness_time` that has a commitment is also read back, with `getblock`, unless the node
has just accepted these very bytes with their witnesses. If the node has it on its chain and has pruned it, the relay
takes the bytes that it has validated before, or else asks every peer which body that holds:

| The body | Counts if |
|---|---|
| has witnesses, and one of the 16 blocks before it has witnesses of spends | always |
| has witnesses of spends, which nobody can make up | a peer holds it, and no more hold the other |
| has or lacks witnesses like the last of those 16 with a commitment, or has them and there is none such | more peers hold it than the other |
| is any other | more peers hold it than the other: at least two, or one if every other on the roster says that it lacks the block |

Until then the block waits. So a relay whose node prunes may need two peers for the first block with a commitment, and the first under BIP 141.
If `getchaintips` fails, a block off the active chain counts as on a side branch.

| The node | The relay |
|---|---|
| has the block on its active chain, or, in Bitcoin Core, as the end of a `valid-fork` | saves and serves it |
| marks it `invalid`, names a fault in the words of Core, bcoin or btcd, cannot decode it, or has judged and discarded it before | rejects it for good, with the node's reason |
| finds fault with its witnesses, or holds it with others | rejects these bytes, and still takes others for that hash |
| holds it on a side branch, which btcd calls a `valid-fork` unchecked | withholds it, and asks again |
| lacks its parent, finds it too early, or says anything else | withholds it, and asks again |
| is down, starting, refuses the credentials, or takes over 10 s | withholds it, and asks again |

While a block is withheld, the relay's status and `tessera-client submit` give the reason.

## The swarm and the attackers

`tessera-lab` runs its clients in `src/lab/swarm/` and its attacks in `src/lab/adversary/`. This page says
what they emulate and what they leave out. lab.md has the commands and scenario keys.

### Clients

Each client is the real client library with its own address, port, keys and timers. Nodes run on up
to seven eighths of the cores; `--swarm-threads` changes that. Pools and the proxies of the separate
processes have further threads, so they never wait behind the nodes' data.

| Shared between clients | On what condition |
|---|---|
| A block's memory and its hash checks | The client wrote every offset, and each received byte equalled the true one. Otherwise it gets a private copy and the real checks. |
| Matching a sketch against transactions | The sketch's bytes are the true ones. The result is filtered by the client's own mempool, which is drawn from the seed. |
| The check of a relay's signature, good or bad | The bytes are identical. |
| A server's sketch and digests of a block | It holds the shared block. |

A swarm client's time therefore lacks the hashing and matching that a real one does. The separate
`tessera-client follow` processes share nothing, and are timed as a group for that reason.

### Links

A datagram to a client is stamped by the kernel, delayed by half the round trip, and then meets the
link's loss, MTU and 100 ms queue. It is never delivered early. Threads wake every 0.5 ms, and a
client is woken at the end of each train, or after 12 ms, and is told each datagram's own time of
arrival. A process sees only the batches. No client is told its link's speed. A thread that has fallen behind runs the clients
with busy links first.

Between two clients, a train queues for the sender's uplink, and then takes the same way as a relay's.
It passes from thread to thread in memory, and data that equals the block's own is kept there as a reference; only a neighbour on another host is reached through the kernel. It leaves the uplink with its last bit, and is cut where a datagram is
lost or after 3 ms, so a datagram is at most that late.

| The separate processes | Reach their links through |
|---|---|
| If nobody serves, and on separate hosts | Loopback ports that their roster names in place of the relays |
| Otherwise | A network namespace each, with the client's own addresses, whose one interface ends in the swarm |

| Hijack mode or cut | What happens to a datagram |
|---|---|
| `drop` | It is lost. |
| `delay` | It arrives 20 s late. |
| `tamper` | One byte is changed. |
| `replay` | An earlier one from the same path and direction arrives instead. |
| `cut` with `replay` | It is lost, and the client gets an old announcement from that relay, or an old datagram from that neighbour. |

In `summary.json`, `swarm.lag_p99_us` and `swarm.lag_worst_us` say how late the swarm was.
`lag_ms.swarm` is the worst lag without the processor time that clients' code took meanwhile.
`swarm.socket_drops` is what the swarm's own sockets lost. All make a run look worse, never better. Without
root, raise `net.core.rmem_max` if there are such drops.

The swarm's time goes with the number of sends, far more than with their bytes. `swarm.sends_by_type`
counts them by message type, and `sends_per_client` in all.

The swarm reserves 128 KB for each node with a delay or a cap and 1 MB for each such pool: 2.2 GB
for the examples. `tessera-lab` starts itself again with a heap of huge pages, unless `GLIBC_TUNABLES` is set. The relays
and the separate processes get the usual heap.

### Attackers

They refuse to start unless their sources are this host's own addresses, and unless the relays are
on loopback or the network namespace has no default route.

| Attack | What it sends |
|---|---|
| `flood` | Trains of `train` datagrams from one source, on a thread for each 500,000 a second (170,000 with trains of one). The kernel splits a train at the relay's socket, so the gate judges each datagram, but the IP layer and the choice of queue are paid once a train. With `train = 1` it pays them for each, as behind a network card. |
| `greedy` | To each relay: four open requests of 255 KB with the greatest patience, one of them for an old block; ten polls a second; a subscription to everything. |
| `poison` | Offers from 16 admitted attackers in turn, and the uploads that relays ask for. A `mutant` or a `stall` is offered twice: with the true description, and with one of its own. |
| `silent_servers` | Each gets admitted by every relay, asks to be listed, and answers the challenge. |

A rogue is a real client, which stays listed and follows the chain, behind a filter on its serving port.
No kind takes a block that is offered to it, and no separate process turns rogue.

| `kind` | What its serving port does |
|---|---|
| `silent` | Sends nothing. |
| `stall` | Announces and takes requests, then sends one datagram of data every 250 ms. |
| `corrupt` | Changes one byte of each piece, and says that it has whatever is offered. |
| `old` | Repeats the first announcement and the first proof that it had. |
| `invalid` | Races each block with one that overpays and has real work: announces it under a false signature, serves it, and offers it to its own neighbours. |
| `leave` | Nothing passes, to relays either. With `for_s` it comes back as it was. |
| `mixed` | The rogues take these six kinds by turns. |
| `padded` | Passes on true attestations whose branches are as long as a message allows, so that the next hop cannot. |
| `withholding` | Passes on true attestations, from changing relays, and no block or header. |
| `mute` | Answers greetings and polls, and nothing else. |
| `hoarding` | Is `mute`, offers a block with real work to every server that it knows, and uploads four bytes a second. |
| `asking` | Is `mute`, and asks every server that it knows for headers a hundred times a second. |

### Comparing with nginx

`scripts/bench [TURNS [CLIENTS]]` sends the herd of `herd-loopback.toml` through Debian's nginx and
through Tessera, by turns. nginx gets a worker for each core, `sendfile`, and open connections that
have already carried a block. Its clients compare every byte, as Tessera's do.

## Hidden addresses

| | |
|---|---|
| What runs there | A plain node, with its own tickets and neighbours, kept in `hidden/ADDRESS` below `--state`. It has no key and no mempool, and fetches every block that the pool is owed, so it costs a node's traffic. |
| What the pool gets | Each block once, by whichever address is first, and the better of their states. A block that came by one address keeps no other `stale`. |
| When a block leaves from it | When it is not saved after 3 s and the public addresses have no way, or after 7 s in any case; from a further one 3 s later at the earliest. Once the address is exposed, the 3 s are skipped. |
| When one does not | If the block has come to a hidden address, also before it was submitted, unless the relays have since fallen below it. If it would get no further: two relays withhold it as a race's loser, every relay of the roster has put it off, or it forks over 100 deep with too little work. If a relay has announced it there, the 7 s apply. It counts as saved once two relays are known to have held it since the submission, by their answers to the regular polls or by the time in their announcements. A block that was already below their tips needs their receipts. Otherwise the log says `it has got out`. |
| Which blocks can expose it | Any that the relays lack and would take, also one that the pool's node got from another peer. |
| Old blocks | The node's requests go by the public address. When that fails they move to the hidden one, which so may repeat one that a hijacker has seen. |
| After an exposure | It is told at every start with that `--state` and address. |
| With `--neighbour` or `--relays-only` | It speaks only to the relays. |
| More than one | Repeat the flag. The next is used only when the exposed one fails too. |
| Without `--bind` | The public addresses are those from which the host reaches the relays at the start. |

## What the bridge speaks

This page is for those who write node or pool software. The bridge has the flags and limits.

The tests run against bcoin 1.0.2. The headers-first exchange that Bitcoin Core uses is tested against
a scripted node only.

### The peer protocol

The bridge speaks version 70015, unencrypted. Bitcoin Core 27 and later try BIP 324 first, and connect
again without it. A node is sent `sendheaders` from version 70012, and `sendcmpct` from 70014. One that
lacks `NODE_WITNESS` is offered no compact blocks, and is asked for blocks without witnesses.

The bridge tells a node only of blocks that a relay has validated. It gives the relays every block of the
node's best chain that they lack, parents first. It asks for transactions 500 at a time, which btcd does
not count toward a ban. A node that lags and asks for nothing is sent an `inv` of the tip every 5 s.

**Relays that fall behind** the bridge, as after a split or a restore from a backup, get the node's blocks
again. That starts when fewer than two of the relays that answer have the best chain, and one's tip has stood
still for 3 to 5 s. Through neighbours it starts when a new block has got nowhere for as long. For a node
whose chain forks below the bridge's oldest header, the bridge first reads the older headers from the relays.

**Compact blocks** (BIP 152, version 2) are sent only for the tip, and only while the node has fewer than
four unfinished. Otherwise it gets the whole block. A node in high-bandwidth mode is sent them unasked,
which gets past a slow peer as `--node-rpc` does. Bitcoin Core asks up to three peers for that mode,
bcoin by default asks none, and btcd has no compact blocks.

**Old blocks** are fetched from the relays when a node asks, also from below the roster's snapshot. For a
block that no relay holds, the node gets `notfound`. A new block never waits behind old ones.

**Service bits** say what the relays hold (BIP 159). When `NODE_NETWORK` stops or starts being true, the
bridge hangs up, so that the node learns that by connecting again.

| Some relay holds | Bits, beside `NODE_WITNESS` |
|---|---|
| Every block, or no relay has said in the first seconds | `NODE_NETWORK`, `NODE_NETWORK_LIMITED` |
| The newest 288 | `NODE_NETWORK_LIMITED` |
| Fewer | None |

bcoin and btcd drop a connection of their own to a peer without `NODE_NETWORK`. When a node has done
so, its next connection is given that bit, provided that the relays hold every block above its height.

### Calls to the node

With `--node-rpc`, blocks go to `submitblock` parents first. A pool's own goes at once, with any further
parameters that the pool gave.

| The node | The bridge |
|---|---|
| Does not answer | Tries again every second. A call has 10 s. |
| Answers for a later block, but still not for this one | Leaves this one to the peer protocol. |
| Rejects it, or answers HTTP status 413 | Logs that, and goes on. |
| Lacks the parent | Fetches the parent if it is within 100 blocks of the tip, and tries again with backoff. A `duplicate` counts only once the node has the parent, or after 30 s. |

A pool's bridge also calls `getpeerinfo`, at most every 10 s, to learn whether the node's
transactions are public.

### Calls from pool software

The bridge takes JSON-RPC 1.0 and 2.0, and batches. It takes HTTP 1.0 and 1.1, kept-alive connections,
chunked bodies, `Expect: 100-continue`, and header lines that end in a bare line feed, as ckpool's do.
With `--rpc-credentials` it checks Basic authentication before it reads a body, and answers 401 with a
challenge. A refusal in place of `100 Continue` has no body.

# The stream by HTTP

An exchange could get the ordered stream only from a child's standard output. That serves one reader,
and needs a file of told lines to survive a kill (`ordered/`).

| Design | Slow reader | Resuming | In `bridge` |
|---|---|---|---|
| Copy `--ordered`'s lines to each socket | A queue each, cut when full | Only within the 1,024 kept lines | No: it has no keeper, and skips missed blocks |
| A `ConnectedChain` for each reader | 280 KB each | Its own week of blocks | Needs a second index of headers |
| **A top block and a place in one log for each** | No memory of its own | From any known header | The same code |

Only the last was built. The log has tips and not steps, and the client's header tree gives the
steps from a reader's top to a tip. So a reorganisation, a resumption and a reader that has fallen
behind are one case. Nothing is stored: the reader's top block is all the state there is.

A `connect` does not wait for the block's file, as `--ordered` does, since `/block` fetches what it
lacks. So there are no `gap` lines. A block that no relay has is status 410 at the reader's next step.

## Measured

`bench/api/run`, in real time, with two relays, the client and the readers on three cores of a busy
machine. Of 30 blocks of 1 MB, the last of 100 readers had its `connect` a median of 1.5 ms after the
client's own `tip` line, and 3.9 ms at worst, beside 20 readers that never read. The target is 50 ms.
Three later runs on two busy cores gave medians of 3.3, 3.0 and 1.0 ms, and 7.8 ms at worst.

## Wrong at first

A model tester found both before it landed.

- A client that had been fresh for a second called any unknown block "on no chain". A reader that
  came from a second client, which was one second ahead, got 404 for a saved block. `fresh` allows
  4.5 s, so the 404 now waits that long from the request.
- "Not yet" was status 503, at which an `EventSource` gives up for good. It is now a stream with one
  `error` line.

## Limits

`--api` has no password, and refuses host names even beyond loopback, since a page can point its own
name at any address. An unknown hash makes the client read all older headers once.

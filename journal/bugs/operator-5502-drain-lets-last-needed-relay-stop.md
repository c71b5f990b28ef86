# operator-5502: `drain` said that a needed relay could be stopped

- **Found by:** a model tester.
- **How it showed:** With one of three relays down, `drain` at a second said "It can be stopped". Then every client was `stale`, and no block could be saved.
- **Cause:** It asked only whether the clients had another way, and not what would be left at the end of it.
- **Fix:** A relay is drained only if two peers serve, and none hears half of the roster only thanks to it. The peers' news already say how many each hears. If all that remain hear half of the roster, they cannot be in two parts, so that covers a mesh whose hub is drained too.
- **A roster of two** can never save a block with one relay stopped. To refuse would leave it no way to upgrade, so the command exits with 0, and says what the stop costs.
- **Cost:** A relay that hears only one peer of a larger roster is not drained, though the others may be well. It cannot know that.
- **Test:** `Cases.drain_lets_last_needed_relay_stop`, with a dead relay, a dead link, and two relays.

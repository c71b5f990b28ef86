# client-30: `submit LOSER NEXT` holds the new tip for 60 s

**Found by** a model tester. The fix of client-10 brought it; no release has it.

**How it showed.** With relays that ask validators, a race's loser is withheld and gets no verdict. The next
file, a valid new tip, was sent only after the timeout of 60 s.

**Cause.** The file after a branch's last block waited for that block's result without a bound of its own.

**Fix.** It waits for 2 s at most, from when a relay has the block or has deferred it. To go on at that moment
would undo client-10, since a relay also says that it has a block before it rejects it.

**Cost.** Each loser in a list delays the next file by 2 s (measured: 2.0 s). After a rejection that takes longer,
the next file has been sent, and the closing message counts it.

**Through a neighbour** the new tip was still never sent, as another model tester found: no relay's word of a withheld block comes
that way. The 2 s now also start, and the queue lets the next block go, when a neighbour says that it has all of the block
(measured: 2.5 s). A lie only makes the next block go sooner. A neighbour's `deferred` counts too, since `submit B3 B2 B1` sent
nothing that way (`Cases.submit_out_of_order_through_neighbour`).

**Tests.** `Cases.submit_waits_behind_loser`; `Cases.submit_loser_through_neighbour`, which failed before.

**With a relay down** a rejection is final only after 2 s, and `submit BAD GOOD` had sent the second file by then. The client now tells
when enough relays have rejected a block, and the next file then waits for the result (`Cases.submit_goes_on_after_rejection`, which failed before).

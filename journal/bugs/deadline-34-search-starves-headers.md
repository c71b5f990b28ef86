# deadline-34: a search among silent neighbours took the tokens for a live relay's headers

**Found by** a model tester, with `tessera-lab run --virtual`: 4 relays, 60 nodes, two hijacks, and a fork 6 deep during them. The tester saw it with 6f7cb8e too, in real time. Fixed.

**How it showed.** A client had a path to one relay, and all its neighbours were cut off. `Egress` dropped every `get_headers` to that relay for 6 s. Eight blocks missed P2, by up to 1.6 s.

**Cause.** The relay answered polls, so the client counted as served, and its bucket filled slowly. `greet`, `watch` and `ask_attestation` could take the last token, and did, while
`get_headers` and `describe` had to leave four.

**Fix.** A question about blocks may borrow a token every 400 ms, as a request for data may. The ranks stay, since they form a ring: a search
must pass polls, polls must pass questions about blocks, and those must pass a search.

**Tried first,** in [this patch](deadline-34-search-starves-headers.patch). The two kinds change places. Polls leave four tokens, the search two, questions about blocks one, and offers none. I expected that not to turn the starvation round, since `Questions` sends
all silent holders together four datagrams a second, and a client with neighbours gains at least eleven tokens. The search still ranks above polls, as [the send budget](../send-budget.md) requires.

**Why it is not applied.** It fails `Gaps.TheyAreFilledThroughANeighbourThoughTheKeepersAnswerQuestions`, which passes without it: after 300 s behind a narrow path, with its server cut off,
the node is `stale`. I did not find why. A guess is that questions about blocks now take tokens from polls, which they outrank. The other unit tests and fixed seeds pass.

**Not tried.** Keeping each answer's token for the path that it came by. That would also favour a live source within one kind, which ranks cannot, but `Egress` would need state for each path.

**What the patch leaves.** Offers and the other kinds that leave no token still rank above questions about blocks, answered or not. No run has shown a late block from that.

**Measured** before and after the patch, in virtual time. None of these seeds fails that passed before.

| Runs | Failed before | Failed after |
|---|---|---|
| The tester's scenario, seeds 20 to 31 | 2 (23 and 26) | 0 |
| `--neighbours`, 300 seeds from 93400000 and 600 from 93401000 | 1 | 1 |
| `--pools`, the same seeds | 4 | 3 |
| `--impostors`, 600 seeds from 93401000 | 3 | 3 |

**Its cost.** Two seeds that failed before fail by more. In 93401078 a serving port's burst grew from 1,363 datagrams to 1,627 (`--neighbours`) and from 1,147 to 1,540 (`--impostors`), where 700 are
allowed. In `--pools` 93401487 a late block comes 0.2 s later. I did not find why.

**Test.** `Budgeting.ASearchAmongSilentNeighboursLeavesRoomForQuestionsAboutBlocks`, which failed before.

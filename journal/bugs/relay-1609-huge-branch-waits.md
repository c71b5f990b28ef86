# relay-1609: a branch of over 256 MiB can wait for a validator that is down

- **State:** Open.
- **Found by:** the author of [relay-693](relay-693-huge-branch-stalls.md)'s fix.
- **How it shows:** With one of two external validators down, the other relay waited over 100 s for such a branch, as in 0.5.0. One that loses is `not judged` only after a whole `--timeout`. By reading, so are the ancestors of a race's loser at a bridge.
- **Measured,** once in real time, with the huge form of `validator_large_branch_stalls` and one node left down: the other node had all 285 blocks after 43 s. Its relay held 257 of them after about 85 s, and then took one every 3 s. So it crawls, and does not stand.
- **Likely cause:** No block can be saved, so each keeps its room in the submitter's window until `on_held_alone`, which takes 3 s.
- **Fixes weighed:** None.
- **Test:** `Cases.validator_large_branch_stalls --huge --down`, with `TESSERA_FULL_SIZE=1`. In one run on a busy machine, the relay had 284 of 285 blocks a minute after its node had them. None has the branch that loses.

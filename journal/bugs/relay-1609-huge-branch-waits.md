# relay-1609: a branch of over 256 MiB can wait for a validator that is down

- **State:** Open.
- **Found by:** the author of [relay-693](relay-693-huge-branch-stalls.md)'s fix.
- **How it shows:** With one of two external validators down, the other relay waited over 100 s for such a branch, as in 0.5.0. One that loses is `not judged` only after a whole `--timeout`. By reading, so are the ancestors of a race's loser at a bridge.
- **Fixes weighed:** None.
- **Test:** None yet.

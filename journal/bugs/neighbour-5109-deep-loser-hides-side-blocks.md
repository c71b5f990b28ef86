# neighbour-5109: a deep loser hid other side blocks

- **Found by** a model tester's record of a run under faults.
- **How it showed:** While the relays named a lost branch that forked below a client's root, a client behind a neighbour missed other side branches.
- **Cause:** A holder's side blocks were wanted only once none of its headers lacked a parent, and the deep branch always did.
- **Fix:** After each read, every named side block whose header is there is wanted.
- **Test:** `Cases.deep_loser_hides_side_blocks_behind_neighbour`.

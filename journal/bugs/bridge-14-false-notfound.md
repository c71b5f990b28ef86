# bridge-14: a false `notfound` from the second time that the bridge reached back

- **Found by:** A model tester.
- **How it showed:** After a week's blocks, a node got `notfound` for a block that both relays held.
- **Cause:** The 8 s for reading older headers were granted once in a process's life.
- **Fix:** They start anew with each root, and last for as long as relays that answer have older blocks.
- **Cost:** A request for an unknown hash waits until the headers are read.
- **Tests:** `notfound_while_reaching_back`, which fails on 0.3.0. With `--again` it has the week's blocks; that takes minutes, and is run by hand.

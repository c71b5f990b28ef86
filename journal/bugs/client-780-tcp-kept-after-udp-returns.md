# client-780: a client kept its TCP servers after UDP had returned

- **Found by:** `Cases.tcp_turns_and_back`, which failed in 2 of 10 runs on a loaded machine, and in none of 24 on a calmer one.
- **How it showed:** The route was `relay` again, but the client held a volunteer's place until the next sizeable block. With its line shaped to 3 or 6 Mbit/s, 6 of 8 runs failed so.
- **Cause:** A block was coming by TCP as the relays began to answer. When it was whole, `Supply` concluded that their way carries no blocks.
- **Fix:** A way is not judged by a block that ends within 2.5 s of its return, or that has been overdue since then.
- **Cost:** If that way does drop blocks, the next one waits for TCP as a first one does.
- **Test:** `Supplies.NorIsItJudgedByABlockThatWasUnderWayAsItReturned`, which failed before.

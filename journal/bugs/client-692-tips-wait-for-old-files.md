# client-692: on a slow disk, new tips waited for the history's files

- **Found by:** a model tester that checked test-781.
- **How it showed:** With 100 ms added to each sync, clients that fetched 2,880 blocks of history printed no new tip for 25 s. With 20 ms they took 1.7 s at most. Missed blocks did the same.
- **Cause:** `Reporter::write` queued a new tip behind the syncs of all earlier files.
- **Fix:** After each second of writing files, the newest 16 blocks and their tips go ahead. A sound disk never takes so long, and keeps the order. `fresh` goes along only past a new client's history.
- **Not chosen:** One `syncfs` for a batch. It also waits for what other programs have written, and large blocks would still be in the way.
- **Test:** `Cases.tips_wait_for_old_files`, also with `--missed`.

# client-692: on a slow disk, new tips wait for the history's files

- **State:** Open. No fix has been tried.
- **Found by:** a model tester that checked test-781.
- **How it showed:** With 100 ms added to each sync, clients that fetched 2,880 blocks of history printed no new tip for 25 s. With 20 ms they took 1.7 s at most.
- **Cause:** By reading, `Reporter::write` queues a new tip behind the syncs of all earlier files.
- **Test:** `Cases.tips_wait_for_old_files`, which is expected to fail.

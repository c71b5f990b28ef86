# bridge-603: the notice of a block that came during a restart reached no subscriber

- **Found by:** a model tester.
- **How it showed:** A pool with libzmq's own subscriber got no `hashblock` for that block.
- **Cause:** It was published in the run's first milliseconds, and the library connects again only every 100 to 200 ms.
- **Fix:** After a restart with `--state`, the publisher holds its messages for 0.4 s. That mends `follow` too.
- **Wrong guess:** To hold them at every start. A new subscriber then got notices from before it came, and `Cases.pool_is_told_of_nodes_tip` failed.
- **Not chosen:** To repeat the last hash at each subscription. Any subscriber could then make the pool ask for work.
- **Cost:** A notice in the first 0.4 s is late by up to that.
- **Test:** `Cases.restart_notice_precedes_subscribers`, which failed in four runs of four before.

# test-7: `silent_servers` ended a run whose relays were slow to start

**Found by** a model tester.

**How it showed.** Eight relays on one busy core: "the relays took only 0 of the silent servers' 1600 listings".

**Cause.** The fault was the lab's. It gave up after 4 s without a listing, counted from the relays' launch. Six of the eight had not
yet logged their first line.

**Fix.** The lab waits until the relays advertise, and only then starts the silent servers.

**Test.** `Cases.lab_gives_up_on_slow_relays`, in which each relay starts 6 s late. It failed before.

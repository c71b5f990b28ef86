# operator-2302: `status` shows no dark mining power while the relay cannot know

- **State:** Open.
- **Found by:** a model tester.
- **How it shows:** Two relays' disks were full when a pool was cut off, and all were killed. For 21 s their `status` and metric said 0, and then 60%. They signed nothing meanwhile, so no client was misled.
- **Fix:** Have `Mining::review()` keep since when the relay listens, and `summary_of()` give null while `is_unsure()`.
- **Test:** None yet.

# operator-1501: a silent fault of the exchange's switch split the mesh for minutes

- **Found by:** A model tester.
- **How it showed:** The switch stopped forwarding with its ports up. A node was `isolated` for 211 s, though every host's transit worked.
- **Cause:** The pinned sessions had BIRD's hold time of 240 s.
- **Fix:** It is 6 s. A session takes the lower of its two ends', so one new file is enough. A failed session is tried again within 5 s, where BIRD waits a minute or more.
- **Rejected:** BFD, which is quicker. It needs a `protocol bfd`, which a host with fronts has already and another lacks, so no one file is right for both.
- **Test:** `Cases.dead_pinned_link_splits_mesh`, in both families. Both failed before.

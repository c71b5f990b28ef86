# deadline-2301: a lossy line that came back was found by one relay's polls alone

- **Found by:** `HeavyLoss.ABacklogComesInTime`, when the surveys shifted its losses.
- **How it showed:** A line came back with 40% loss. One relay gave a pass after 2.5 s, and the next seven polls of it failed. The other two were still polled once a second, so the backlog began after 4 s.
- **Fix:** While no relay serves, a pass from one gives the silent ones a second of quick repeats.

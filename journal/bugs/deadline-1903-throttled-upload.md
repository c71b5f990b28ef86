# deadline-1903: an upload stays on throttled paths beside a sound one

- **State:** Open. Rank 3.
- **Found by:** `tessera-sim --lines`, as with seeds 45, 63 and 226.
- **How it shows:** With every relay's path throttled beside a sound neighbour, 1.5 MB take 17 to 28 s in virtual time. So do 4 MB if the uplink has been measured by way of the one throttled relay.
- **Cause:** The probe measures one path, and the holder of the lease is judged against that. Nobody else gets a byte while it holds the lease, and neighbours are not offered a block that is moving.
- **Tried:** [Races](../line.md#step-3), which take those seeds to 2.5 to 4.9 s. A block that crawls is then offered to neighbours too, who so learn where it began.
- **Tests:** Two `ThrottledWay.*` stories, in that patch.

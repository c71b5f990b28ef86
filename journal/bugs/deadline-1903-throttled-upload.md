# deadline-1903: an upload stays on throttled paths beside a sound one

- **State:** Closed. Rank 3.
- **Found by:** `tessera-sim --lines`, as with seeds 45, 63 and 226.
- **How it shows:** With every relay's path throttled beside a sound neighbour, 1.5 MB take 17 to 28 s in virtual time. So do 4 MB if the uplink has been measured by way of the one throttled relay.
- **Cause:** The probe measures one path, and the holder of the lease is judged against that. Nobody else gets a byte while it holds the lease, and neighbours are not offered a block that is moving.
- **Fix:** [The lease goes by expected time](../line.md#the-lease-goes-by-expected-time), and a neighbour is served beside relays that crawl. Those seeds take 2 to 5 s.
- **Cost:** A block that crawls is offered to neighbours too, who so learn where it began. That takes half a second and more, so with round trips of 0.3 s, or a policer as well, such an upload can still miss P1. On an uplink of under 2.2 Mbit/s, which is less than a client needs, a neighbour that lies can take a third of it for a while.
- **Tests:** `ThrottledWay.ToEveryRelayDoesNotHoldAnUpload` and `NorDoesOneThatTheUplinkWasMeasuredBy`, and `ThinUplinkBesideANeighbour.*`.

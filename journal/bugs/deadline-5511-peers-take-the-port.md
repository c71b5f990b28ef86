# deadline-5511: what peers ask for takes a relay's whole port (open)

- **Found by:** a model tester.
- **How it showed:** While an emptied relay fetched 300 MB from a peer with a port of 100 Mbit/s, that peer's nodes had a new block after 19 to 27 s, for 1.5 s. A lying peer that asks for one block again and again gave 9 to 13 s, and once over 60 s. So its test asks only that the block comes once the liar stops.
- **Cause (read):** `Archive::queue_for` puts every request of a peer into the mesh's queue, which waits for nothing else on the port. Peers are never charged.
- **Not tried yet:** A lane for each peer, with that priority for about one copy of each new block, and the rest in the background.
- **Tests:** `Cases.refill_starves_clients` and `Cases.peers_requests_starve_clients`, expected to fail.

# operator-163: a relay that lost both its folders took itself for new

**Found by** a model tester.

**How it showed.** Three relays that retain 1,000 blocks were restored from their keys in turn. Each jumped to a shallow
snapshot, and 300 saved blocks were then on none.

**Cause.** Only the floor's copy told a refill from a first start.

**Fix.** Before it takes the snapshot, a relay asks its peers for its last announcement.

**Cost.** A new relay waits a round trip, or 2 s if a peer is down. A replaced server replays the chain unless the
snapshot is `retain_blocks` deep. Cases that make a relay new now have its peers forget it.

**Test.** `Cases.restored_key_jumps_to_snapshot`.

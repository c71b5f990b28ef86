# operator-3: editions lived only in the data directory

**Found by** a model tester, in four ways.

| How it showed | Cause | Fix |
|---|---|---|
| With a full disk, a relay went on accepting a revoked key. | The slow path gave a new edition to the supervisor through the file `signed-roster`. | It goes through a memory file. The disk is tried until it has room. |
| After a lost disk, a relay stayed on serial 1 and was ready. | Serial 2 was signed by 0.2.0, has no link, and was never taken from the network. | A relay takes such an edition once half of its peers have given the same. Clients still do not. |
| A moved relay with a lost disk asked for the snapshot for ever. | Only the slow path's logic asked for editions, and it starts after the snapshot. The peers answered to the new address. | `daemon::EditionSearch` asks while the logic cannot start. |
| After a key change and a lost disk, a relay would not start. | Its file listed only the deleted key. | With a signed roster and no editions on disk, it starts, stays silent, says why, and runs the same search with the keys that it holds. |

**Rejected.** Keeping the editions beside the key: under the packaged unit that folder is read-only, and
the manual promises that the key is the only backup. Fetching them before the start: the relay would read
packets before it has dropped its privileges. Taking an unlinked edition because a linked one names it:
whoever can sign the one can sign the other, and it does not help when none has been signed yet.

**Cost.** A wrong key on a first start with a signed roster now gives a warning from `check` and a
silent relay that names the cause, where it gave exit code 2. With editions on disk it still gives 2.

**Tests.** `Cases.full_disk_ignores_revocation`, which no longer accepts "not ready";
`Cases.snapshot_start_misses_editions`; `Cases.lost_disk_after_key_change`;
`RosterExchange.AnEditionWithNoLinkIsTakenOnlyByARelayAndFromHalfOfItsPeers`;
`SignedRoster.ARelayWithAKeyThatNoEditionListsStaysSilentAndSaysWhy`. The tester's script with the
programs of 0.2.0 passes too.

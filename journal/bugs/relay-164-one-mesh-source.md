# relay-164: a relay with two mesh addresses depended on one

**Found by** a model tester.

**How it showed.** With its first address out of reach, it got no snapshot and never learnt that its peers had pruned.
Bound to a wildcard, it left the mesh when one address left its host.

**Cause.** The daemon's own questions left only from the first address, and a wildcard socket had one source.

**Fix.** One function gives every pair of a source and a peer's address, for the mesh and the daemon. A wildcard has a
source for each listed address. An answer leaves where its question came in.

**Tests.** `Cases.snapshot_needs_first_mesh_address`, `Cases.wildcard_mesh_keeps_lost_source`.

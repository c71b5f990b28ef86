# neighbour-5: forks crawled through a neighbour, an IPv6-only pool had none, and `submit --state` ignored one-way paths

**Found by** two model testers.

**How it showed.** A fork 8 deep took 8.6 s through a neighbour, and one 105 deep never passed. With validators, a cut-off pool's branch that overtook after a lost race
never got out. A pool with no `--bind` on an IPv6-only host knew no neighbours. `submit --state` beside a client that was `fresh` on one-way paths got nothing out.

**Cause.** A server took a block only if its parent was in its tree, which took a relay's announcement, and a submitter offered a child only after the parent's receipt.
A pool used only its first socket, `0.0.0.0`. `submit` took a running client's neighbours, and not its tickets and vouchers.

**Fix.** `OfferedBranches` keeps offered headers outside the tree. Blocks get places in their branch's order, and a deep branch's offers go up ahead of the bodies
once they show more work. A submitter offers a neighbour the child as soon as that has answered for the parent. The forks then took 1.5 s and 7.9 s, in one run.
A pool that is bound to wildcards moves to the other family if nobody has answered by the first, and starts with that of its neighbours.
`submit` reads the running client's tickets and vouchers, and writes nothing there.

**Cost and limit.** A server holds up to 2,048 offered headers, and no longer fork passes it. A hijack of IPv4 at a dual-stack pool's very first start shows its
neighbours the IPv6 address instead.

**Tests.** `tests/cases/`: `fork_through_neighbour`, `validator_fork_through_neighbour`, `ipv6_pool_has_no_neighbours`, `submit_ignores_one_way_paths`.

**Found on the way,** by `--neighbours --seed 741310`: a carrier whose relays swallow bodies let its neighbour's requests wait behind those relays' samples. A neighbour that has
acknowledged data now goes first. In that run the block reached a relay at 13.0 s instead of 15.3 s. The seed depends on timing, and no other test shows this.

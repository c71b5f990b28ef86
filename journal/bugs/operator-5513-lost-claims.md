# operator-5513: a pool's claim of its block can be lost (open)

- **Found by:** a model tester.
- **How it showed:** Two listed pools mined every block through an honest neighbour. With no loss, 16 to 20% of those counted as unlisted, and with a fifth of their datagrams lost 24 to 33%. Exchanges then held after the hijack had ended. On direct paths to eight relays it was 0 to 5%.
- **Cause (read):** A claim is a datagram beside the block, which nobody confirms or repeats. Through a neighbour it raced the block to one relay, and a claim that comes after its block does not count. `Cases.pool_behind_proxy_has_no_share` failed by that in at least 4 runs beside a load.
- **Mended in part:** Ahead of the first deposit the claim goes to every relay, and so takes the block's own way. In ten runs each, 0% were then unlisted with no loss, and 2 to 8% with a fifth lost, against 22 to 37% before. That costs a datagram for each further relay. To do so at each repeat too overran a serving port in a long fork.
- **Not chosen:** To let a late claim count if no other pool makes one. A pool with no blocks could then take those of a pool that submits only to its node, and hold all deposits.
- **Not tried yet:** To put the signed claim into the offer and the deposit, so that it travels with the block.
- **Tests:** `Cases.neighbours_lose_pools_claims --no-loss`. With loss it keeps its mark. `pools_junk_offers_erase_shares` and `tiny_pools_crash_holds_all_deposits` each lost a claim in one run. They ask for exact shares under this mark, and for their own faults to stay mended in any case.

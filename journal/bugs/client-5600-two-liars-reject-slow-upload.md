# client-5600: two lying relays had a valid block called rejected during a slow upload

- **Found by:** A model tester, on real processes.
- **How it showed:** Two relays of four answered an offer with `rejected`. The other two were fetching 1.5 MB over 3 Mbit/s. After 2.2 s `submit` exited 1 and dropped the block. The bridge shares the code.
- **Cause:** The others had 2 s from the second rejection, whatever they were doing.
- **The same mistake elsewhere:** The time-out turned such a wait into `rejected`. So did honest relays that had the block and lacked its parent. A volunteer passed two signed rejections down at once, and stopped carrying.
- **Fix:** The 2 s begin once nobody may yet take the block. That is so while a taker that has not rejected it makes headway. If no more than half of the relays have rejected it, it is also so while another in reach has answered without a verdict. A time-out meanwhile is a time-out. A volunteer ignores rejections by the same rule, and the next offer draws new ones.
- **Why half:** If any relay's word were enough, one liar that says `fetching` would keep every invalid block from being rejected. If only headway counted, a slow validator or a missing parent would still lose to two liars. Checkpoints already rest on over half of the relays.
- **Cost:** An invalid block is called rejected only once it has been uploaded to each relay that asks for it. If half of the relays reject it and another never judges it, it is "not confirmed".
- **What is left:** A submitter cannot see a neighbour's upload. If the only relays in its own reach are two liars, they can still be believed 2 s after the neighbour has the block. The neighbour carries it on.
- **Tests:** `FalseRejections.*`, `Cases.two_liars_reject_slow_upload`.

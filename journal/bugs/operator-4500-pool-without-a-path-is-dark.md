# operator-4500: a pool with no path to any relay counted as dark

- **Found by:** A model tester, in the soak's run over TCP. A `fresh` pool behind `--proxy` had 27% of the mining power, and every exchange held its deposits for good.
- **Cause:** A sign of life took its session and its counter from the first path to the relay. Behind a proxy a client has no such path, so it sent none.
- **The same kind:** A pool with only IPv6 has no path to relays with only IPv4. The first fix left that one dark: a carrier passes a datagram on only in its sender's family, since the relay answers that address.
- **Fix:** The sign takes the session from the contact, and has its own counter. Toward a relay that lacks the sender's family, the first carrier names no host as the sender. That is enough, since a sign gets no answer.
- **Test:** `Cases.pool_without_a_path_is_heard`. Where 40% is dark, the exchange said 100% without the fix, and 65% with its first half.
- **Also:** The tester then found that a pool with only TCP was dark 20 s after a clean stop, and not ten minutes. Its farewell was queued, and the last flush wrote only UDP. One flush now writes both, and the same case checks it.

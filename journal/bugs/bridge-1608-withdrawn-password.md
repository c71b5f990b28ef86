# bridge-1608: a withdrawn password still got an instant template

- **Found by:** the author of [bridge-1100](bridge-1100-templates-for-anyone.md), by reading.
- **How it showed:** The old password got the template, the best hash and the height of a lent tip.
- **Cause:** The bridge remembered that a node had given this caller a template, until one of its template calls reached a node again. During a loan none does.
- **Fix:** `PasswordWatch` tries each such password at that node every second, and again at each lent answer, where it waits up to 15 ms. A denial ends the caller's loans, and so does a failure of the node, which may come back with other rights.
- **Not chosen:** To wait for the node's word at each call. bcoin says nothing while it validates, which is the whole time of a loan. To try only at the call leaves a busy node no say at all.
- **Limit:** A node that is silent stands by its last word, which was at most a second old when it fell silent. Bitcoin Core and bcoin change a password only by a restart.
- **Test:** `Cases.withdrawn_password_gets_template`, before and during a loan. Both failed before the fix.

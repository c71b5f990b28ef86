# operator-623: a site's drain withdrew its shared address

- **Found by:** A model tester.
- **How it showed:** The router heeded `/readyz`, as the manual says. `drain` said "Drained", while a node that heard only that site was `stale`.
- **Cause:** Every machine failed `/readyz` at once. No poll came any more, and that counted as drained.
- **Fix:** In a site's drain, a machine is ready until it is drained. The one that has a kept client's polls is never drained.
- **Cost:** While a site drains, `status` exits with 0.
- **Test:** `Cases.site_drain_withdraws_shared_address`.
- **Missed at first,** as a model tester showed: a further front that died or lost its feed counted as drained at once, so the last machine withdrew before that front's clients could move. Now a front that is not heard is not drained, and one whose feed returns starts its wait again (`Cases.front_fault_ends_site_drain`, with `--feed`).

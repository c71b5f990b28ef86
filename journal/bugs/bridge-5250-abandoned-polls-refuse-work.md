# bridge-5250: abandoned `getworklp` polls kept a solved block out

- **Found by:** a model tester, trying the fix of bridge-5203.
- **How it showed:** After 128 polls whose callers had hung up, a solved `getwork` got "too many calls", and bcoin never had the block.
- **Cause:** Every call that is not known to be repeatable waited with the payments, of which the newest is refused.
- **Fix:** `getworklp`, a plain `getwork` and `waitfor*` make way oldest first. A solved `getwork` waits with the blocks, which nothing refuses.
- **Not chosen:** To call the polls repeatable. `waitfornewblock` would then begin anew at another node.
- **Test:** `Cases.abandoned_polls_refuse_solved_work`, which failed before, and the two of `CrowdedPoolServer`.

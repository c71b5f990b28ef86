# ledger-1300: relays rejected blocks that their validators accept

- **Found by:** A model tester, with bcoin under the rule of Bitcoin's test networks.
- **How it showed:** "the header names the wrong difficulty", of a block that was both nodes' tip. `min_version`, `pow_limit_bits` and the limits of
  size overruled the node in the same way.
- **Cause:** Every header tree applied Bitcoin's retargeting, and a relay took its own tree's word as final.
- **Fix:** `difficulty = "validator"`, and only the validator condemns a block that breaks the roster's rules:
  [the design](../validators-difficulty.md).
- **Tests:** `Cases.own_ledger_difficulty` and its variants, `HeaderTree.AValidatorsDifficultyIsBoundedOnlyInItsSteps`.

# ledger-1302: on regtest, one lying relay could pass off a block without its witnesses

- **Found by:** A model tester, by reading. `Cases.relay_strips_witnesses` then showed a client writing the stripped block to its file.
- **Cause:** The preset left `witness_time` open, because bcoin puts BIP 141 to a vote. So both bodies of every hash passed a client's checks.
- **Fix:** The preset has 0, as Bitcoin Core's regtest and the built-in rules do. `submit` and the bridge name the setting when a block lacks its
  witnesses, and a relay when its node expects none.
- **Cost:** A roster needs the setting if blocks with a commitment are mined below bcoin's height 432, as from its templates. Without it the bridge
  adds the nonce, and bcoin rejects the block. Sixteen tests about such blocks now set it, and so does the simulator.
- **Weighed:** Two relays' word on a block without witnesses. That would stop a client that reaches one relay.

# bridge-5207: an instant template had a coinbase that its caller could not take

- **Found by:** a model tester.
- **How it showed:** A caller that takes only `coinbasetxn` long-polled for 65 s, and got a template with `coinbasevalue`.
- **Cause:** Capabilities were no part of a call's terms, so the bridge's own call of each minute replaced the caller's model.
- **Fix:** The terms say whether the caller takes only a whole coinbase. ckpool's calls read so, so an idle bridge asks in both ways. A `required` transaction (BIP 22) and a `!` rule other than segwit (BIP 9) also stop an instant template.
- **Not chosen:** To heed capabilities once a node has been seen to. A bridge that has just started has seen nothing.
- **Cost:** An idle bridge asks for two templates a minute, and not one.
- **Test:** `Cases.instant_template_drops_coinbasetxn`, which failed before, and `Templates.ThereIsNoneWhereTheBridgeCannotBeSure`.

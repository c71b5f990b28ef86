# bridge-604: a call that is not safe to repeat went to a lagging spare while the first node was busy

- **Found by:** a model tester.
- **How it showed:** With the first node silent for 3.5 s, `gettransaction` was answered by a spare 20 blocks behind.
- **Cause:** `RpcNodes::choose_only` ranked by being up before the tip, unlike every other choice.
- **Fix:** It uses the same rank.
- **Test:** `Cases.wallet_call_goes_to_lagging_spare`, which failed in three runs of three before.

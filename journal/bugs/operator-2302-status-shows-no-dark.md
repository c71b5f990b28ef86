# operator-2302: `status` showed no dark mining power while the relay could not know

- **Found by:** a model tester.
- **How it showed:** Two relays' disks were full when a pool was cut off, and all were killed. For 21 s their `status` and metric said 0, and then 60%. They signed nothing meanwhile, so no client was misled.
- **Fix:** `Mining::knows()` decides both what is signed and what is shown. The status has null, and the metric NaN.
- **Test:** `Summary.HasNoDarkShareWhileTheRelayCannotKnowIt`.

# bridge-5203: a payment at the node was answered with "too many calls"

- **Found by:** a model tester, by reading.
- **How it showed:** 128 newer calls ended a call that the node was carrying out. Its caller was told what a call that has not left is told, and might pay again.
- **Cause:** The oldest call made way, whatever it was.
- **Fix:** Requests with a call that is not safe to repeat wait apart. None of them makes way, and one too many is refused before it leaves. In a batch with a block, which can still be ended, such a call's error says that the node may have had it.
- **Test:** `PoolServer.APaymentAtTheNodeNeverMakesWayAndOneThatIsRefusedHasNotLeft`.

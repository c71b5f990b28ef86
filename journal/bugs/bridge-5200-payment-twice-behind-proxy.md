# bridge-5200: behind the package's HAProxy, a payment was made twice

- **Found by:** a model tester.
- **How it showed:** curl sent `sendmany` on a connection that it had used, and the first bridge was killed or frozen. The node got the payment twice, and curl showed one success.
- **Cause:** On a used connection HAProxy hangs up without a 502, so that the caller may try again. libcurl does, whatever the call, and the spare takes it.
- **Fix:** `option httpclose`: each call is the first of its connection, so a failure gets its 502.
- **Cost:** A connection to HAProxy for each call.
- **Test:** `Cases.payment_made_twice_behind_proxy`, also with `HOW=SIGSTOP`. The node got it twice with the old file.

# operator-722: a flood or a dying fast path at a further front raises no alert

- **State:** Fixed.
- **Found by:** a model tester.
- **How it showed:** 100,000 junk datagrams and a killed fast path left the metrics of `TesseraFlood` and `TesseraPartRestarting` at 0.
- **Cause:** The rules read only the relay's own machine, and a front exports no count of restarts.
- **Fix:** A front exports its restarts and limits, and `TesseraFlood`, `TesseraPartRestarting` and `TesseraLimitReached` read a front's metrics too. `TesseraSendsFailing` still reads only the relay's own machine.
- **Test:** `Cases.front_faults_raise_no_alert`, which failed 10 of 10 runs before, and passed 10 of 10 after.

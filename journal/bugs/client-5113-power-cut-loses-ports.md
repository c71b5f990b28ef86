# client-5113: a power cut lost the client's ports

- **Found by** a model tester, who tried the manual's caveats.
- **How it showed:** The power failed 10 s after a first start, and the client came back with another port. A signed move is sent only to the old one.
- **Cause:** `ports` was overwritten with no sync, and a failure was ignored.
- **Fix:** It is replaced like the state's other files, and a failed write is tried again each second.
- **Test:** `Cases.power_cut_loses_ports`.

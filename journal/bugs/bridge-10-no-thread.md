# bridge-10: a passing limit on tasks ended the bridge

- **Found by:** A model tester.
- **How it showed:** It exited with "Resource temporarily unavailable" when a 500 kB block came.
- **Cause:** Hashing a large block needed a second thread.
- **Fix:** Without one, the calling thread does the work.
- **Cost:** None.
- **Test:** `no_thread_ends_bridge`.

## A reload just after the start

- **How it showed:** SIGHUP in the first 5 to 10 ms, while the libraries are loaded, ended the bridge. Its unit was `Type=exec`, so systemd could send it then.
- **Fix:** The unit is `Type=notify`, and the bridge sends `READY=1` once it handles the signal. systemd holds a reload back until then.
- **Limit:** No program can catch a signal that comes before its first instruction. Sent as soon as `exec` was seen to succeed, it ended a static program
  whose first system call blocks it in 10 of 200 tries, and the bridge in 200 of 200. At 2 ms the counts were 0 and 30 of 30; at 10 ms, 0 and 2 (a busy machine).
- **Not chosen:** Such a program as a launcher. It leaves that 5%, and makes the client two files.
- **Test:** `early_reload_kills_bridge` plays systemd, and also signals from the program's first instructions on. The program before sends no `READY=1`, and fails it.
  A real systemd was not tried.

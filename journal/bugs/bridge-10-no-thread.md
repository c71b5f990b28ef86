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
  A model tester measured it again, with the programs in turn, in real time on a busy machine. These are the runs that the signal ended:

  | Sent after | 0 ms | 1 ms | 2 ms | 5 ms | 10 ms | 20 ms |
  |---|---|---|---|---|---|---|
  | Runs | 300 | 40 | 40 | 40 | 40 | 40 |
  | That static program | 1 | 2 | 0 | 0 | 0 | 0 |
  | One that loads only the C library | 263 | 1 | 0 | 0 | 0 | 0 |
  | The bridge | 298 | 40 | 38 | 29 | 0 | 0 |

- **Not chosen:** Each of these would narrow the window, and none closes it. They were judged by reasoning, and not built.
  - A static launcher makes the client two files, so a copy of the one that users know no longer runs.
  - An entry point that blocks the signal and then executes the loader gives the process the loader's name, and loses a file's capabilities.
- **The static client** narrows the window. Sent at once, the signal still ended it in two tries of three; from 2 ms on, in none.
- **The relay** blocked the signal only after its libraries' constructors and its command line, some 4 ms later than it could. It now holds it as the client does.
- **Wrong guess:** That a test may wait until the program has blocked the signal, and send it then. That passes however late the program is.
- **Test:** `early_reload_kills_bridge` plays systemd, and sends the signal from a library's constructor to the bridge, a follower and a relay.
  The bridge before sent no `READY=1`, and the relay before was ended. A real systemd was not tried.

# Reloading, and who reads the files

## The problem

A failed reload must keep the old settings. The first design had the supervisor and the slow path each
read the files. Reading it through showed two ways to go wrong. After a refused reload the files are
broken, so a slow path that then died would refuse to start and end the relay. And after an edit
without a reload, a restarted slow path would number the pools differently from the shared keyring.

## The choice

Only the supervisor reads the disk. It copies the text of the files that it accepted into a memory
file, and the slow path parses that with the same code, at its start and on each reload. Serialising
the parsed settings instead would have been a second format to keep in step with the first.
`Reload.AFailedOneKeepsTheOldSettingsEvenForARestartedSlowPath` checks it on real processes.

A signal gives no answer, so `tessera-relay reload` goes through a Unix socket that only the relay's
user can open. The monitoring port was the shorter way, but operators open it to their Prometheus,
and it should then be able to change nothing.

The roster commands edit lines instead of writing the file anew, because toml++ drops comments. Each
edit is parsed again and compared with what was meant. That check is what refuses to delete a line
which holds two inline tables.

## One judge

In 0.2.0 `check` tried more than `reload` did, and the unit runs `check` before each start. So a reload
exited with 0 on files that would keep the relay down after its next crash. Going through the settings gave:

| File or setting | What let it pass |
|---|---|
| `prefix_to_as` | Read after the answer, and a fault only logged |
| The validator's credentials | Not read at all |
| The peers' address families; a `listen` address that the roster no longer has | Judged only if the relay moved |
| `allow_no_gate` taken out | The same |
| A client's roster without its pool key, or without a relay of its address family | Judged only at a start |

`check`, `run` and `reload` now call one function, and a client's SIGHUP runs the code of its start. The
price is that the AS map is read once more at a start. With 1.2 million prefixes a reload took 2.2 s on a
busy machine, and at first the supervisor tended neither a dead child nor the gate meanwhile, so it now
judges on a second thread. An edition from a peer skips the judge, so that a broken map cannot hold a
revocation up.

The slow path used to read the files too, only to word the error, and took any reload that succeeded as the
answer to the one that it had asked for. It now numbers its requests, and the supervisor leaves its answer
in shared memory.

## Alerts and routine work

A move restarts both children, and counted as two crashes. A child now says by its exit code that it ends on
purpose. `TesseraClientLoss` compared each relay with its own past, but nodes stay with an equally near relay
once they have left one that restarts. It now sums over the relays, which a restart leaves unchanged and a
hijack does not. The roster's digest held the snapshot, which only some relays are given, so
`TesseraRostersDiffer` followed every `snapshot --update-roster`.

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

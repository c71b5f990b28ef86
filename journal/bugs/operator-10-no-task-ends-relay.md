# operator-10: a passing limit on tasks ended the whole relay

The relay's half of bridge-10. **Found by** a model tester.

**How it showed.** While the relay's user could start no task, a path died, and the supervisor exited with
2 and took the other path with it.

**Cause.** A failed `fork` threw. Also, a path that could not start a thread exited with 2, which tells the
supervisor that its input is bad and that another start is of no use.

**Fix.** A failed `fork` backs off as a death does. A path that lacks tasks, memory or descriptors exits with 1.

**Test.** `Cases.no_task_ends_relay`.

**Again,** as that test showed on eight cores: Asio reports a thread that cannot start by Boost's
`system_error`, which is not the standard one. It now counts the same.

# bridge-41: the threads that share a block's hashes end a bridge at its limit of tasks

**Fixed.** Brought by a speed-up, and never released. **Found by** `no_thread_ends_bridge`.

**Cause.** `spread` starts its threads with the first large block. If none could be started, the exception ended the program. The `std::async` that it replaced had run the work itself.

**Fix.** `Workers` goes on with the threads that it got, since the caller always takes part.

# store-18: a bad sector at the end of the newest log stopped all new blocks

Rank 2. **Found by** a model tester, on ext4 over a device whose sectors can go bad.

**How it showed.** With 800 MB stored, the relay took no block for 296 s, until the scrub had reached that place three times. A scrub can take days.

**Cause.** A page that is partly filled must be read before it is written. So each append and each truncation failed, and only reads could end a log.

**Fix.** A log that refuses a write, for another cause than room, is ended by the next one. A log that holds nothing yet is kept, so that an error
that lasts makes no more files.

**Test.** `LogDamage.ALogThatTakesNoWritesIsEndedAtOnce`, which fails without the fix.

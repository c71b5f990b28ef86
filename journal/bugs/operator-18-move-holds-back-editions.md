# operator-18: a move that could not be bound held back every later edition

Rank 2. **Found by** a model tester.

**How it showed.** A server was renumbered while its relay was down. The relay was ready, but refused the edition with its move, and so a later
revocation: "Address already in use".

**Cause.** It took its old address for a translated one and bound the wildcard, and then tried to bind the new address beside that. Any failure
to bind refused the whole edition.

**Fix.** An open wildcard stands for the addresses that it covers. A move that cannot be made refuses only the reload that asks for it: an
edition's keys take effect without it, and each later edition or reload tries it again.

**Tests.** `Cases.renumbered_relay_misses_editions`, also with `--port-taken`.

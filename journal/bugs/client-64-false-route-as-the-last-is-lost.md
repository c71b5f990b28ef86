# client-64: `route: relay` was told as the last way was lost

**Fixed. Found by** a model that followed `docs/trial.md`.

**How it showed.** A pool that reached no relay said `neighbours`. When it stopped hearing anyone too, it said `relay` for 3 s, and then `hidden`. So `--on-route` told of a recovery as the hijack grew worse.

**Cause.** The pool had a chain and a one-way path. Its last attestation had come from a relay, over that path, and held for seconds after the path was given up.
With no carrier in use, that looked like a relay in reach. More widely, ways that are lost together are missed one by one, and whichever lingered for 2 s was told.

**Fix.** A new route other than `none` is told only if some question has been answered since the told one stopped being the best.

**Test.** `OneWay.NoOtherRouteIsToldAsTheLastIsLost`, which failed before.

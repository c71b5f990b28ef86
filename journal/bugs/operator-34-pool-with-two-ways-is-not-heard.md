# operator-34: a pool with two ways was shown as having none

**Fixed. Found by** a model that followed `docs/trial.md`.

**How it showed.** A pool that reached no relay was fresh through a neighbour, and its blocks got out. `tessera-relay incidents` listed its mining power as not heard by any route.

**Cause.** A client whose route is `neighbours` sent its report by its guide. A pool keeps a one-way path beside its chain, and has no guide while that is the quicker. It then sent no report.

**Fix.** With no guide, the report goes by the one-way path.

**Test.** `OneWay.APoolThatHasAChainTooReportsItself`, which failed before.

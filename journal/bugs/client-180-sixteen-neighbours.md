# client-180: sixteen named neighbours shut out the listed servers

**Found by** a model tester.

**How it showed.** The client connected to a server, and never used it.

**Cause.** Its stand-in counted as named, and found no place.

**Fix.** Each tunnel has a place of its own.

**Test.** `ByStream.TunnelsNeedNoneOfThePlacesOfNamedNeighbours`.

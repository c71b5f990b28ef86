# client-5454: an ordered stream waits for a deleted block file while a relay is dead (open)

- **Found by:** a model tester, from reading. It has not been run, since it shows only after the ten minutes of a reprieve.
- **How it would show:** A stream must connect a block whose file was deleted, the relays in reach have pruned it, and another is dead. The stream waits, and is not `fresh`, until that relay returns or leaves the roster.
- **Cause:** `OrderedStream::has_files` fetches the block, and a client's listener hears only of fetched blocks that are gone, not of those that are skipped.
- **To mend:** Give the listener's `on_unavailable` the tracker's `gone`, and let the stream take both kinds.

# operator-700: an emptied relay named no block, and refused the snapshot that it advised

- **Found by:** three model testers.
- **How it showed:** Its only peer had started from a snapshot. `status` advised a snapshot with no `--block`, which is 100 deep. The relay retained 150, and stayed silent. If the peer kept fewer blocks than the relay retains, no `--depth` worked at all.
- **Causes:** The headers below a snapshot went only to clients, so the relay's headers never linked. The only snapshot that would do was at the peer's base, and `--depth` refused just that one.
- **Fix:** Peers get those headers too, as they do from a relay that has pruned. `--depth` may name the base. Until it has the header, the relay advises a `--depth`.
- **Not chosen:** A new field in `History` that names the block, which a mesh of two releases could not parse.
- **Test:** `Cases.refill_advice_refused`, also with `--fewer`. Both failed before.

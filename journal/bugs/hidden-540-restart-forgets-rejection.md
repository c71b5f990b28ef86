# hidden-540: after a restart, a rejected branch exposed the hidden address

- **Found by:** a model tester.
- **How it showed:** As hidden-403, if the bridge restarted during the hijack.
- **Cause:** Rejections were only in memory, and in a hijack only the hidden address can learn them again.
- **Fix:** The bridge keeps the last 16 in the state directory.
- **Cost:** A new file, `rejected`, which earlier releases ignore.
- **Test:** `Cases.rejected_branch_exposes_hidden` with `--restart`, which failed before.

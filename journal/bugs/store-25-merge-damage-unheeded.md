# store-25: damage that a merge found was ignored

**Found by** a model tester.

**How it showed.** One bit flipped in a coin table. The database was opened anew five times in 24 blocks and merged no more. Nothing was logged or mended.

**Cause.** RocksDB keeps a merge's error only until it is closed. The store opens it anew to see whether damage lasts, and the repeated write passed before the
new merge came to the bad place.

**Fix.** A listener that outlives the database notes the failed merge's tables, and each write checks them first. Damage that shows again after the
reopening has the database built again. That is now logged and counted among the scrub's faults, whoever found it.

**Tests.** `Cases.merge_damage_goes_unheeded` and `BackgroundMerges.DamageThatOneMeetsOutlastsAReopening`.

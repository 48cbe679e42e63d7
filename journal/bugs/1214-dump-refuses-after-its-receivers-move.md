# 1214. REGRESSION of 1194 (20c99f1f), minor: a quiet group's dump is refused after its receivers move

Status: open
Found by: the tester of the fixes of fixes

**Promise.** groups.md: a dump fails while letters wait, or a recent receiver is down. Neither holds here.
**Trigger.** Letters have arrived, and are kept until the next backup. Their receivers move. No fault.
**Seen.** The next `dump --group` exits 1 with "there are letters on their way", also 10 s after the move. A rerun works. Seen with one letter and syncs of 600 ms (the script), 20 receivers and 100 ms, and 10,000 receivers and 2 ms, where two dumps in a row failed. 5b1bdb6f passes the first two, and was not given the third. `control` holds.
**Cause, by reading.** `await_letters` now counts such a letter as waiting until a courier has rewritten its record. Only the dump, or the search every 300 s, starts that. It gets 500 ms, and `Dump::of_cluster` does not ask again.

Expected to fail: promise/dump-refuses-after-its-receivers-move

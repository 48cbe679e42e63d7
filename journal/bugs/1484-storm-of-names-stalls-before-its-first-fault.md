# 1484. The storm of names can stall before its first fault

Status: fixed
Found by: CI

**How it shows.** In two whole runs of CI, "with no fault, letters or feeds do not arrive". The script wants each of 200 groups to hear a new commit within 30 s, and writes to them one after another. In a third run, at a load of 500, it missed that limit after a fault.

**Cause.** The script's, as far as it could be shown. Its 30 s cover 200 commits in a row, which allows 150 ms for each, and it ran beside all of CI's other scripts.

| Setting | The 200 commits |
|---|---|
| A quiet moment, on disk or tmpfs | 2.7 to 3.1 s |
| Four at once on four cores, at a load of about 80, 20 runs | 4.8 to 9.5 s. Feeds opened within 0.6 s, and heard the last commit within 0.1 s |
| Every node paused at random for its first ten seconds, 20 runs | 4.6 to 9.0 s after the pauses. No feed or letter stuck |
| Syncs of 200 ms | The very fault, with all 202 feeds open, and 139 messages saved and 139 heard |

The one failure on tmpfs printed no counts, so that it was only slow is not proven. None of these 44 runs found a stall in the product.

**Fix.** The script has four cores of its own, and its stores on tmpfs. Its limits, load, faults and seed are the same.

**Test.** `stuck/a-storm-of-names-and-addresses` must now pass in CI, so a repeated or misordered event fails it again.

# 381. Rewrites can be refused as `disk_full` on a small disk that is half empty

Status: open
Found by: the tester who checked the record against every promise

**How it showed.** `own-work-three` failed in the full check from outside, with seed 90125. Three copies on disks of 128 MiB held 60 MiB, and some puts that rewrote those keys
were refused. Nothing was lost, and puts resumed by themselves. It also showed once on disks of 1 GiB. 5e87bd0 does not show it, so a fix caused it.

**Cause.** From reading, and not bisected: each commit is now priced at twice its size, and one that does not fit is refused at once, though merges are about to make room.

**What failed.** It was found too late for a fix to be tried. The pricing stays, since without it a full disk could stay full for good (47).

Known issue: on a small disk that is about half full, puts that rewrite keys can be refused as `disk_full` while many are in flight. Nothing is lost. Send them again, keep fewer in flight, or leave more room.

Expected to fail: promise/rewrites-are-refused-on-a-half-empty-disk (race)

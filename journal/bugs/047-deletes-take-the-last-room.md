# 47. Deletes and expiries took the checkpoint's room, and the store never dug out

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** A delete of 3,900 shards on a full disk, or a rule over 16,384 shards, left no byte free, and every checkpoint
failed from then on.

**Cause.** Only puts were ever refused, and no commit had a price. A failed checkpoint kept its pages. No shard under 1/32 garbage
was rewritten, however little room was left.

**Fix.** One gate in the order stage prices each commit against a running total, which includes the batches that are not yet
written. Puts stop first, then retention, then deletes, and room stays for flushes and a checkpoint. Retention halves its commits
until they fit. A failed checkpoint removes its pages. Under half a floor, 1/512 garbage is worth a merge. The reserve grows with
the checkpoint's room. The gate also takes the followers' reports of their room.

**Test.** `full_disk::last_room`: deletes of many shards, retention, deletes of a few keys in each shard, a failed checkpoint, and
a leader with full followers. On the old code the first four failed: the wide delete was taken, puts never resumed, deletes were
refused for good, and pages stayed. `stuck/deletes-take-the-last-room` and `stuck/retention-fills-a-full-disk` hold.

**What failed.** Marks at fixed quarters of the reserve refused all deletes where a checkpoint's room was most of the reserve, on
a disk of 32 MiB with keys of 1 KiB. They now divide what the checkpoint leaves.

That still failed for most seeds: small tables cost more than their merges freed, and the marks stayed above what had come back.
Tables now shrink less, and the marks follow the room that is left at rest. Twelve seeds of twelve pass.

**Cost.** A nearly full disk refuses a wide delete that it used to take. On a disk with room, a commit costs a walk over its
shards. Not measured.

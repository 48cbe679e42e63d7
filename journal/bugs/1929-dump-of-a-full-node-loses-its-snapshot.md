# 1929. A dump of a full node can lose its snapshot

Status: fixed
Found by: CI

**How it showed.** The script of bug 1188 failed in CI: just after a full lone node's restart, `dump --addr` ended with "this snapshot is gone". It did so in 1 of 15 runs on 0.6.0, and in 0 of 15 more on this release.

**Cause.** A full node let pins hold nothing at all, so any checkpoint ended them. Traced on that script's node, with a delete during a slow dump, the pin held one manifest of 2 KB.

**Fix.** On a full disk pins may hold a quarter of the reserve, and no more than half of the room that retention has left. So they still end before any delete is refused for their sake, and as soon as a merge would free real room.

**Test.** `a_full_disk_ends_a_readers_pin_only_once_that_holds_room` in `testing/sim`. The script of bug 1188 no longer tries again.

**Cost.** While a reader runs, a full disk may have a few megabytes less. A dump that overlaps a large flush or merge of a full node still loses its snapshot, since that room is needed.

# One account of disk space

**The problem.** On a 1,000 MiB disk that was three quarters full, deleting a tenth of the keys and running `compact` took
the disk to 0 bytes, and puts and deletes were refused until a restart. Only puts looked at the disk. Merges wrote as fast as
they could, their inputs stayed until a checkpoint, and the checkpoint that would have freed them had no room for its manifest.

**The design** is in `space/`. `Level` is one look at the disk with the claims on it, and every decision is a pure function of it.

| Choice | Instead of | Why |
|---|---|---|
| A merge books its peak (one output table, and one partly passed table a run) from its first step to its last | Booking each step | Merges that had each begun could all wait for room that only their ends would free |
| Tables are at most 1/32 of the floor | One table size | A merge of 18 runs then fits under the floor, however large its shard |
| Dead files count as room on its way back, and bring the checkpoint forward | Waiting for the schedule | Otherwise puts are refused on a disk that is mostly garbage |
| The garbage that a shard may keep follows the spare room | A fixed 20% idle and 42% under load | Two thirds live plus 42% of garbage is more than a disk |
| Commits book nothing, and stop at marks | A booking for each batch | It would put a lock on the commit path, and a batch is small beside the floor |
| Inodes go through the same arithmetic (`Room`) | A second guard | 4,096 shards with 18 runs each can use up a small file system's inodes first |

**What failed.** The simulated tests first used a 12 MiB disk. Three of them fell short by 2 to 3%: tables were 26 KiB there,
and rounding each up to a block wastes about 8%. Tables of 1/8 of the floor cured the rounding and broke five tests, because
deep merges no longer fitted. So tables stay small, the tests use 24 MiB, and two thirds is not promised below that.

Tolerated garbage was first a share of all that the disk held, so a small store on a crowded disk rewrote its shards for 5% of garbage.
And history was given up only once puts were refused. It now shrinks over the last half floor.

**Checks.** `full_disk::tight` overwrites and expires two thirds of a disk in four shapes (1 to 96 shards, data in tables or
in logs) and requires that the disk never fills, and that a full store digs itself out of a lack of bytes or of inodes. The
storms take bytes or inodes away at random.

**A test that passed by its seed.** Digging out by retention took 13 to 26 s on 11 of 24 other seeds, where the test allows 10. After
an hour on a full disk, failed flushes were half a minute apart, and nothing told them that an expiry had made room. Waking them when
room grows was not built: a failed flush removes its file, which is room that grows, so it could wake itself for ever. Instead, commits that come to
a low disk have failed work tried again, at most once a second. An idle store keeps the long waits. All of 32 seeds then passed.

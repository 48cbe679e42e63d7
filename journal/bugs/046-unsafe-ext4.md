# 46. ext4 with no journal got only a line in `status`, and `fast_commit` not even that

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** From reading. With no Shardroot, ext4 with `fast_commit` lost synced appends in 7 of 60 power cuts.

**Cause.** The feature is not among a mount's options, and nothing logged what `status` knew.

**Fix.** Whatever writes a store, a restore or a backup folder refuses ext4 with no journal or with `fast_commit`, any mount with `nobarrier`, and a
volatile overlay. The check is in the real disk's claim on a directory, so no writer can forget it. The ways past are `--accept-power-loss` and the
temporary folder, on its own device. The consent is the process's, as its variable is. As an option it would have had to pass through the store, the
restore, the place and the schedule.

`EXT4_IOC_GET_TUNE_SB_PARAM` tells the features from Linux 6.18 on. Older kernels show `fast_commit` only by counters, which move at a mount's first sync.
There the first write is preceded by the sync of a nameless file. That keeps an open that changes nothing free of writes.

**Test.** `unsafe_disks` in `crates/cli/tests/faults`, where `strace` stands in for an old kernel by failing the ioctl. No real old kernel was tried.
`lose/saves-on-ext4-with-no-journal` and `lose/nobarrier-takes-commits` fail on 0.3.0.

**What failed.** With no journal, a loaded node was killed, its loop device's image was copied as a power cut would leave it, and `e2fsck` was run on the copy.

| File system | Written back before the cut | Cuts that lost saved data |
|---|---|---|
| No journal | Nothing more | 0 of 16 |
| No journal | A random half of the file system's own blocks | 3 of 24 |
| No journal, `syncfs` after each of the node's syncs | The same | 0 of 40 |
| A journal | The same | 0 of 40 |

Each loss was a whole log. A fifth extent moves a file's list of extents from its inode into a new block. The inode reached the disk first, so `e2fsck`
cleared the file, synced bytes included.

`syncfs` only shortens that moment. With no Shardroot: sync a file of four extents, call `syncfs`, write a fifth, let it be written back, and sync a
neighbour whose inode is in the same block. A cut then left 0 of the 16,384 synced bytes, and all of them with a journal. So saved bytes are at risk
from a later write, before any sync of it, and no order of syncs helps. `syncfs` would also write every shard's log for each commit, against promise 4.

The first fix only warned there, because whole machines have such a root, the one that runs this project's checks among them. That was the wrong
conclusion: the checks and the examples need only the temporary folder.

**Cost.** A node or a backup on such a file system stops working at the upgrade, until that is mended or the flag is given. Whatever lies beneath a container's overlay goes unseen.

**A remount.** A store checked only as it opened, so `mount -o remount,barrier=0` went unseen. Its watch on the directory now asks again each second, and the store then stops saving as it does when a file is removed.
Commits of that second are not protected. `unsafe_disks::a_remount_under_a_running_node_stops_its_commits` fails without that. It costs a few reads of `/proc` a second.

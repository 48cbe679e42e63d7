# 21. Scheduled backups built on a damaged pack for good

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** After one flipped bit in a pack, every later backup needed it, the older ones were pruned, and the metrics
showed health.

**Cause.** A backup looked only at the packs' names and lengths.

**Fix.** The lease's holder reads back the packs whose turn has come. A pack's random number gives its turn in a cycle of
`--backup-keep`, so no state is kept across restarts or holders. A damaged pack is a counted failure, and the next backup copies
its contents again. At first each round did this reading itself: see 211.

**Test.** `a_damaged_pack_is_found_counted_and_copied_again`. With the binary of 5e87bd0 no failure is ever counted.
`lose/schedule-builds-on-damage` exits 0.

**Cost.** The newest backup is read once in each `--backup-keep`: by arithmetic 3.3 MB/s for 2 TB at the default, which a bucket
may charge for. Damage can stay unseen for that long. Packs that hold only history are read by `backup check` alone.

That was run. With a flipped bit in a pack of history, the newest backup restored, a restore that needed the pack was refused by its name, and `check` failed. No later backup builds on such a
pack, and none could copy it again, since the node has dropped those commits. So it is not this bug, and the manual says what the schedule does not read.

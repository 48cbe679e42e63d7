# 1227. A retired partition's backups never expire, so an erased group stays restorable

Status: fixed
Found by: the tester of the core

**Promise.** P221: the slow erasure ends with "wait for `--backup-keep`", and leaves no value.

**Trigger.** No fault. With scheduled backups, a partition is retired. Any group that it ever had is erased later.

**Seen.** 2 of 2 on fd5f8b51, three copies, `--backup-keep 25s`. After 55 s, `dump --from PLACE/partition-0 --at T --group G` still prints the erased values. The control moves the group and retires nothing: that dump then stops working.

**Cause.** Only a partition's own nodes prune its place, and they exit once `--history` has expired, which by default is an hour into a keep of a week. So the last week of all its groups stays for good. The manual never says to prune or remove that place. `dump --from` and `cluster restore` also still look for it, so check before you advise that.

The tester of the operator's tools found it too.

**Fix.** The first partition that stays prunes those places. No wall clock may hasten a prune, so it notes in each how long it has seen pass. The last backup must stay, for `dump --from` and `cluster restore`.
So an emptied partition's backups are full ones, which share no pack with its former groups.

**Not chosen.** To keep the nodes running for `--backup-keep` would hold three machines for a week.

**Test.** The script, which failed before.

**Cost.** A listing, two reads and a write for each retired place in each period, not timed. The last backup of a partition that 0.4.0 retired may still share such packs.

Script in CI: secure/retired-partitions-backups-never-expire

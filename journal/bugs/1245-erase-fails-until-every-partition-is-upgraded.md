# 1245. `erase` and `compact --group` fail until the last partition has left 0.4.0, and the changelog has no such step

Status: fixed
Found by: the tester of the operator's tools

**Promise.** operations.md: "Partitions on either release work side by side". The changelog's list for that time has only balancing, moves, `rekey` and letters. It lets these commands fail only "if a copy or a pooled partition was down".

**Trigger.** The new binary, which upgrade steps 2 and 3 install first, runs either command while any pooled partition is on 0.4.0. The group may be in an upgraded one, with no letters. "Upgrade clients last" covers this only if the operator keeps an old binary aside.

**Seen.** On fd5f8b51, 2 of 2, and twice more with three copies. After a whole timeout: "the server does not know this call". `erase` has deleted the keys by then, and exits with 1, so the recipe for one group stops before its `load`. 0.4.0's binary erases and purges there, but cannot `dump --from`. With all upgraded it holds.

**Cause.** `groups/letters.rs::drain` needs every partition to answer `Drain`, which 0.4.0 lacks.

**Fix.** A release now works only beside the one before it, as [the levels](../control/rolling-upgrades.md) lay down, and 0.5.0 answers `Drain`. So both commands work at each step of an upgrade.
Beside a partition that still runs 0.4.0 they change nothing, and name it. Such a partition cannot say whether it holds letters for the group, which would bring erased values back.

**Test.** `promise/erase-fails-until-every-partition-is-upgraded`, which now starts from 0.5.0, and `testing/upgrade storm`, which erases through both releases' commands while the nodes are mixed.
`promise/erase-deletes-keys-before-it-asks-for-an-upgrade` shows the refusal, and needs the binary of 0.4.0.

**Cost.** A cluster on 0.4.0 goes to 0.5.0 first.

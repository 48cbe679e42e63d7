# 1068. `cluster retire` says `emptied` while the partition has a range's only complete copy

Status: open
Found by: the tester of a pool on bad disks

**Promise.** P137. (Its help does say to leave the nodes running.)

**Trigger.** The last range's target dies between the seal and the take.

**Seen.** `{"state":"emptied"}`. With the target back and the "emptied" node off, the group is not served. 3 of 3; the control holds.

**Cause.** `retire` (cli/src/commands/cluster/retire.rs) wants no served range and no move. A sealed range is not served, and `Overview::moves` comes only from targets that answer.

Expected to fail: wrong/retire-says-emptied-before-the-last-take

# 319. A follower whose disk hung while idle blocked every election

Status: fixed
Found by: the tester of the commands and elections, from reading

**How it showed.** In the simulation, a follower's disk hung while nothing was written, so it stayed a voter. After a restart of either other node no
leader came in 60 s, with two sound nodes running. The same held under load, for the 10 s before a demotion.

**Cause.** That election needs every voter, and a vote waited until its term was on the disk. An idle partition may not write, so no probe can find
such a disk sooner.

**Fix.** A node whose term has waited 5 s for its disk votes all the same, and says so. Such a vote is never a trusted one. It counts only beside two
that are written, and with no change of voters under way, so the term outlives one lost disk. The new leader then demotes the node.

**Test.** `progress::a_restart_is_survived_beside_a_follower_whose_disk_has_hung_while_idle`: without the fix no commit came. The model has such votes
under `--hangs`, and fails with `TrustUnwrittenVotes` and with `OneDiskRecordsATerm`. The three stories of `hung_votes` each fail with one of
the three rules taken out of the replica.

A storm hangs disks for up to 16 s, and requires that two sound nodes go on beside a hung one. It found 382. It then failed in 1 seed of 9,500, where the
hung leader alone had synced an entry and both followers had restarted. That wait is right, since for all that they know the entry is saved. The node now
says that its disk hangs, and the storm expects the wait, as does `hung_votes::an_entry_that_only_a_hung_disk_has_synced_is_waited_for`. With any one of the three rules taken out, 500 such storms still passed: they show that a
partition goes on, and only the model shows the harm.

**What failed.** At first any such vote counted as an untrusted one. The model then found one term led twice: with two voters, and with two hung disks.
With the rule of two written votes it found the same during a promotion, among 34 million states. With both rules it finds nothing there, among 41
million, nor with three restarts, nor with three voters and a demotion (65 million). Those
searches are too long for CI, which has only that election as a story in the model.

**Cost.** A vote may carry a trailer. A candidate of 0.2.0 ignores it, and so is given no such vote (462).

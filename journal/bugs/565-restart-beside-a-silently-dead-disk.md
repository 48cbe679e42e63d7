# 565. A restart beside a silently dead disk stopped the partition

Status: fixed
Found by: the tester of 0.3.0 under stress

**How it showed.** On a quiet partition a follower's ext4 shut down. `cluster status --check` passed 20 s later, and the leader was restarted. A minute on there were no reads or commits.

**Cause.** An idle follower never tried its disk, so it kept its vote. It failed at the election's first write, and closed its store. By then the restarted node was untrusted, so the election needed all three.

**Fix.** [Two](../storage/disk-health.md). An idle store looks at its disk once a second, so its node is demoted in time. And a node whose disk takes no writes stays open to give an unwritten vote,
as one with a hung disk does. That covers the faults that no look can see.

**Test.** `dead_disks::a_restart_heals_even_if_its_election_is_the_first_to_meet_the_dead_disk` gets no leader without the fix. `stuck/restart-beside-a-silently-dead-disk` has four kinds of dead disk.
With each, 0.3.0 saved nothing for 60 s, and now a put is saved within 2 s.

**Cost.** An idle node reads 4 KiB a second. If the dead disk's node is itself restarted before its demotion, it has no store to vote from.

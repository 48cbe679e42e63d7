# 1317. Equally full disks pass the lead round

Status: fixed
Found by: `one_larger_disk_takes_no_more_than_a_quorum_can`, once each shard took two more bytes in a manifest

**Promise.** replication.md: a full leader hands over only if both followers have more room.

**Seen.** In the simulation, three disks of 16 MiB filled with two to four elections, on each of eight seeds. The test allowed three, and its own seed had stayed within that.

**Cause.** A follower counted as having more room if it could take one block. Equal disks differ by a few, so a leader that refused a put handed over to a node that then refused it too.

**Fix.** A follower needs room for 1 MiB of puts.

**Test.** `equal_disks_that_fill_keep_their_leader`. All eight seeds now have only the first election.

**Cost.** The last mebibyte of the followers' room may go unused. Large disks that differ by more still cause one handover.

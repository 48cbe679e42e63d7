# 465. A leader whose file system had shut down kept leading, and failed reads

Status: fixed
Found by: the tester of the core
Last fix tried by: the tester of replication's fixes, who reran its script

**How it showed.** The leader's ext4 was shut down while no commit got as far as a write. Gets of keys in tables, and commits with conditions on them, failed for
all of 30 s beside two sound followers. Release 0.2.0 does so too.

**Cause.** A read error counts as damage only while the file system works. Any other was only returned, and only a failed write stopped a replica.

**Fix.** After an error of the medium, the store asks whether its file system is alive, as it does after a sync. If not, the replica stops as after a failed write,
and a leader names an heir.

**Test.** `unreadable::a_leader_whose_read_meets_a_dead_file_system_gives_way`: without the fix it led on. It also checks that the same error on a live file system
changes nothing. In the reproduction 1 request of 60 failed, where all had.

**What failed.** Nothing was tried before this.

**Cost.** The requests that meet the error first still fail, with that error. Two system calls after such an error.

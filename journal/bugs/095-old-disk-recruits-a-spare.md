# 95. An old disk recruited a removed spare

Status: partly fixed
Found by: the review of 5e87bd0

**How it showed.** A snapshot from a time with two voters was put back. The other of the two had been replaced and emptied. It took its old seat,
voted, and the pair served old values and saved commits that were then lost.

**Cause.** One blank vote is allowed, since a disk may be lost. With two voters, that left only the candidate's own disk to say who votes.

**Fix.** An untrusted candidate that needs a blank vote listens for 3 s after it has met its voters, and gives up if any peer has a commit that it
lacks, then or later. If the blank node is the only other voter, a learner must answer too.

**Test.** `old_logs::an_old_disk_of_one_of_two_voters_does_not_recruit_a_spare` and `a_win_by_a_blank_vote_waits_until_the_members_could_have_called`:
without the fix an old log was elected. The reproduction holds. `old_logs::an_old_disk_among_former_members_stops_when_a_member_calls` shows what is
left.

**What failed.** Listening alone cannot do: the reproduction keeps the real members away for longer than any fair wait. What is left has no fix. An
old disk, a replaced machine with its old log and an emptied spare hold the same bytes as a partition that lost its power and one disk, which must
start by itself.

**Cost.** After a restart of all that comes with a lost or damaged disk, the election takes 3 s longer. With one machine dead, a second disk lost and
the third node restarted, the partition now needs `force-recover`.

Known issue: a disk that is put back from before two of its peers were replaced can elect a leader with those two machines, if both still run and no present member reaches it for 3 s. It serves old data, and what it saves is lost, until a member reaches it, and those two may go on without it. Stop replaced machines, or give a node an empty directory and never a snapshot.

Expected to fail: testing/cluster-sim/tests/cluster/old_logs.rs::an_old_disk_among_former_members_never_leads

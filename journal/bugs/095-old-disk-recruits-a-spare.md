# 95. An old disk recruited a removed spare

Status: partly fixed
Found by: the review of 5e87bd0

**How it showed.** A snapshot from a time with two voters was put back. The other of the two had been replaced and emptied. It took its old seat,
voted, and the pair served old values and saved commits that were then lost.

**Cause.** One blank vote is allowed, since a disk may be lost. With two voters, that left only the candidate's own disk to say who votes.

**Fix.** An untrusted candidate that needs a blank vote listens for 3 s after it has met its voters, and gives up if any peer has a commit that it
lacks, then or later. If the blank node is the only other voter, a learner must answer too, with a log unless it has never voted. A
spare also refuses its old seat if the map of its caller, or of one more old peer, shows that it has left (291).

**Test.** `old_logs::an_old_disk_of_one_of_two_voters_does_not_recruit_a_spare` and `a_win_by_a_blank_vote_waits_until_the_members_could_have_called`:
without the fix an old log was elected, as it was in `nor_does_a_second_spare_confirm_it` before the rule on learners. The reproduction holds. `old_logs::an_old_disk_among_former_members_stops_when_a_member_calls` shows what is
left.

**What failed.** Listening alone cannot do: the reproduction keeps the real members away for longer than any fair wait. At first any learner confirmed,
so an old disk still led beside two emptied spares. Then an untrusted candidate was made to refuse every blank vote. That was built and run, and the
old disk of the expected failure no longer led. But two kinds of storm failed, and so did the stories in which one disk is lost or damaged and the
power goes, such as `healing::a_damaged_manifest_heals_after_a_restart_of_all`.

**Why no fix is complete.** A and C vote, B is dead, and A's disk is copied. In one run the power goes, C loses its disk, and all three start. One disk
is lost, so the partition must go on by itself. In another, B is replaced while it is dead, and so learns nothing. Then C is replaced, and emptied.
The new members save commits. Then A starts on the copy, B on its own disk and C on its empty one, while the new members are cut off. The three disks
and every message among them are the same in both runs, so they elect a leader in both or in neither. To tell the runs apart, a dead machine would
have to learn of its replacement, or an empty disk to remember. So no protocol keeps both promises. The one complete cure is an operator for every
restart of all that comes with a lost disk.

**Cost.** After a restart of all that comes with a lost or damaged disk, the election takes 3 s longer. With one machine dead, a second disk lost and
the third node restarted, the partition now needs `force-recover`.

Known issue: a disk that is put back from before a peer was replaced can elect a leader with that machine, if it runs emptied, the third node of that time runs and knows no more, and no other member reaches the old disk for 3 s. It serves old data, and what it saves is lost, until a member reaches it, and those two may go on without it. Stop replaced machines, or give a node an empty directory and never a snapshot.

Expected to fail: testing/cluster-sim/tests/cluster/old_logs.rs::an_old_disk_among_former_members_never_leads

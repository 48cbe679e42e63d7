# 95. An old disk recruited a removed spare

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** A snapshot from a time with two voters was put back. The other of the two had been replaced and emptied. It took its old seat,
voted, and the pair served old values and saved commits that were then lost.

**Cause.** One blank vote is allowed, since a disk may be lost. With two voters, that left only the candidate's own disk to say who votes.

**The first fix, since removed.** An untrusted candidate that needs a blank vote listens for 3 s after it has met its voters, and gives up if any peer has a commit that it
lacks, then or later. If the blank node is the only other voter, a learner must answer too, with a log unless it has never voted. A
spare also refuses its old seat if the map of its caller, or of one more old peer, shows that it has left (291).

**What failed.** Listening alone cannot do: the reproduction keeps the real members away for longer than any fair wait. At first any learner confirmed,
so an old disk still led beside two emptied spares. Then an untrusted candidate was made to refuse every blank vote. That was built and run, and the
old disk of the expected failure no longer led. But two kinds of storm failed, and so did the stories in which one disk is lost or damaged and the
power goes, such as `healing::a_damaged_manifest_heals_after_a_restart_of_all`.

**Why the partition alone cannot tell.** A and C vote, B is dead, and A's disk is copied. In one run the power goes, C loses its disk, and all three start. One disk
is lost, so the partition must go on by itself. In another, B is replaced while it is dead, and so learns nothing. Then C is replaced, and emptied.
The new members save commits. Then A starts on the copy, B on its own disk and C on its empty one, while the new members are cut off. The three disks
and every message among them are the same in both runs, so they elect a leader in both or in neither. To tell the runs apart, a dead machine would
have to learn of its replacement, or an empty disk to remember. So no protocol keeps both promises. The one complete cure is an operator for every
restart of all that comes with a lost disk.

**Fix.** A candidate that needs a blank vote [asks the catalogue](../control/catalogue.md), or waits for `cluster confirm`.

**Test.** `old_logs::an_old_disk_among_former_members_never_leads`, which was an expected failure, and `lose/old-disk-leads-among-former-members`.

**Cost.** With no catalogue, a lost disk needs an operator if a second node restarts before it is filled.

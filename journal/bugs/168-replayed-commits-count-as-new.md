# 168. Replayed commits counted as new, so keys outlived their rule

Status: partly fixed
Found by: the testers of replication and of backups, and a tester who followed other testers' leads

**How it showed.** After a rebuild, a restore to a `seq` between backups, or crashes 1.5 s apart, keys went late or never.

**Cause.** A copy dates a commit from when it sees it, and saves ages only at a checkpoint.

**Fix.** `Ages::adopt` raises the ages of the commits that a store has to those of another copy. A restore takes them from the
covering backup, and a follower from its leader. After a crash's replay, the first checkpoint comes within half a second.

**Test.** `replay::replayed_commits_take_their_leaders_ages_and_later_ones_are_new` and
`replay::keys_age_on_a_node_that_keeps_crashing` failed without the fix. `promise/restore-to-a-seq-forgets-ages` and
`promise/quick-restarts-stop-retention` hold. Script in CI: promise/restore-to-a-seq-forgets-ages

**Cost.** A restore that replays reads one more image. Not measured.

Known issue: replication does not yet pass a leader's ages on, so keys expire late under a leader that was rebuilt by replay (`promise/rebuilt-leader-expires-late`).

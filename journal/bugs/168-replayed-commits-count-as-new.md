# 168. Replayed commits counted as new, so keys outlived their rule

Status: fixed
Found by: the testers of replication and of backups, and a tester who followed other testers' leads

**How it showed.** After a rebuild, a restore to a `seq` between backups, or crashes 1.5 s apart, keys went late or never.

**Cause.** A copy dates a commit from when it sees it, and saves ages only at a checkpoint.

**Fix.** `Ages::adopt` raises the ages of the commits that a store has to those of another copy. A restore takes them from the
covering backup, and a follower from its leader. After a crash's replay, the first checkpoint comes within half a second.

**Test.** `replay::replayed_commits_take_their_leaders_ages_and_later_ones_are_new` and
`replay::keys_age_on_a_node_that_keeps_crashing` failed without the fix. `promise/restore-to-a-seq-forgets-ages` and
`promise/quick-restarts-stop-retention` hold. Script in CI: promise/restore-to-a-seq-forgets-ages

A follower asks for the ages when it has first caught up, and whenever it has been over 2 s behind. They come with a heartbeat.
`clocks::a_node_that_saves_commits_late_takes_their_ages_from_its_leader` failed without that, and `promise/rebuilt-leader-expires-late` holds.

**Cost.** A restore that replays reads one more image. Not measured.

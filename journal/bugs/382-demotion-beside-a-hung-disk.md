# 382. A voter was demoted beside one whose disk had hung

Status: fixed
Found by: the storms with hung disks, at their first run (seed 247)

**How it showed.** In the simulation, one follower's disk hung, and the other follower was down for longer than a demotion takes. When it came back,
two sound nodes ran and nothing was committed for as long as the hang lasted. On an idle partition the hang could have begun any time before.

**Cause.** A follower counts as caught up if it has all that is committed. With nothing committed, a hung one has. So the leader began to demote the
node that was away, and that joint step needs the hung one.

**Fix.** A voter that is away is demoted only if the other has acknowledged an entry since the heartbeat before last. If it has not, the leader proposes
the same members again, and decides once that is committed. The model allows such an entry at any time.

**Test.** `progress::no_voter_is_demoted_beside_one_whose_disk_has_hung`, idle and under load: without the fix no commit came in 60 s.

**What failed.** It left out the leader's own disk, and replacements (423).

**Cost.** One more entry before a demotion on a quiet partition. A disk that hangs after that entry is one of two voters, and stops commits as before. No protocol avoids that, since two voters need both. The manual says so, and
`progress::a_disk_that_hangs_after_its_trial_stops_commits_until_it_works` shows that they go on afterwards.

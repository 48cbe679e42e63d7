# 6. An old disk that said "sole voter" led beside the real leader

Status: partly fixed
Found by: the review of 5e87bd0

**How it showed.** A copy from the middle of a growth, or of a forced recovery's survivor, elected itself at its start, served old values and saved
commits.

**Cause.** A sole voter wins by bidding, so none of the checks on an election applied to it.

**Fix.** An untrusted sole voter with learners listens for 3 s, or until all have answered with a log of its epoch. It does not bid while a peer of
its store and epoch has a commit that it lacks, and stands down if it hears of one later, or of another leader in its term. It also skips up to 1,023
terms at random, so that its entries cannot pass for those that it made and forgot. A store that has just been adopted does not wait.

**Test.** `old_logs::an_old_disk_of_a_sole_voter_hears_its_peers_before_it_leads` and `one_that_hears_them_too_late_stops_and_the_others_go_on`:
without the fix the old disk led in both. Both reproductions hold. `growth::a_sole_voter_leads_again_wherever_a_power_cut_strikes_its_election` now
waits out the listening before each cut, or it would miss the election.

**What failed.** What is left has no fix. A sole voter whose learners are dead must serve, and its disk is the same as the copy's.

**Cost.** A sole voter's restart takes 3 s longer while any of its learners is down, blank or fetching.

Known issue: a disk that is put back from when its node voted alone serves old data if no member reaches it for 3 s after its start, and what it saves is lost. It stops when one does. Give such a node an empty directory and never a snapshot.

Expected to fail: testing/cluster-sim/tests/cluster/old_logs.rs::an_old_disk_of_a_sole_voter_never_leads

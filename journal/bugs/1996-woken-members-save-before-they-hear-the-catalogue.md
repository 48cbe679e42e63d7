# 1996. Woken members of a recreated partition saved commits that were lost, though they could reach the catalogue

Status: fixed
Found by: the second attempt at [1894](1894-woken-nodes-that-were-named-off-save-a-commit-that-is-lost.md)

**How it showed.** That bug's scene with `recreated`, but with nobody cut off. The three sleepers gave the old value or confirmed commits in 2 of 5 runs, and in 2 of 2 if the catalogue took half a second to answer.
After a forced recovery it did not show in 8 runs, probably because the survivor's hellos wait in the sleepers' sockets.

**Cause.** Their echoes renewed the lease within milliseconds. The catalogue's refusal of their list counted only as its silence, and gossip may take 15 s. The argument for 1894 holds only for sleepers that can hear nobody.

**Fix.** A leader that has stood still for over 4 s, and has had no lease since, takes none from its members' echoes for 2 s. Meanwhile it offers its list, and compares maps with the catalogue's nodes. Its listing gives it a lease at once, and so does any peer that ran. The wait begins anew for each sleeper that is elected.

**Test.** `members_that_all_slept_give_the_catalogue_a_moment_to_say_that_they_were_called_off`. The script of 1894 holds with `heard recreated`. It races that wait, so CI leaves it out.

**Cost.** If all of a partition's members are paused for over 4 s, its first answer waits for one of the catalogue, or for 2 s if that is down. There is no election.

# 352. An unreadable pack that described the newest backup ended all backups

Status: fixed
Found by: the tester of backups and the operator's commands

**How it showed.** Every backup and prune failed with its error, `--full` too.

**Cause.** The first fix for 301 counted such a pack as damaged only when reading back. It also took any error for one, even a
server's throttling.

**Fix.** Every read takes a pack for damaged if the place denies it, or it is a loop of links. The rule in the reading back is
gone.

**Test.** `backups_go_on_though_the_packs_of_the_last_are_refused`. Without the fix the backup fails. The tester's script exits 0.

**Cost.** That backup copies everything again, and once had a gap before it: see 575.

# 1241. Soon after a finished restore, a second one silently brings back the commits that the first undid

Status: fixed
Found by: the tester of the operator's tools

**Promise.** P257: `cluster restore` needs `--accept-data-loss` for a partition that "was recreated or restored after its last" backup. P229: a restored partition "takes over at once".

**Trigger.** With the default `--backup-every`, `cluster restore --take-over --at` undoes bad commits, and exits with 0. Within three minutes the cluster is emptied or lost, and is restored from its newest backups.

**Seen.** On fd5f8b51, 2 of 2 after 25 s, and 2 of 2 after 45 s with no pause of the catalogue. The second restore exits with 0, and every group has its undone value again. With a period of 1 s it holds. So does 0.4.0, so this is a regression.

**Cause.** The same as in `finished-restore-says-it-has-not-ended`. The first beat fails `check_restore_stands`, and `Schedule::run` then sleeps for `period / BEATS`. Until then no lease or backup shows the new generation, so `Archive::root` finds nothing outdated. A sooner beat only narrows that time. The command could wait for the leases before it exits.

**Fix.** That of 1228. The restored nodes write their leases as soon as the restore has ended.

**Test.** The script. Its first form passed once on unfixed code, so it now loses the cluster as soon as the command exits. That failed 3 of 3 before, and holds 3 of 3. A tester saw it fail only 3 of 9, so the script of 1228 is the firm guard. What is left is 1260.

**Built, and not kept.** The command waited 10 s for those leases. The script held as well without that, and the wait could only end in a warning, since the nodes may back up elsewhere.
So a cluster that is lost before it has reached its destination at all still leaves no sign there.

**Cost.** None.

Script in CI: wrong/second-restore-brings-back-undone-commits

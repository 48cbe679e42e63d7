# 119. `force-recover` said that it failed, and the recovery went on

Status: fixed
Found by: a tester who followed other testers' leads

**How it showed.** With a second survivor that needed over 10 s to catch up, the command asked the next node to force too, and
exited 1.

**Cause.** The call's time limit was taken for a refusal.

**Fix.** After such an answer the command looks whether that node's log has gained the recovery's entry, and if so waits for the
partition for as long as it makes progress.

**Test.** It needs a slow fetch, and fails on 5e87bd0. Script in CI: wrong/recovery-says-failed-and-goes-on

**What failed.** Asking whether the node leads did not work: it stands down while the other survivor has its store closed for the
fetch.

**Cost.** None. Commits still wait until that survivor has caught up.

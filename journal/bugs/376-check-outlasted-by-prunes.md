# 376. `backup check` never ends if no backup lasts as long as it reads

Status: open
Found by: a run of the script of 158 under load

**How it showed.** That script faulted once. With four backups kept and one job it faults each time, before the fixes for 301 and
352 as well.

**Cause.** The fix for 158 keeps its results across a prune. But once every backup that it began with is gone, it starts on the
present ones, which go in their turn.

**What failed.** No fix was tried. Left to try: fail after a few such starts, and say why.

Known issue: `backup check` does not end if one pass takes longer than the prunes keep any backup, as with a low `--rate` and a short `--backup-keep`. Raise either.

Expected to fail: stuck/check-outlasted-by-prunes (race)

# 1292. A second restore numbered appends below those of the first

Status: fixed
Found by: the tester of the numbers

**How it showed.** A pool was restored to a time, served, was backed up, and was restored to that time again. About every second time its appends then sorted below keys that callers had. No key was reused. Release 0.5.0 does it too.

**Cause.** A leap began at the highest that the restored stores had recorded, and those were from before the first restore.

**Fix.** `cluster restore` reads each partition's newest backup, and puts the highest `seq` in the new placements as `backed_up_seq`. Every leap passes that. It is in the map, since the nodes reconcile by themselves, and may do so after the command has ended.
A newest backup that cannot be read gets a warning, since it may be why an earlier one is restored. A revival that no backup has [cannot be passed](../testing/limits.md#a-revival-that-every-store-has-lost).

**Test.** The script restores eight times. It failed before, and holds. Script in CI: wrong/second-restore-lowers-appended-keys

**Cost.** A restore reads one more backup's description for each partition.

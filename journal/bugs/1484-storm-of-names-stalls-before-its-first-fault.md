# 1484. The storm of names can stall before its first fault

Status: open
Found by: CI

**How it shows.** In two whole runs of CI, "with no fault, letters or feeds do not arrive". The script wants each of 200 groups to hear a new commit within 30 s, and writes to them one after another. In a third run, at a load of 500, it missed that limit after a fault.

**Half a cause.** The slow log of a later run in CI showed syncs of 0.1 to 1 s on the disk that all tests share, which is enough to miss the limit. But the second of those runs had its stores on tmpfs, with only its logs and its file of hosts on that disk.

**What holds.** Three whole runs by themselves, and 14 starts beside 90 busy loops, which took 5 s each.

**Next step.** The script now says how many feeds were open, and how many commits were saved and heard. That tells a slow machine from a feed or a letter that is stuck.

Expected to fail: stuck/a-storm-of-names-and-addresses

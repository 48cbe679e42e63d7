# 436. A bad inode on a file that holds no saved data keeps a lone node from starting

Status: open
Found by: the tester of the store's fixes

**How it showed.** With one bit flipped in the inode of `reserve`, `watermark`, `lock` or a log that a torn commit had started, `serve` exited and named the file. With `runs` or a log of shard 0, dumps failed. With the mark of a purge, the next purge did.

**Cause.** Such a file can be neither opened nor removed, and the store needs its name.

**What failed.** No fix was tried: each of those files would need a second name. Nothing is lost, and the error names the file.

Known issue: a bad inode on a file that holds no saved data, such as `reserve` or `lock`, can keep a node closed. One on `runs`, or an unreadable log of shard 0, stops a lone store's dumps; `scan` still works. Check the file system.

Expected to fail: testing/sim/tests/store/unreadable.rs::a_store_opens_though_its_reserve_has_a_bad_inode

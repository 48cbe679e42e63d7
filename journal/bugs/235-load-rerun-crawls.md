# 235. A rerun of `load` took a hundred times as long as the load

Status: fixed
Found by: the tester of the fixes to commands and elections

**How it showed.** For 20,000 keys in 4,096 shards it took 35 s.

**Cause.** The fix for 118 caused it: it asked for ages with one dump for each shard.

**Fix.** One dump takes 256 keys of any shards.

**Test.** No test asserts a speed. `stuck/load-rerun-crawls` exits 0: the load took 0.3 s, and its rerun 1.4 s.

**Cost.** A rerun is still slower than on 5e87bd0, where it took 0.1 s.

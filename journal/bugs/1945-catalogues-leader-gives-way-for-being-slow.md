# 1945. The catalogue's leader gave way to complaints, though it could be reached

Status: fixed
Found by: a run of 206 nodes on four full cores

**How it showed.** Once there, and once in a pool of 300 partitions on a machine whose host withheld half of it. Its log said "its callers cannot reach it", and no link was cut.

**Cause.** A follower that passed a call on to the leader complained whenever that took over half a second. Hedged reads had also made such detours more common.

**Fix.** The follower complains only while the leader does not answer a `Locate` either. A hedged read starts no detour to a leader that it already waits for.

**Test.** None shows the fault. `stuck/catalogue-leader-behind-a-closed-port-never-gives-way` shows that a real cut is still found.

# 964. Another partitions outage stops pool wide expiry

Status: open
Found by: the tester of the record

**P78, P208, P72:** due keys stay readable in a healthy partition while another is down.

**Trigger:** partition 0 still has a copy that it gave to partition 1, which lasts five minutes or until a backup. Partition 1 goes down, and partition 0 changes its leader. All are ordinary faults.

**Seen (3 of 3):** under a `--groups` rule of 2 s, a key of a group that never moved is still there after 60 s. **Control** (partition 1 stays up): it goes in 3 s, 2 of 2.

**Cause:** `slice` (`server/src/pool/expiry.rs`) keeps `decided` only in memory. `Pool::thaw` counts an unreachable target as "may thaw", even for a finished move. `Expirer::find` (`groups/src/expiry.rs`) then skips the pool's rules in every copy.

**The finder's proposal:** skip only copies with an undecided seal. Save a move's outcome at its source.

**Elsewhere, by reading:** a later seal does the same with no election. `slice` awaits `thaw`, so a silent target delays groups' own rules too. `inherit` needs every partition.

Expected to fail: promise/another-partitions-outage-stops-pool-wide-expiry

# 1132. With a slow clock, the replaced survivor of an earlier recovery stops the partition

Status: open
Found by: the second reader of the changed tests

**How it shows.** As 1020, where the later survivor's clock stays an hour slow. The three healthy members stop answering when the old survivor boots. No wrong value was seen.

**Cause.** With no catalogue, the fixes of 1020 and 1056 order recoveries and departures by wall clocks.

Expected to fail: stuck/slow-clock-lets-a-replaced-survivor-stop-the-partition

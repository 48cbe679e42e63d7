# 1997. A message outlives its timer by the outage, if the machines of all its copies boot

Status: open
Found by: the fixer of [1737](1737-message-outlives-its-timer-by-an-outage.md), of which this is the rest

**How it shows.** A key gets a timer. All its copies' machines lose power, and come back after the deadline. The key can be read for as long as it had left at its partition's last commit.

**Cause.** Only a monotonic clock may hasten a delete, and none of those machines has one that spans the outage.

**Not built.** If every machine of the cluster boots, no fix exists under that rule. The disks and all monotonic clocks are as after a short outage in which the wall clocks were set ahead, and there the key must stay.
If some other machine stayed up, it could tell. Each partition would have to leave readings of its clock there, in that machine's boot. To be of use, its reads would then wait for that machine after a boot.

**Test.** `lives::an_outage_counts_though_the_machine_has_booted_since`, which is expected to fail.

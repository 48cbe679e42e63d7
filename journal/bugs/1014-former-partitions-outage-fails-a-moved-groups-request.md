# 1014. A former partition's outage fails a moved group's request

Status: fixed
Found by: the tester of the record

**How it showed.** A group moved, and the partition that it had left died. A client's next commit waited out its timeout there, and was refused.

**Cause.** The router looked for another way only after a request had failed.

**Fix.** A lane that has found no node for 2 s, or half its timeout, gives groups' reads and unsent commits back to the router, which asks every partition.

**Test.** `promise/former-partitions-outage-fails-a-moved-groups-request` and its control hold.

**Cost.** In a longer outage, each client with requests for that partition polls the others.

**What is left.** A commit that was sent on a connection which then stays silent must still wait for its timeout, since only that partition knows what became of it.

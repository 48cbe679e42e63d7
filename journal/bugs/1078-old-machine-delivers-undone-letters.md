# 1078. An old machine delivers the letters of an undone history

Status: fixed
Found by: the tester of restores and recoveries

**How it showed.** A cluster was restored to an earlier time. One partition kept its addresses, and another got new machines. That one's old machines booted, and a letter from the undone history deleted a key that was saved after the restore.

**Cause.** A call between partitions named only the cluster, whose nonce a restore keeps, and was refused only by a node older than its caller expected.

**Fix.** A call names its caller's partition, generation and era, and is refused if the map has a later one. It is also refused if its caller has not heard of the called partition's own generation.
That needs no map, and stops a caller of 0.4.0 too. Couriers, movers and reconciles all call this way. A controller's replacement names a node's id, which a restore draws anew.

**Test.** Script in CI: lose/old-machine-delivers-undone-letters

**Cost.** A node that misses the news of a recreation cannot call that partition until gossip brings it, in about 10 s.

# 988. Salvage keeps commits that it cannot read

Status: open
Found by: the tester of one store

**Promise.** P269: after `salvage` the store "goes on from the last commit before the damage".
**Trigger.** A lone node under enough load that a checkpoint leaves some logs to later ones loses power. One sector is garbled, in a record that the manifest covers but whose copies it still needs.
**Seen.** 6 of 7: `salvage` offers the very last `seq`, so it seems to cost nothing, and exits 0. Then 20 to 64 of 256 shards cannot be read, not even a key that was in a table before the load. One run held, probably since those logs had reached the disk. Control (a record after the checkpoint) 4 of 4.
**Cause.** `Salvage::begin` (store/src/image/salvage.rs) skips a covered record that it cannot read. Neither it nor `accept_loss` checks that the logs then lead to their roots. It should at least name the shards before the operator accepts, and leave a way to their sound keys.

Expected to fail: lose/salvage-keeps-commits-that-it-cannot-read

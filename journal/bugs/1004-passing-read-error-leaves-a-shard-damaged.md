# 1004. Passing read error leaves a shard damaged

Status: open
Found by: the tester of one store

**Promise.** Guarantee 5 (it recovers by itself once the disk works), and P50 (`verify` reports no damage on a sound store).
**Trigger.** A lone node on ext4 restarts after a power loss, and the device fails reads for 3 s over its first checkpoint. Default settings, a real block device.
**Seen.** 3 of 3: for the 10 s watched after reads work again, the shard's reads fail with "damaged: it ends before byte 25080; repair it from a peer or restore a backup". After a clean stop `verify` exits 1. One more start has all 200 keys. An operator who takes the advice loses commits for nothing. Control 3 of 3.
**Cause.** `Mender::step` (store/src/checkpoint/mend.rs) sets the copies aside at the first failed read, and the checkpoint moves the tree off them. Only an open calls `put_back` (checkpoint/aside.rs). Neither `reread` nor `ColdLog` nor `Layout` (observers, `verify`, backups) knows of `.aside` files.

Expected to fail: promise/passing-read-error-leaves-a-shard-damaged

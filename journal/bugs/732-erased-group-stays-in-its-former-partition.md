# 732. An erased group stays in its former partition

Status: open
Found by: a tester who did not write the code

**How it shows.** A group moves, its old copy is dropped, and it is erased. Ten histories later its value is still in a shard's log at the source.

**Cause.** A drop is only a range delete, and `erase` compacts only the owner's shards.

Expected to fail: promise/erased-group-stays-in-its-former-partition

# 982. Waiting letters pass the memory bound

Status: open
Found by: the tester of stress

**Promise:** P58.

**Trigger:** an ordinary fault, with large letters. A group sends 1 MB to each of 300 groups, one commit at a time, while their partition is down. It then returns.

**Seen:** on `--memory 32MiB`, whose bound is 160 MiB, the sender's node peaked at 955 to 965 MiB, in 3 of 3 runs. Every letter arrived.

**Control:** with the partition up, it peaked at 42 MiB, 1 of 1.

**Cause, by reading:** `deliver` (`server/src/pool/post.rs`) runs 256 couriers, with no limit in bytes. `Courier::deliver` (`groups/src/post.rs`) reads its page before it finds the receiver, at each retry. `hand_over` then decodes and copies it. The budget counts none of that.

**The finder's proposal:** find the receiver first. Have couriers take their bytes from a share of the budget.

**Elsewhere:** `known`, `queued` and `failed` hold every waiting outbox, with no bound. All are tried every 200 ms.

Expected to fail: promise/waiting-letters-pass-the-memory-bound

# 1253. REGRESSION from 1168's fix: after a move, an append shows an erased tenant's number, and is not told its key

Status: fixed
Found by: the tester of the fixes of identities and numbers

**Promise.** Groups are apart. cli.md: `appended` has the keys, or `null` only "if several were numbered above `seq`".

**Trigger.** A group has `m/` with a time in milliseconds. Another group of its range puts `account/40817810099910004312`, and is erased. The first group moves, and appends once.

**Seen.** Its key is `m/40817810099910004313`, in 2 of 2 runs on 3239b04d, and `appended` is `null` (4 of 4). On fd5f8b51, and with no move, it is `m/…1800000000001` and is returned.

**Cause.** `pass_counts` gives every shard of the target the highest number of the whole source copy, also of groups that stay or are erased. A floor past 2^64 gives `Ahead::Unknown`, by reading for all that prefix's later appends, and its own later times sort before them. Earlier this took 128 such prefixes in one shard. Now it takes one key and a move, which balancing makes by itself. The journal admits the skip, but not the disclosure or the lost key. It had rejected this design for that reason.

**Fix.** That of 1168 was undone, so 1168 is open again.

**Test.** The script.

**Cost.** None beyond that bug.

Script in CI: secure/move-gives-an-append-another-tenants-number

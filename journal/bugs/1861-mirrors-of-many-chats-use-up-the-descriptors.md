# 1861. A mirror for each chat used up its process's descriptors

Status: fixed
Found by: the tester of the clients

**How it showed.** A service with 1,024 descriptors started 8,000 mirrors on one client. Hundreds ended with "Too many open files", and so did its own `open`.

**Cause.** Each snapshot dials a connection of its own. The only bound was for each feed.

**Fix.** A client opens 128 snapshots at once, and 32 of one partition. The rest wait with no timeout. A turn ends with its snapshot, or lapses after 2 s: a bound on all that are open would let a few unread mirrors stop the rest. A partition's own turn does not lapse until the snapshot has opened, so a silent node cannot collect connections.

**Test.** `a_snapshot_waits_for_others_but_not_long_for_unread_ones_or_a_silent_partition` in `crates/client/src/turnstile.rs` tests the bound, and the script tests the whole.

**Cost.** Beside 32 large or unread snapshots of one partition, the next waits for up to 2 s. Snapshots that stay unread still keep a descriptor each.

# 187. Another machine's uptime expired new keys

Status: fixed
Found by: the tester of the core

**How it showed.** Two machines had booted with one date, 40 days apart. The older fetched an image and came to lead, and a rule of 30 days deleted
200 keys that were 5 s old.

**Cause.** The stopwatch counts a pause if the monotonic and the wall clock agree on it. Nothing showed that the saved reading was from the same boot,
and an image carries its source's.

**Fix.** A reading's monotonic time is offset by a hash of the boot's id and the time namespace, so the clocks agree only within one boot. The stored
fields are the same. Clones of one *running* machine's snapshot share a boot id, which is bug 471.

**Test.** `a_pause_counts_only_within_one_boot_of_one_machine` in `catalog/stopwatch.rs`. Without the offset it counted 1,000 hours.
`lose/peers-uptime-expires-new-keys` holds.

**What failed.** Clearing the reading at each install was considered. It misses a copied directory, and loses the time before a restore on the same
machine.

**Cost.** The restart that upgrades a node counts as no time, once.

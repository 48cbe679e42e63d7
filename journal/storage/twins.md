# Two copies of what every shard depends on

**Problem.** One wrong bit in a closed store's `.pages` failed `get`, `dump`, `backup` and `put` in all shards, though every log was whole (bug 313). One in
shard 0's log stopped expiry everywhere (bug 497).

**Decision.** Each manifest and each file of pages has a twin with the same bytes. Hashes say which is right, page by page.

| Option, all but the last on paper | Outcome |
|---|---|
| Close only the 64 shards of a bad page | Their roots are gone, so no global root can be computed. It loses 64 shards for a bit |
| Fall back to the manifest before | It shares most pages, and would keep dead files and deleted values |
| Parity within the file | Cheaper, but no help for a missing file or a bad inode |
| One spare file with pages and manifest | One sync less. But its name cannot say whether its generation was published, and observers go by names |
| **Twins** | Either name puts the generation in force |

A crash between the two renames would leave one copy. So both drafts are durable first, and a reader takes a draft in place of a twin that is missing.
Readers do not check the twin, so the scrub, a close and `verify` do. Replicas have twins too, since one rule is less code, and a sole voter has no peer.

**Cost.** A checkpoint writes its changed pages twice, with two more files and syncs. After a commit to 3 of 4,096 shards that is 26.7 kB in the simulator. It visits nothing more, and an idle store writes nothing.

**Rules.** Reading past the damage in shard 0's log could miss a rule's removal, and so delete keys. Copying the rules at each checkpoint would miss the changes since. So each record repeats its changes to rules, for three bytes
when there are none, and the manifest gathers them until shard 0 is flushed. The ages of loaded keys are not repeated: they can take megabytes, and hold keys that a purge must erase.
Without them such keys expire late, never early. A record only says whether it has a load, so that a dump reads that log only then.

**Result.** `lose/one-bit-closes-every-shard` flips a bit in, garbles, empties and removes each file of a closed and of a killed store. Release 0.3.0 fails 34 of 120 cases. Now none of 136 does, with `salvage` allowed for more than a bit in the commit log.
The simulator's `damaged_pages` does the same after a crash at each step of a checkpoint.

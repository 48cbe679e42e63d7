# Identities that were first sent with no `born`

## The problem

After *unknown*, a client hands out an identity that cannot run out of order. It did that by adding a `born`. But to a store, `born` says that no attempt runs under another fence,
and the caller still had the bare identity. Bugs 1115, 1119, 1126, 1133 and 1134 were each one way to that false proof.

**The rule: nothing that a client adds to an identity proves more than the identity that it was given.** The options were compared on paper.

| Where the fence of a timed-out commit goes | Trouble |
|---|---|
| In `born`, with a flag in `home` | A caller that drops `home` has the false proof again |
| In a new field on the wire | Nodes of 0.4.0 ignore it |
| In `home`, with `born` at `FINDS_OUT` | Chosen. Under that fence the client sends it bare, and the batch's own fence keeps it from running later. No node changes |

## Ending the retries

A bare commit that applied nothing is decided only by a record of its number (1037). On a quiet store none came (1147).

| Option | Trouble |
|---|---|
| Tell callers to save another commit | Loops that follow the manual of 0.4.0 never end |
| Record it at the first attempt | Every failed `add` would write |
| A commit of the store's own | A failed commit would change the root, show in feeds, and make observers stale |
| A record with no commits, once the caller asks again | Chosen |

Moves, backups and `since` all go by `seq`, and such a record has none of its own. So its listing counts as part of the next commit: its `last_seq` is one past the head, and that commit's batch lists it again.
A new run or leader finds what it must list again by that `last_seq`.

A node of 0.4.0 saves such a record as a follower. As a leader it sends the entry on without its listing, and it gives bare identities no such protection anyway.

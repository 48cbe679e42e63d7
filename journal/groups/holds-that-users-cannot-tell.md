# Holds that users cannot tell

**Problem.** [The first design](legal-holds.md) refused range deletes, exempted every `add`, and sent the pool's rules group by group. Testers showed that the refusal broke the manual's own recipe and told users of the hold (bugs 1816 and 1756), that the exemption lost values (1705), and that one hold made its neighbours' rules hours late (1838).

## Range deletes and expiries

| Option | Verdict |
|---|---|
| Keep the refusal, and have recipes delete key by key | Not built. Every application would need that, and one empty range delete tells of the hold |
| A node scans first, and sends deletes | Not built. A key can come between the scan and the commit, and feeds would show other operations |
| **The order stage scans the range, and logs the operation unchanged** | Chosen. It sees just what earlier commits leave. Only puts are added, so nodes of 0.6.0 can follow |

At first that stage read every range itself, up to 64 MiB that it left, on the guess that large ones are rare. But the manual's way to expire a chat covers all of it each time, and that stalled the partition (bug 1884). A long range is now read on another thread first, and the order stage reads only the stretches that end.
On a debug build with three copies and a busy machine, one run each: a delete of 400,000 keys of one byte took 1.1 s during a move, and all were preserved at the target. One of 800,000 failed after 0.9 s.

**Beyond the limit** it is a conflict. The cause `held` would name the hold, a new cause would be unknown to clients of 0.6.0, and *invalid* blocks a letter's outbox and is not recorded under an idempotency key. A conflict already means "by what is stored", and no transaction repeats one that is not about its own reads.
Such a commit's sender has not foreseen a failure, so the store holds back its stream as behind a refusal. It had judged that by whether the commit read any key, which every group's commit does for its tenure.

An erasure stays refused, since its purpose is that the values go. Only an admin can send one.

**Wrong guesses.** An erasure was first told by a range that starts at `GROUP/`. It starts at `GROUP/0`, so it ran, and preserved the whole group. `Scan::after` was first used for the next page, but it ends a scan at its `max_bytes`, which would have lost all but the first MiB.

## Counters

| Option | Verdict |
|---|---|
| Preserve before every `add` | Not built. It is simplest, but a counter would grow the shelf with each message, by about 70 bytes for each member |
| A flag in the counter's entry | Not built. Every table and move would have to carry it |
| **A key on the shelf whose version is that of the last `add`** | Chosen. Moves keep versions, and it goes with the last hold |

It ends in `+`, so a node of 0.6.0 skips it in a dump. Such a leader's `add` leaves it behind, which only makes the next one preserve. It has 160 bits of BLAKE3, since a writer chooses both keys of a collision.

## Cost

The node's CPU time for a commit, with one copy. Release builds of 0.6.0 and of 85271fe6, which has other fixes too, ran in turn on a machine with a load of 170.

| Commit | 0.6.0 | After |
|---|---|---|
| `bench --groups 1000`, µs | 56, 65, 63 | 67, 66, 71 |
| 200 puts, ms | 0.96, 0.98, 1.03 | 1.04, 0.94, 1.19 |
| The same, held | 1.74, 1.92, 2.16 | 1.87, 1.71, 1.78 |
| 200 `add`s, ms | 0.76, 0.82, 0.82 | 0.76, 0.67, 0.81 |
| The same, held | 0.85, 0.89, 0.97 | 1.14, 1.06, 1.13 |

So held `add`s cost a quarter more. Small commits were dearer in each pair, by 1 to 11 µs. These changes add no work to one that is saved with no hold, and whether that was noise or another fix was not traced.

## A retried change

A field that names the hold's `seq` was planned. A node of 0.6.0 would ignore it, and remove the hold. Each change ends its tenure, so to list the holds and then to send under the same tenure is a compare-and-swap already, on any node.
A `set` has no hold to name. To repeat one safely would need a record of removals that moves with the group, so it fails if it cannot tell.

## The pool's rules

| Option | Verdict |
|---|---|
| Patterns for the positions around held groups | Not built. A `*` must be a whole part of a key, so it needs a new operation in the log |
| The pattern for all groups, in the shards where no held key is due | Not built. Feeds and movers take it to hold for all shards |
| Move a held group to a range of its own | Not built. 4,096 holds would need as many ranges |
| **Find the due keys, and expire their lanes** | Chosen. A user can send the same operations, and the work follows what is due |

A slice of 200 ms takes up to 8,192 lanes. The group-by-group walk did about 120 groups a second.

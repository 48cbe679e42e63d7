# 832. Large commits take a node past a small memory budget

Status: fixed
Found by: a storm of real nodes, which counts peak memory and does not judge it

**How it shows.** Three copies on `--memory 16MiB` take commits of two 8 MB values, one at a time, beside two feeds and with no fault. One node peaked at 163 MiB
in both runs, where 144 are promised. With values of 500 kB it had 53. 0.3.0 reached 222. Two storms with such values reached 156 and 158.

**Cause.** At this budget, one such commit is larger than each of the shares for requests, peers' entries and feeds, and each share admits one whole.
The script is listed as a race, since a peak depends on what overlaps.

A log of each block over 1 MB showed 140 MiB of them at a leader's peak of 175:

| MiB | Held by |
|---|---|
| 31 | A merge: the value as read, and three copies in the table's writer |
| 30 | tonic's encoding buffers, one for each of two streams |
| 17 | The batch, encoded for peers |
| 15 each | The request, the batch, the shards' logs in memory, and the feeds' changes |

**What failed.** One allowance for flushes and merges together took the followers from 135 to 115 MiB, and left the leader at 175. It was undone, since a merge that hangs would then stop all flushes.

**Fix.** A link sends a large batch as it is, without tonic's buffer, and the bytes on the wire are the same. A leader's batch shares the bytes that were encoded for its peers.
A table's writer gives up each of its three buffers once a large value has passed through it. The three were not measured apart.

**Test.** `promise/large-values-pass-a-small-budget` peaked at 187 MiB before, and at 117 and 127 after. `the_pieces_are_the_usual_message_and_share_its_large_batches` holds the link to the old bytes.

**Cost.** A table of large values allocates for each of them. That was not timed.

**What was left.** Commits of twice that size, which is the limit: bug 1096.

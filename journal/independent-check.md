# Checking the promises from outside

## The problem

The engine's other tests were written by its authors, and share their reading of the promises. `testing/promises`
was written from the design and the manual, without reading the code. It uses only the `shardroot` binary.

## What is checked

| Promise | Check |
|---|---|
| Saved | Each receipt's commit is in the final contents at its `seq`. A starting node, and `backup --durable` after a power loss, are never behind a receipt. No receipt comes sooner than `--fsync-delay` |
| Whole | The `seq`s have no gap. Every dump equals a model at its `seq`, and `verify` finds no damage |
| Observed | An observer's root ended a batch, and never goes back. If fresh, it covers what was returned a second earlier. Observers write nothing |
| Dirty only | Under `strace`: an idle node, empty commits, conflicts, retries, and an open and close write nothing. A commit to three shards touches those three |
| Refused | A refused commit never appears. A full disk gives reads and takes deletes |
| Replicated | All the other checks hold on three copies. They end the same, and commits resume after each fault |
| Once | A commit appears once, and a retry gets the first receipt, also from a new process |
| Order | Commits keep line order and real-time order. Conditions held, and each conflict had a cause. Reads are linearizable |
| Roots, feed, backups | Every root is recomputed from `docs/format.md`. The feed and restored stores equal the model |

## Choices

- **The order comes from the contents.** Each commit appends its own tag, so the last dump says what was applied
  and when. Receipts and the change feed are then claims to check. Taking the order from the feed would trust it,
  and need all of history.
- **No search for a linearization.** With the order known, each answer takes the earliest state that explains it,
  and that is a floor for every request sent later. One pass is enough.
- **Freshness without timing the machine.** When a line of `observe --follow` arrives says little on a busy machine.
  But a line is judged after the one before it was written, and that was after the pipe was last seen empty.
- **The judge is tested in each run.** One good record is falsified in 20 ways, and each must fail the check
  that is meant to catch it.

## What it found

Four runs judged 774,000 saved commits. None was lost, torn, doubled or misread, and every root matched. The third
full run alone (`--seed 3`, commit c8e9f3b, a busy 32-core machine) had 478 faults, 255,726 saved commits, 31,898
refusals, 15,641 retries, 97,314 reads, 197,354 observed roots and 772,593 lines of feed.

| Finding | Scenario |
|---|---|
| The reserve was not made again before puts resumed. A disk that filled again within seconds refused deletes: 25 of 74. [Fixed](reserve.md): none of 42 since, with `three-full` | `lone-full` |
| A client whose leader stayed up never learned of new members. With both followers replaced and the leader then gone, it dialled dead addresses until it was restarted. [Fixed](client.md#following-the-members) | `three-moved` |
| After a crash of all three, a follower's first line named a root one batch before a returned one: 5 of 66 starts. Gone by 5143f7e | `three`, `three-power` |

## Where the rig was wrong

- Its filler wrote until the disk was full, so it could also take a reserve that the node had just given up. That
  is a stated limit. It now takes only what was free when it began, and the deletes were still refused.
- It required a `dump` to succeed on a full disk, where the manual lets the node end a pin. It now requires a
  read of every shard at one root, and checks the dump if there is one.
- It required a restarted replica to catch up while its own disk was full. Its peers can find room and go on, so it
  must now catch up once there is room. A lone node must still open on a full disk.

## Not covered

Network cuts (only pauses), damaged files, TLS, S3, forced recovery, several partitions, the Python client, and high
rates: each store takes about 150 commits a second. The seed fixes each client's random draws and the faults, but not
the timing, so a failed scenario keeps its logs and its record. An observer that shows a synced root just before its
reply is queued cannot be told apart from outside.

# Batches that follow the load, and a leader's other costs

Figures are from single runs of 20 s in the [production setting](production-setting.md) on a quiet host, unless they say otherwise. Their switches are in [lulls.patch](../patches/lulls.patch).

## The gap between batches

**Decision:** while an earlier batch is being synced, the next is cut after 1 ms. From 10,000 commits/s for each core it is cut after 2, as it always was on one core.

A batch costs each copy about 0.15 ms, whatever it holds. Near a machine's limit, that costs more in waits for a core than it saves in gathering.

| `customer` in groups, two cores, 40,000/s | Leader's µs a commit | Busy | Median, ms | The median second's p99 |
|---|---|---|---|---|
| 1 ms | 40.1 | 82% | 8.8 | 26.1 |
| 1.5 ms, with a bar of 128, larger messages and no helpers | 33.5 | 70% | 5.4 | 7.8 |
| 2 ms, with a bar of 256 and [lulls](lulls.md) | 33.7 | 68% | 5.7 | 8.1 |
| The same, with larger messages and no helpers | 32.9 | 70% | 6.1 | 9.1 |

The first run's generator was 1.6 ms late at p99. The *bar* is how many waiting commits are worth a batch at once. It stays at 64, since a caller with a fixed window needs its batches to overlap.

**Not taken.** On one core at 25,000/s a leader took 26.2 µs a commit. With frames of 1 MB between peers it took 26.0, with half as many messages from clients 24.9, and with both and a gap of 3 ms 23.8.
The median second's p99 was 6.6 to 7.4 in all. Large frames would hide a slow link's progress, and the others add to a light load's waits.

**As built,** with a bar of 64 and with that time's changes to reads, [three runs](../figures/figures-0.6.0.md#the-production-setting) had median seconds of 10.4, 12.4 and 15.1, and the build before all of it 27.5 and 9.9.
So on two cores no gain is shown, and the rule was not timed by itself. One run with no thread for callers had 10.5, and its leader took 36.8 µs against 39.5 to 40.8. Try that next, with the bar of 256 and the patch below.

## Keys in order only for scans

**[Taken later](production-rows.md).** In [order-for-scans.patch](../patches/order-for-scans.patch) a log's index always has its keys by hash, and keeps them in order only while the store is being scanned. The runs in the table above had it.

A leader's commits read keys and scan none, but each read has appends order every log. That takes 3.7 µs a commit in profiles of `customer`, of the 24 of the commit thread.

The price is that the first scans after a quiet spell order their logs themselves, as on a leader whose followers have died.
With it, a simulated follower that cannot flush held 267,742 bytes of log and index, which is over its budget. Probably the order was built after it had stopped taking entries, and room for it must be reserved.

The first version asserted that a scan meets no keys that are out of order. But appends go on under a scan, and copies aborted within 20 s under load.
In the patch a scan reads such keys itself, and a test forces that order.

## Decoding

**Decision:** a commit with only the usual fields is decoded straight into its own type. Any other, and any that is malformed, takes the general decoder, so errors are as they were. A test compares the two on random and damaged messages.

The general decoder took 1.2 to 1.3 µs a commit of a leader's 27 on `standard`. The new one was not timed by itself.

## Left as they were

- **A new store's first second** has a p99 of 40 to 120 ms on one core. Of a leader's first 339 ms of CPU, 88 went to ext4's making of files and 30 to their first writes. [Logs made ahead](roads-not-taken.md#logs-made-ahead) would bend a rule.
- **The spike every five seconds** was not traced.

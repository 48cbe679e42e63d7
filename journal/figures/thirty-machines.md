# Thirty machines, for 0.4.0

## The question

Every gain of this release was measured on one machine, where a round trip takes microseconds and a packet costs little.
**Do the gains survive real round trips, and a network that takes a sixth of each core?** One machine cannot say: it [misled us by a factor of ten](fleet.md#the-fleet-of-020) before.

The target is a p99 of 10 ms plus two round trips, in partitions with no fault. Ten partitions of three are about the fewest that can take each kind of fault, moves and a replacement
in one run, and still leave several untouched. Processors differ between machines, so one untouched partition would prove little.
300 partitions are run only on a size of machine on which ten have held.

## The answer

The gain in CPU survives: on two cores a node takes 0.67 of a core where 0.3.0 takes 0.85, though its whole machine, with the helper process, takes 1.14 against 1.20. The target for waits
was missed on every size, so 300 partitions were not run. [Scale](../../docs/scale.md) has the method. All of these runs took 109 core-hours.

```sh
python3 -m rig machine --host $ME --hosts $H0,…,$H29 --loaders $L0,… --lose $H25=$SPARE --grow-at 20 --duration 190 \
    --fault-seconds 12 --seed 2 --fail-share 0.04 --fault-partitions 4 --faults kill,pause,old-disk,empty-disk,damage,tight-disk \
    --workload customer --groups 1000 --bench='--follower-reads --connections=4' --move 0=1@10,1=0@30,2=3@34,3=2@90,4=5@50,5=4@70
```

The standard load leaves out the last line. From outside, H25 is destroyed at second 41. The last partition, which alone has disks that lose unsynced writes, gets a power cut, a network cut both ways,
one a single way, and a pause. Four clocks are 2 s to a day off. Each machine's page cache was filled first, since these machines hand free pages back to their hosts.

| Cores, load | Build | Saved/s | Refused | p50 and p99 with no fault, ms | Verdict |
|---|---|---|---|---|---|
| 1, standard | `181bacc5` | 167,070 | 15.8 million | 330, refused | Fails: a fault skipped, and a late write |
| | `2def158e`, thin LTO | 200,880 | 9.4 million | 272, refused | Fails: a fault skipped |
| 2, standard | `993a28c4` | 240,609 | 1.8 million | 134, refused | Passes |
| | The same, for 50 s with only a zone cut off for 6 | 226,234 | 1.2 million | | Passes |
| | `2def158e`, thin LTO | 195,096 of 200,000 | 0.9 million | 23, refused | Fails: two faults skipped, a late write, and records lost |
| 4, `customer` | `181bacc5` | 247,542 | 473,038 | 12, 1,028 | Passes |
| | The same, for 100 s with no fault | 248,183 | 180,273 | 13, 1,778 | Passes |
| | `2def158e`, thin LTO | 249,968 | 283 | 10, 83 | Passes |

Only the rows for two cores share their machines across builds, so the others are no fair measure of the fix below.

- **A skipped fault** is one whose partition was not healthy in time. Three came while a damaged copy was still being rebuilt. At the fourth, a host was taking 1.2 of one machine's two cores.
- **The late writes** were 48 KiB each, from a node whose rebuild had ended 11 s before it had to rest. In a third such run we listed that node's files: its merges ended 7 s after the rebuild, and its last checkpoint came 14 s later.
- **The lost records** were a load machine's, which we lost in mid-run. So two partitions have no figures, and their observers' roots count as never returned. One network cut may not have struck either.

## A light caller starved the load

We first put the overload on one core down to the machines, since the profile was flat and the core was full. That was only half right. Running older builds in turn on the same machines
showed [bug 840](../bugs/840-a-light-caller-starves-a-load-that-fits.md) in four minutes, and we should have begun with it. No timing of the main job on one machine has a light caller beside its load.

Ten partitions on two cores, the standard load for 30 s, no fault. The first three rows took turns, and so did the last three, which have thin LTO. These runs left no time to rest, so each fails that check.

| Build | The median partition's p99, ms | Refused | A node's cores |
|---|---|---|---|
| `5e87bd0` | 41, 75, 77 | 0, 94,153, 0 | 0.66 to 0.71 |
| 0.3.0 | 58, 76, 95 | 0 | 0.82 to 0.87 |
| `993a28c4` | 178, 246, 299 | 0, 472,151, 472,769 | 0.59 to 0.64 |
| That, with the recording clients silent | 59 | 0 | 0.63 |
| A window of at least 256 KiB, as it was | 408, 502, 342 | 0, 234,305, 0 | 0.63 to 0.65 |
| 1 MiB | 90, 70, 63 | 0 | 0.66 to 0.67 |
| **2 MiB** | 51, 52, 61 | 0 | 0.66 to 0.67 |

The price is paid beside a real flood. These are the floods of [shares](../network/shares.md), in turn, on two pinned cores a node of a busy machine:

| Least window | A polite caller's p99, ms | The flood's commits/s | Light groups' p99 beside a hog's processes, by second from the third |
|---|---|---|---|
| 256 KiB | 23, 20, 20 | 68,000 to 75,000 | 19 to 72 |
| 1 MiB | 38, 42, 39 | 82,000 to 86,000 | |
| 2 MiB | 49, 47, 49 | 86,000 to 90,000 | 37 to 84 |

Light groups on the hog's own streams fared badly either way, far worse than that entry has it: about 300 ms, with a fifth refused before and a third after. We did not find out why.

We chose 2 MiB, because nearly every cluster has a light caller and few have a flood. A rule that tries the long queue first, and shortens it only if the line does not drain, might give both. It was not built:
it must also try again now and then, or one long stall leaves a load that fits behind for good.

## What is left

**Crowded hosts.** In the run on four cores with no fault, we laid each partition's seconds beside the most that a host took from any of its machines:

| Cores taken | Seconds | Their median p99, ms | Over 300 ms |
|---|---|---|---|
| Under 0.05 | 24 | 16 | 0 |
| 0.05 to 0.25 | 125 | 20 to 23 | 0 |
| 0.25 to 1 | 540 | 25 to 29 | 12 |
| 1 to 1.5 | 190 | 40 | 17 |
| More | 100 | 64 | 32 |

So even the calmest seconds only just reach the target. A leader whose host starves it keeps the lead; handing over was not tried.

**A spike about every five seconds.** In the last run, the best partition's seconds had a p99 of 10 to 20 ms, but about 40 in every fifth. It was not traced. A stream's lease and an idle thread's linger are both 5 s, but the machines may be the cause.

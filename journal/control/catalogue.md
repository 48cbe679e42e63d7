# A catalogue of voters

## The problem

A log names its voters, and an old log names old ones. Two kinds of election take its word with no second disk to check it: a sole voter's
([6](../bugs/006-old-sole-voter-leads.md)), and one that needs an empty disk's vote, which may come from a machine that was replaced (95). Each had a
story in the simulation in which an old disk led, and a proof that nothing inside the partition can tell that run from a sound one.

## Options

| Option | Result |
|---|---|
| Listen for 3 s, and stand down when disproved (0.3.0) | An old disk leads whenever the members are away for longer. It took a "disproved" state, random term skips and three flags for each peer to limit the harm |
| Wait for every learner, or refuse every blank vote | Tried earlier. Sound partitions stopped healing, and a disk that names no learner still led |
| Ask the gossiped map | Not built. A copy may be as old as the disk |
| Lease leadership from a catalogue | Not built. Commits would depend on it |
| **Ask a catalogue in those two elections only, or else wait for an operator** | Chosen. No old disk leads, and the 1,120 storms of the test suite pass with no operator, beside a catalogue that is down or slow at one blow in three |

[Replication](../../docs/internals/replication.md#doubtful-elections) states the rule.

## What the model says

It used to assume that no disk goes back past a growth or a replacement. That assumption is gone. Bounds are campaigns, restarts and changes.

| Start, with a catalogue | Bounds | States | Result |
|---|---|---|---|
| One voter | 1, 1, 2 | 1,800,436 | Holds |
| One voter | 2, 1, 1 | 11,165,416 | Holds |
| Two voters, with repairs | 1, 2, 1 | 2,241,172 | Holds |
| Three voters | 1, 2, 1 | 22,375,859 | Holds |
| Two machines replaced | 1, 2, 0 | 38,373 | Holds |
| One voter | 2, 2, 1 or 1, 2, 3 | | Not finished in 150 s on three cores |

It fails without any one of seven rules: that a sole voter asks, that a blank vote does, that a trusted candidate does too, that a node is listed
before its promotion, that it stays until its demotion is saved, that lists are fenced, and that an answer is compared with the candidate's log.

## Wrong guesses

- **"Only an untrusted candidate is in doubt."** A member that is replaced while it is cut off stays trusted (555). Only one of two settled voters can be sure.
- **"To hear from a listed node is enough."** The first sketch asked only that, and whether it knew of a later commit. A node that has restarted may hold
  saved entries without knowing that they are. So its answer is judged as a vote would be. Comparing whole logs would not do either: a learner may have an
  entry that its sole voter lost in a power cut, and neither could then lead.
- **"Every leader knows of the catalogue."** One that gossip has missed would promote behind the list's back. So the membership is marked before the first list is written.
- **"A later recovery has a later term."** Its era is drawn above what its survivor knows, which may be below a listed one. Its leader could then never
  promote. A recovery now reads the list first, and a leader that is outranked stands down.
- **"A leader knows whether it is listed."** After `add-catalogue --recreate` each still thought so for up to 10 s, and the command returned with an empty catalogue. The test on real processes found that.
- **"A growth's first leader lists it soon enough."** A power cut in that millisecond left a sole voter with no list. A lone node now lists itself first.
- **"So does a new partition's."** Two storms in about 3,000 seeds cut the power and damaged a disk before its first list, and needed an operator. A partition now forms until it is listed.
- **"A partition that is still forming has nothing to lose."** A seed forms for as long as its copy takes, and a snapshot from then is as old a disk as any.
  So it is in doubt too, and the command that creates it counts as the operator's word.

## Smaller choices

- The catalogue is a partition with the highest number, so that gossip, `replace`, `drain` and `force-recover` needed no new code.
- It has no backups. Its keys name its epoch, so a forced recovery empties it, and leaders repeat their lists every 10 s. An unchanged list costs a read.
- A blank node takes its seat from a live leader even while the catalogue is down. To wait would leave the partition a copy short, and guard nothing.
- A lone node with no catalogue starts at once. To confirm each of its starts would break every supervisor.

## What is left

- `cluster confirm` is believed. A false one lets an old disk lead, and nothing now tells its entries from forgotten ones of the same term but their roots.

# Giving each part of a replica its own state

## The problem

`Replica` had 265 methods in 27 files, and each could change any of its 31 fields. A review of 0.3.0 had counted 218, and the one before it 137. The files had the names of
parts, but nothing kept them apart: a follower's acknowledgement ran the code that takes office, and a leader that stopped serving re-entered the handler of the store's events.
Nearly every method of a leader began by asking whether it was one.

## The options

Only the third was built.

| Option | Judgement |
|---|---|
| Make the fields private, and keep the methods on `Replica` | Each field would get a setter, and the methods would stay where they are |
| Parts that do no I/O, and return lists of effects | Raft's progress, the log and the peers are read and changed many times in one step. Every such use would need an effect, and their order could not be shown to be the same |
| One `Node` with what all parts work on, lent to each for a call. Only `Replica` changes roles | The calls stay in their order, so a simulation can prove the change. A signature says what a method can reach |

## The result

| Type | Methods | Fields | Holds |
|---|---|---|---|
| `Replica`, before | 265 | 31 | Everything |
| `Replica` | 63 | 11 | The parts. It routes inputs, orders a poll, and changes roles |
| `Node` | 42 | 18 | The store, Raft, peers, disk and clock. Its `Roster` lets only the log change the members |
| `Election` | 20 | 6 | When to bid. Its `Ballot` counts votes |
| `Follower` | 22 | 3 | What it knows of its leader |
| `Reads` | 11 | 8 | Asks and answers |
| `Leader` | 43 | 6 | One term: serving, `Rounds`, a handover, and the next two |
| `Changes` | 13 | 5 | The change of members under way |
| `Followers` | 46 | 6 | What each has said, how it is judged, and its `Feed` |
| `Feed` | 19 | 9 | One follower's verdict, window and allowance |

The fields of all but `Node` are private. Those of `Node` are open to every part, which is the weak point: a part that is lent it could still change Raft's role.
So each poll asserts that Raft and the replica lead together. The crate's assertions went from 5 to 28. Most new ones run only in debug builds, and in the long storms.
The crate grew from 7,300 lines to 8,400, in signatures, imports and accessors. Its speed was not timed by itself.

One case differs, and no input is known to reach it. A leader that could not decode a membership that it had itself just encoded would have stopped and reopened its store. It now panics.

## Showing that nothing changed

A scratch patch made the simulator hash, for every poll, the node, the time, the wait that it asked for, and every output with all its bytes. Seeds 0 to 399 of all six kinds of storm gave
8,368,662 outputs and the same hash, at `181bacc5` and after the split. Their 69 other counts were equal too. Replies to an operator are not outputs, so their wording rests on the 239 scripted stories, which passed unchanged.

**What was taken back.** Two first assertions were on what a peer says: that an answer's ticket had been asked, and that an echo's round had been sent. They could have stopped a
planted bug before the checker of histories saw it, and so hidden whether that still can.

## The long runs

The aim was 100,000 storms of each kind, and **it was missed.** With a profile-guided build, a seed of the seven kinds of `cluster-sim` takes 1.1 core-seconds, and each of the nine kinds of
`groups-sim` takes 0.9. That is about 250 core-hours in all. No seed failed. The builds checked overflows, and replication's debug assertions.

| Source | First seed | Seeds of each kind of cluster storm | Of each kind of group storm |
|---|---|---|---|
| `220c766c` | 5,000,000 | 2,250 | 50 |
| `a66ef3ef`, whose simulated crates are those of `993a28c4` | 5,100,000 | 16,800 | 325 |
| `2def158e`, with the fix of bug 860 | 5,200,000 | 7,200 | 350 |

All 91 planted bugs of the two simulators were caught by every test that they name, on the crates of `993a28c4`.
A first run stopped at `root-found-past-a-hole`, which had not compiled since `3b9bbe6b`. CI checks only that a bug's text is found, so it cannot see that.

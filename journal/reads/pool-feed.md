# One feed for a pool

## The problem

A group's commits lie in one store's history until a seal, and in another's from a take. A consumer needs each once and in order, from one cursor, also when it
follows a single group, starts with a snapshot, or outlives a restore.

## Options

Both were model-checked, and only the second was built.

| | A place in each partition's stream | A place for each position (chosen) |
|---|---|---|
| At a move | The target's stream waits at the take until the source's has passed the seal | The positions leave at the seal, ask the target for the outcome, and join its stream at the take |
| Source down | All of the target's groups wait | Only the positions that moved wait |
| Start | Two looks at all heads, and silence until the second | Each position starts at the root at which its deed was seen |
| New and retired partitions | Three more rules, and a last seal's `seq` in the catalogue | None: a feed knows only the partitions that its positions lead to |
| Snapshot | Each dump waits for its place in the stream | A dump's root is simply the positions' first place |
| One group's feed | Other logic | The same, with one position |
| Price | | A stream goes back when positions join behind it, and reads some history twice. During a snapshot that is about each dump's duration |

`Feed` in `testing/groups-sim/moves.py` holds in 5,385 states, and 818,598 for a split, and fails without any one of its six rules. It has no recovery. The storms do:
four consumers lag, lose streams, and resume from saved cursors, and each commit is checked against its group's own history.

| Smaller question | Chosen | Not chosen |
|---|---|---|
| How a seal ends | Ask the target, whose record of the move never goes | Watch the source for a thaw too. A later deed of a range that came back looks like one |
| Thousands of groups' feeds | The cursor has the copy's number, so [the fan](feeds.md) finds them by prefix | A sieve that skips the number, with a second index |
| A dump that is cut short | A reset, and a new dump | To go on by key, which mixes roots |
| A cursor of another store | An error | A reset, with which a wrong address would empty a mirror |

A reset can be needless, as when a cancelled move's target is restored. Rates, delays and pools of more than three partitions were not measured.

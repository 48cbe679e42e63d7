# 1777. Moves of small groups use up their target's room for client names

Status: fixed
Found by: the tester of the pool

**Trigger.** No fault. 100,000 devices have each committed once to one group, under their own names. Eight neighbours in its range, with one key each, are moved to another partition. Nodes have 32 MiB.

**How it showed.** 2 of 2. The target, whose callers had used one name, then answers `unknown` to every new name, also in groups that never moved. The whole pool had seen 100,001 names. The control takes the eight from another range, and holds. More memory only takes more moves.

**Cause.** A move hands over all names and traces of its source's copy, since no record says in which groups a name was used. Each new copy then kept its own set.

**Fix.** A store keeps once the traces that several copies have alike, and counts them once: `crates/tree/src/catalog/traces/sharing.rs`. Each copy still has exactly the traces that it had, so no answer changes, and no format.

| Option | Verdict |
|---|---|
| Record each name's positions, and hand over only those that move | It is the whole cure, and was not built. It changes the batch's record and both kinds of page, helps only new names, and must also record each refusal, or a refused commit could apply after a move (bug 1876) |
| One set of traces for a store, or for all pieces of a range | It makes a new commit *unknown* when its name has used a higher number elsewhere |
| **Share equal traces** | Taken |

**Test.** `many_pieces_of_one_range_take_the_room_of_its_names_once` makes twenty moves, and `each_copy_has_just_what_it_was_given` compares with a plain map. `stuck/moves-of-small-groups-use-up-their-targets-room-for-names` holds.

**Cost.** Each addition of traces looks for 64 of them in each other copy's. That was not timed, and happens only while names are dropped or handed over.

**Left as it is.** Files and images have each copy's traces whole, and so has memory while they are read. A copy shares no more than 32 runs. The names that arrive with receipts still push older receipts out of the target's table.

# A letter is saved data

Testers lost letters in dumps (904) and restores (905), got one twice (936), and found them or their names after a purge (943, 951).
A letter had counted as done once it had arrived, and only couriers knew of it. The options were reasoned through, and only the chosen ones were built.

| Question | Chosen | Not chosen |
|---|---|---|
| A receiver goes back | The sender keeps letters until `Secured` covers their arrival, as a move's source does | Reading them from the sender's backed-up history: a recreation has none at hand |
| A sender goes back, and its caller retries | A stub for each letter with an own identity, kept for a week | The receiver's receipts: the caller's own commits there use the same numbers, and settle them |
| A dump | It fails while letters wait | Carrying them: a dump has no marks, so one could apply twice |
| A purge | It waits until kept letters are secured, and deletes them | See below |
| Names in marks | A hash of the pair, under no name | Hashing only the sender: the receiver's name is in the stem. Deleting marks: a late courier would deliver again |
| Two releases at once | A letter's version says which mark it has, and 0.4.0 cannot read the new one | Switching once the pool is upgraded: nothing records that, and an old backup brings old letters back |

## Wrong guesses

- The first version had a purge delete kept letters at once. A restore in the next period then lost them, as in 905.
- An erasure then still did, as if an erased group could not come back (1019).
- A sender's record of arrivals was taken for proof, though its receiver had just gone back (1018).
- To name them in `held_by` and fail would never end in a busy pool, since each rerun finds new ones. So the node lists them once, and waits for up to three of its backups' periods.
- The first version kept the record of what had arrived, whose key has the receiver's name.

## What it cannot know

A node does not hear of backups by hand. Without a schedule, letters are kept for 5 to 15 minutes.

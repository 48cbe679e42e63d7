# Saying "no effect" only with proof

## The problem

Bugs 1031, 1037, 1050, 1051 and 1052 each told a caller that a commit had no effect, and it had one, earlier or later. Each earlier fix had closed one way to that.

**The rule: a store says that a commit had no effect only if no attempt had one and none can. Otherwise it says *unknown*.** It is applied in one place, `pipeline/outcome.rs`,
so it holds for every client, for gRPC, and for a store in the caller's process.

| An effect could be | The proof against it |
|---|---|
| A repeat that runs after a restart | `born`, or a saved record that lists the number |
| A letter of an attempt that a restore took back | The range's `revived` is the one that the identity names |

## Options for an identity with no `born`

These were compared on paper, and the last was built.

| Option | Trouble |
|---|---|
| Require `born` with `add` too | Counting is the main use of such identities, and would stop. Any commit can be refused, so it closes only a part |
| Write a record for the verdict | A commit that changes nothing may write nothing. A full or failing disk cannot |
| *Unknown* with the refusal's own cause | Released clients retry that for ever, ahead of the deletes that would free the disk |
| *Unknown* as `forgotten`, until the next record lists the number | Chosen |

A store's only writer would then retry for ever after its disk was freed, since no record comes. So a refused commit is judged again as long as nothing has been ordered since,
and no look-up with `born` has been told of the refusal. A remembered verdict therefore counts only while the store would still have the receipt.

## Options for letters

| Option | Trouble |
|---|---|
| The client compares the answering store with `home` | Built for 1031. It missed a group that returns, and identities with no `home`. It doubted plain moves |
| Doubt every refusal in a range that was ever revived | Each later election would leave such commits *unknown* for good |
| The identity carries `revived`, and 0 if nobody set it | Chosen. Leaving it out errs toward *unknown* |

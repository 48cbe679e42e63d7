# What `--accept-data-loss` accepts

## The problem

Six commands explain a loss, and say to run them again with `--accept-data-loss`. The flag accepted whatever the second run found. If the node with the most commits died between the two, `force-recover` went on from one with fewer, and said nothing.

## Options

| Option | Verdict |
|---|---|
| **The explanation prints a hash of the facts that decide the loss, and the flag takes it** | Chosen. One type, `Consent`, serves every command |
| Require the token | Not chosen. Every script for a disaster that follows 0.5.0's manual would fail, and only when it was needed. No message gives the bare flag any more |
| Remember the last explanation in a file, and hold the bare flag to that | The second run may be on another machine, and an old file would refuse at random |
| Refuse the bare flag at a terminal | A script that is run by hand has one too |
| A token for each loss | A restore of 300 partitions would print 300 |

The facts are the roots that `force-recover` chooses among, the root that `salvage` keeps, the positions that `reconcile` empties, and the listed losses of `init`, `restore` and `add-partition`.
A restore asks in two steps, so the flag takes several tokens. An empty token is an error, so that an unset variable does not accept everything.

## What is left

`reconcile` checks the token in the command, between two calls. Positions that are lost in that moment are emptied too.

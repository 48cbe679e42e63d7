# 375. A rerun of `cluster restore` condemned a restored node that was restarting

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** It exited 1, and advised emptying or stopping a sound node. A rerun 1.5 s later exited 0. Release 0.2.0 fails
too. In a test, a rerun of `init` advised emptying nodes that had not opened their stores.

**Cause.** A seated node that is opening its store shows no root and does not lead, and the commands took that for other data, or
for none.

**Fix.** All commands that create partitions wait up to 20 s for such a node, and then say only that it has not opened its store.
`cluster restore` also waits for an election. A rerun now has one answer for each state of a partition:

| Its nodes | The rerun |
|---|---|
| One does not answer, or cannot read its seed | Waits, then fails and names it |
| One is seated and closed, and no open one is the founder or knows the members | Waits, then fails and names it |
| All are blank | Starts. `cluster restore` goes on with an unfinished restore, which the others refuse |
| One holds a seed, or is the founder | Creates the partition there, if it is what was planned |
| The founder is lost, and a peer has a copy | Goes on from that peer (371) |
| The founder is lost, and no peer has a copy | `cluster restore` restores again (266). The others say to |
| It was created, and its command has not ended | Waits until all serve, whatever it has saved since (412) |
| It was created, and every disk is lost | Fails, and names `--recreate` |

**Test.** `a_restore_is_run_again_while_its_nodes_start` and
`init_does_not_have_nodes_emptied_that_have_yet_to_say_what_they_hold`, which both fail without the fix.
`stuck/restore-rerun-condemns-a-restarting-node` exits 0.

**Cost.** A command beside a node that cannot open its store, or a restored partition that has no leader yet, takes up to 20 s
longer.

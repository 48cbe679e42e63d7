# Reruns: shutting out what an interrupted command has left

**Problem.** [Bug 1315](../bugs/1315-interrupted-command-lands-after-its-rerun.md). A killed command's commit is *unknown*, and may apply at any later time. No rule of commits is broken, but every manual tells its reader to run a failed command again.

## Options

Only the last was built. The others were turned down on paper.

| Option | Why not |
|---|---|
| Tell the operator to wait | TCP retransmits for 15 minutes, and a proxy or a paused node can hold a request for longer |
| Reset the connection when the process ends | It takes back only what the sender's kernel still has |
| Bound an erasure by a `seq` | It cures `erase` alone, needs a new operation, and spares keys that are written just before the erasure |
| Conditions on what was read | A key that was absent is absent again after an erasure, so an abandoned `load` would bring it back. Rules have no key |
| End the group's tenure | It supersedes the identities of every other tenant in the range |
| One client name for all commands, numbered by the `seq` | Two equal commands that run together would share one receipt, so two `put --if-absent` would both win. A writer could spend the name's last number |
| Every command ends the streams of all earlier ones | A distant command needs one round trip with no other's start, and a shell loop beside the node never leaves it that |
| **A command ends the earlier streams of its own task** | Chosen |

## The design

A stream already has a way to end: once one of its commits is unknown, the order stage runs no later one. So the store only gained a handle that sets that flag, and nothing new is stored or sent between peers.

- **The node must know a stream before any commit can be on it.** Otherwise the opening could be delayed together with the commit. So a command waits for the reply's headers.
- **A takeover is once for each fence.** A commit that is on its way to another leader, or under an earlier tenure, is stopped by that. Taking over on every stream would let two live runs end each other for ever.
- **A task is narrow,** so that commands which are not each other's reruns do not meet. `apply` is known by its first line, so one that is given only the rest of its input is another task.
- **A tenant's tasks are its own,** by its certificate's subject. It cannot hold up an operator's `erase`.

## A wrong guess

The tester's script first held on the fixed build for the wrong reason, and held on 0.5.0 too: it was started as a shell's background job, whose children ignore SIGINT. The copy in the repository restores that signal, and checks in the audit log that both erasures arrived.

The commands that change a cluster's members or ranges were not examined.

# What a limited certificate may affect

Three holes were in things that all of a partition's tenants share.

## Complaints about a leader (1752)

A caller that cannot reach the leader tells a follower, and the leader hands over if its commits have stopped. On a quiet partition they always have. No node can check the complaint, and an election ends every `born`.

| Option | Verdict |
|---|---|
| Believe it only if commits were flowing | A tenant can commit and then stop. It also ends the cure for a leader that nobody ever reached |
| Believe two certificates with no group in common | One tenant with two groups has those, and a lone tenant is still not heard |
| **Believe only callers who may write every group** | They can already supersede any identity. Backends and gateways are such callers |

The price is that a leader which only readers and tenants' own bots have lost keeps its place.

## Names that leave traces (1753)

| Option | Verdict |
|---|---|
| Put the group in such a name, as for `group_born` | One client's stream numbers its commits across groups, and spends a number with no group. Both would stop working in silence |
| The node supplies `since` | It must be from before the first attempt. The start of the fence would do, but after a flood the store has forgotten later names than that, and every such commit would be unknown |
| Give all such names half of the room | Nothing breaks at once, but one tenant still shuts out another that sends the same form |
| **Require `since`** | The API's recipe has always asked for it, and the clients send it. `Locate` gives it together with the fence |

## A namesake's numbers (1758 and 1854, open)

A confined name has a twin, so that a sender which changes certificates keeps its receipts and its order. The twin's numbers count in the whole range, and nothing says in which group each was used.

**What was built.** A receipt's digest covers the group, so an equal digest marks this very commit. The twin was given a say only if it had that commit's receipt or verdict, or had dropped the receipt for its number. While no record had a number that the twin had used, the commit was sent again. The script of 1758 held.

**Why it was undone.** A tester at once had a refused commit apply (1876). Take a name whose twin has saved number 6, and a confined commit with number 5. If the two are one sender, number 5 may have been refused, and must never run. If they are two, it must run. The store sees the same in both cases, unless it knows whether the twin has used this group.

| A way to know | Why it fails |
|---|---|
| A record for each name and group | It grows with the groups that a backend serves: 100 workers and a million groups are six times the names that 1 GiB allows |
| Sixteen bits of the group in each digest | It speaks only for receipts that are kept, and not for refusals, dropped receipts (1854) or anything that 0.6.0 saved |
| A filter of groups for each name | It is safe, and would pass the script. But it is full for any backend, which is just the case that matters |
| The leader remembers the pairs of its own term | It covers only identities with `born` |

**What is left to try.** A limited certificate could say that it inherits no names, so that it needs no twin. That is a new kind of grant.

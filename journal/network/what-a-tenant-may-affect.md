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

## A namesake's numbers (1758, 1854)

A confined name has a twin, so that a retry finds its receipt after its sender has changed certificates. The twin's numbers count in the whole range, and a receipt has no group. But its digest covers the group, so an equal digest marks this very commit.

The first version forgot that a receipt, too, is only told as final once a record keeps its number from running. The test of a retry across the change failed as *unknown*. The twin's receipt now counts as such a record. Its verdict in memory does not, so then the confined name spends that number itself.

Once the twin has dropped a receipt, no bounded record can tell whether it was of this group:

- A record for each name and group grows with the groups that a backend serves.
- Sixteen bits of the group in each digest speak only for the receipts that are kept.
- A filter of groups for each name is full for any backend, which is just the case that matters.

So that commit stays *unknown*, since running it could apply a retry twice.

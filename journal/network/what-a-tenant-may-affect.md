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

## A second reading

A second reader, who wrote none of this, checked both arguments. None of the designs below was built.

**1752: no choice of whom to believe keeps both promises.** A tenant can drop its own packets, so to every node a liar looks like one that is cut off. On a quiet partition, a rule that moves the leader for one moves it for the other. Evidence from other callers only narrows the gap, since one that holds a `born` may have no connection at all.

The price is a broken promise, so it is now bug 1891, with a script. The table leaves out the designs that change the cure:

| Design | What it keeps | What it needs |
|---|---|---|
| A follower relays the requests of a caller that has lost the leader | The caller is served, and a liar moves nothing. There is no handover, so this keeps the promise's purpose and not its words | The leader must check the caller's rights through a peer. A new message |
| A planned handover keeps `born` | Both promises, but for a short pause that a liar can cause | The heir must get the verdicts that were never saved. Such handovers must not use up the patience for real sickness |

**1758 and 1854: the argument holds only for today's records.** The two histories do look the same, so undoing the first fix was right. For names that 0.6.0 has used, the facts are gone and no fix is possible.

It does not show that new names cannot be fixed. The first row rejects a record for each name and group because the table of names is in memory. That record could be on disk with its group, and move with it:

- It holds the highest number that the name has used in that group, whether saved or refused. It is durable before the answer.
- The twin has a say only over numbers up to that. So 1876's number 5 stays refused, while a namesake in another group runs.
- The receipt of a twin's commit is dropped, but this record is not, so it settles 1854 too.

It costs a write for each commit under a caller's own name, a new format, and rules for erasure and expiry. The bug costs one tenant an error until it takes another name. So leaving both open is a fair trade, and not a necessity. The grant that inherits no names is cheaper, but is safe only if the operator's claim is true.

## A third reading

This was made for 1891, once leaders [counted their callers](../replication/light-partitions.md#how-many-callers-move-a-leader). Nothing was built.

**A handover cannot keep `born`.** The manual promises that `born` ends at any change of leader, "planned or not", and that the commit then never runs. A caller that has given a commit up may count on that.
So every handover ends every tenant's `born`, and on a quiet partition no node can tell a tenant that lies from one that is cut off. Three promises cannot all hold there: that one, the handover, and that a tenant changes nothing for others.

| A narrower rule | Why not |
|---|---|
| Believe those who may write some group | It passes both scripts, since the liar of 1752 only reads. Any tenant that writes then has the same power |
| Believe a tenant while no other certificate has committed in this term | A tenant may hold a `born` before its first commit there, as all do after an election. And one idle tenant keeps the leader for all that are cut off |
| Believe a tenant that may write every group which this partition has | It is sound for those who have data. But it needs a walk of all groups at a tenant's wish, and helps only where one certificate has it all, which can as well have the role `write` |

Only the relay is left. The follower would have to pass the caller's rights on, or tunnel its TLS to the leader, and each client would need a second way to connect.

## A fourth reading

This went through the second reader's record for each name and group, against the store's code, for 1758, 1854 and 1898. Nothing was built.

**The record must be written for a refusal too.** A backend saves number 6 in one group, and its number 5 in another is refused. That writes nothing. After a restart the disk is that of a run in which number 5 never came. Yet a tenant's number 5 in that group must not run after the first, and must after the second.
So one of three things has to go: that a commit which changes nothing writes nothing, that a refusal outlasts a change of certificate, or that tenants are apart.

| Way | What it costs |
|---|---|
| Write the record before any verdict | A refused or unchanged commit writes and syncs. Records never expire, since identities do not, so they outlast erasures and grow as names times groups |
| Note a refusal under the confined name | Each leaves a trace. A backend's conflicts could fill that table, which stops every new name |
| Count a backend's numbers for each group as well | Nothing is refused across groups, but the table of names must go to disk |
| Trust a `since` above the twin's last commit (1898) | Number 5 above has such a `since`, so this is 1876 again |
| Let the twin's *other* commit under that number prove two senders | It passes the script of 1758. A backend's numbers in one range have gaps, so it would seldom help |
| `identity()` marks what a limited certificate made | It helps no bare identity, and a late attempt could pass a later number after the certificate was widened |

Each sound way also needs a third name for what 0.6.0 saved. They risk a commit that applies twice, to spare a tenant a change of name, so the three stay open.

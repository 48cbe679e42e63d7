# Cases that the fixes may not reach

These come from a reading of every entry that is marked fixed, at `1f58a49`. Each is a case that its entry admits, and that the manual does not state. They have no
test, and nearly all were never run, so they are leads and not confirmed bugs. Brackets hold a consequence that was inferred. The worst come first.

## With this release alone

| Bug | Kind | What may be left |
|---|---|---|

## With nodes, tools or data of an earlier release

| Bug | Kind | What may be left |
|---|---|---|
| 101 | Loss | Among nodes of 0.2.0, another cluster that has taken two addresses of one stale placement passes the client's check [and gets its commits]. |
| 100 | Wrong answer | Feeds from nodes of 0.2.0 are not checked for lost batches [so a Python process that forks can still skip commits]. |
| 32 | Wrong answer | Nodes of 0.2.0 do not send `rolled_back` [so a client can forget a rollback, and read old values]. |
| 136 | Wrong answer | In the example, a send that is repeated across the change of key layout is saved twice. |

# Cases that the fixes may not reach

These come from a reading of every entry that is marked fixed, at `1f58a49`. Each is a case that its entry admits, and that the manual does not state. They have no
test, and nearly all were never run, so they are leads and not confirmed bugs. Brackets hold a consequence that was inferred. The worst come first.

## With this release alone

| Bug | Kind | What may be left |
|---|---|---|

## With nodes, tools or data of an earlier release

| Bug | Kind | What may be left |
|---|---|---|

# 201. Each client name without `since` costs memory and disk for ever

Status: open
Found by: the tester of the core

**How it showed.** Six million commits to one key, each with a new name, took a node on `--memory 32MiB` to about 330 MiB, and left 146 MiB of
manifests.

**Cause.** The store keeps 16 bytes for every dropped name, with no bound, since it must never run a forgotten identity again.

**Fix.** None. It was found late, and no fix was tried. The finder proposes a bound, past which a new name without `since` is refused. That would stop
programs that work today.

**Test.** `promise/dropped-names-grow-for-ever` exits 1.

**Cost.** None.

Known issue: if your commits have a new client name each and no `since`, the node's memory and manifests grow without bound, and commits slow down. Send `since`, or reuse names.

Expected to fail: promise/dropped-names-grow-for-ever

# 201. Each client name without `since` costs memory and disk for ever

Status: open
Found by: the tester of the core

**How it showed.** Six million commits to one key, each with a new name, took a node on `--memory 32MiB` to about 330 MiB, and left 146 MiB of
manifests.

**Cause.** The store keeps 16 bytes for every dropped name, with no bound, since it must never run a forgotten identity again.

**Fix.** None. The changes for bug 195 took the peak from about 330 to 236 MiB, and the growth is as before.

**Test.** `promise/dropped-names-grow-for-ever` exits 1.

**What failed.** No bounded table can do what is asked. A new name's first commit must run, and an old name's retry must not, and without `since` nothing else tells them apart. So the store
must tell any two sets of names apart, and its size grows with their number. A bound would in the end answer every new name *unknown*, which is the fault that
`fixed/client-names-run-out` guards against. The traces could be read from disk as they are needed, which would bound the memory and not the disk. That was not built.

**Cost.** None.

Known issue: if your commits have a new client name each and no `since`, the node's memory and manifests grow without bound, and commits slow down. Send `since`, or reuse names.

Expected to fail: promise/dropped-names-grow-for-ever

# 1257. REGRESSION from 1185's fix (mild): an identity made after a growth stays *unknown*

Status: open
Found by: the tester of the fixes of identities and numbers

**Promise.** clients.md: after its `born` ends, a commit "gets its receipt or is refused". The exception is for "an identity made at a lone node".

**Trigger.** A lone partition grows to three. Five seconds later, `locate` gives a `born`. The leader is drained, and a commit with a letter is sent under it.

**Seen.** Every attempt is *unknown*, in 2 of 2 runs on 3239b04d. fd5f8b51 refuses it (2 of 2), as does a partition that always had three nodes. Commits under `apply`'s own identities were not affected. No answer is wrong.

**Cause.** The leader keeps its lone fence through the growth, so every `born` looks lone until the first election, which may be months later. To try: draw a new fence, or step down, once the growth ends.

The fix of 1185 stays, since a wrong refusal is worse. Nothing was built for this.

Known issue: after a lone node grows, and until its first election, new identities count as a lone node's. An unsaved commit with letters can then stay *unknown*. Drain that node once after the growth.

Expected to fail: promise/identity-made-after-a-growth-stays-unknown

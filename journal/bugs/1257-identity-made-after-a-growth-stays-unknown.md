# 1257. REGRESSION from 1185's fix (mild): an identity made after a growth stays *unknown*

Status: fixed
Found by: the tester of the fixes of identities and numbers

**Promise.** clients.md: after its `born` ends, a commit "gets its receipt or is refused". The exception is for "an identity made at a lone node".

**Trigger.** A lone partition grows to three. Five seconds later, `locate` gives a `born`. The leader is drained, and a commit with a letter is sent under it.

**Seen.** Every attempt is *unknown*, in 2 of 2 runs on 3239b04d. fd5f8b51 refuses it (2 of 2), as does a partition that always had three nodes. Commits under `apply`'s own identities were not affected. No answer is wrong.

**Cause.** The leader keeps its lone fence through the growth, so every `born` looks lone until the first election, which may be months later.

**Fix.** A lone node [notes its position](../control/notes.md), so its rollback is a revival like any other, and its fences are drawn like any other's. Only those that 0.5.0 drew are still doubted.

**Test.** The script heard *unknown* three times before, and is now refused. Script in CI: promise/identity-made-after-a-growth-stays-unknown

**Cost.** That of the notes.

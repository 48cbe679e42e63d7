# 1116. A commit turned away for its name applied behind a later one

Status: fixed
Found by: the tester of the fixes of identities

**How it showed.** A store had no memory for another name (201), so a commit was *unknown*. Its client saved a later value. Once there was room, finding out ran the commit.

**Cause.** That answer uses up no number, and the client handed out the current `born`.

**Fix.** When a node's answer is *unknown*, the identity that is handed out only looks up.

**Test.** The script and its control hold. Script in CI: lose/name-too-many-passes-a-later-commit

**Cost.** None. One group's names still use up the share of its whole partition, until it is moved away.

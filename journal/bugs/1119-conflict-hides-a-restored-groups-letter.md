# 1119. `Unknown.identity` was told of a conflict though its letter had arrived

Status: fixed
Found by: the tester of the fixes of identities

**How it showed.** A sender was restored to a state in which its commit's `add` fails. The repeat was *unknown*, and then a conflict under that error's identity.

**Cause.** A conflict was doubted only with no `born`, on the wrong guess that a current `born` shows a first attempt.

**Fix.** Every failure of a commit with letters is *unknown* unless the identity names the range's `revived`.

**Test.** The script and its control hold. Script in CI: wrong/conflict-hides-a-restored-groups-letter

**Cost.** That of 1052 now covers conflicts too.

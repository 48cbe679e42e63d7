# 1098. A refused commit was saved when it was repeated after a move

Status: fixed
Found by: the tester of a pool on bad disks

**How it showed.** A full disk refused a commit whose identity had no `born`. Its group moved, and another commit wrote the key. The repeat was saved, over that value.

**Cause.** No record listed a refusal's number, so the move did not hand it over.

**Fix.** That of 1037. The next record lists it, and the commit is *unknown* until then.

**Test.** The script, whose first answer may now be *unknown*, and its control hold. Script in CI: wrong/refused-commit-runs-after-a-move

**Cost.** See 1037.

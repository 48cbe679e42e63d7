# 177. Two `append`s to one prefix made a commit invalid, which no page said

Status: fixed
Found by: the tester who checked a record against every promise

**How it showed.** A photo and its caption could not be one commit.

**Cause.** The rule was in the code alone.

**Fix.** cli.md, commit.proto and `Op::Append` state it.

**Test.** `promise/two-appends-are-invalid` was ported to accept the refusal if cli.md has the rule. Script in CI:
promise/two-appends-are-invalid

**What failed.** Taking such commits was landed and undone, since it caused bug 244.

**Cost.** None.

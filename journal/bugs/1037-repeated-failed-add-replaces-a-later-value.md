# 1037. The repeat of a failed `add` replaced a later value

Status: fixed
Found by: the reader of the fix of 901

**How it showed.** A commit under an identity with no `born` conflicted, since its `add` met no number. After a restart its repeat was saved, over a later value.

**Cause.** That of 901, whose fix requires `born` only with conditions or `skip_unchanged`, and only at a node. A refusal, and any conflict under `apply --dir`, were open in the same way.
A refusal's number was not even listed by later records.

**Fix.** With no `born`, a commit that applies nothing is *unknown* until a saved record has its number ([the rule, and what else was weighed](../clients/proof-of-no-effect.md)).
So a commit that was called a conflict or refused never runs. One that was called *unknown* may, if its caller sends it again.

**Test.** `identities::with_no_born_a_failure_is_unknown_until_a_record_makes_it_last` has a failed `add`, a full disk and a disk error, in the caller's own process.
`lose/repeated-failed-add-replaces-a-later-value`, which now accepts *unknown*, and its control hold.

**Cost.** On a quiet or full store, such callers get *unknown* where they got a conflict or a refusal. The message has the reason.

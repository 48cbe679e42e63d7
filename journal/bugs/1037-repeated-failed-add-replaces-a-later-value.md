# 1037. The repeat of a failed `add` replaces a later value

Status: open
Found by: the reader of the fix of 901

**How it shows.** A commit under an identity with no `born` conflicts, since its `add` meets no number. After a restart its repeat is saved, over a later value.

**Cause.** That of 901, whose fix requires `born` only with conditions or `skip_unchanged`, and only at a node. A refusal, and any conflict under `apply --dir`, are open in the same way.

**What was weighed.** Requiring `born` with `add` too. Every program that counts under its own identity would stop, and its commits would be refused at each change of leader. Nothing was built.

Known issue: after a restart or an election, the repeat of a commit whose `add` failed can be saved over a later value, if its identity has no `born`.

Expected to fail: lose/repeated-failed-add-replaces-a-later-value

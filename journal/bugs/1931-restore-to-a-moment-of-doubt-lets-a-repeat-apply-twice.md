# 1931. After a group is restored to a moment at which a commit's key was in doubt, the repeat of that commit applies a second time

Status: fixed
Found by: a tester of the fixes

**How it showed.** A keyed message is saved. `load --overwrite` of an earlier dump leaves it in place, and puts its key in doubt (1881). The recipe is then run with that dump, and undone with its `acme-before` file, which has the message. The repeat gets 200, and the chat has it twice. With no first load (`control`) it holds. It takes three loads in ten minutes, so it is rare. A random walk of restores found it.

With `plain` it takes two: the recipe is undone by a `load` with no `erase` and no `--overwrite`, which succeeds.

**Cause.** `TakeBack::end_record` deletes a record that is in doubt and leaves no span (`None if self.is_whole && record.value == doubted => {}`), so no later restore brings the doubt back. With `plain`, `load_keys::take_back` returns early, so no span is put back.

**0.6.0** has not got it, since no restore ended a key there.

**Fix.** A record that is in doubt leaves a span like any other. A plain load into a group that is not empty walks the spans too, and leaves the records of later commits alone.
It puts a key back *in doubt*, and not as saved: such a load stops at the first key with another value, and a receipt for a commit that never came back would lose its replay.

**What stayed.** A letter's stub has no form for doubt, so it came back before the load, as with `--overwrite`. That was [bug 1953](1953-refused-plain-load-drops-a-replayed-letter.md).

**Test.** `any_load_that_may_bring_a_commit_back_brings_back_its_key`, and `wrong/restore-to-a-moment-of-doubt-lets-a-repeat-apply-twice`, also with `plain`.

**Cost.** One more request for a plain load of a group's own dump. The repeat of a commit that it has brought back is *unknown*.

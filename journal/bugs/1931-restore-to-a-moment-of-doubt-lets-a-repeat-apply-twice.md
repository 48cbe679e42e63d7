# 1931. After a group is restored to a moment at which a commit's key was in doubt, the repeat of that commit applies a second time

Status: open
Found by: a tester of the fixes

**How it shows.** A keyed message is saved. `load --overwrite` of an earlier dump leaves it in place, and puts its key in doubt (1881). The recipe is then run with that dump, and undone with its `acme-before` file, which has the message. The repeat gets 200, and the chat has it twice. With no first load (`control`) it holds. It takes three loads in ten minutes, so it is rare. A random walk of restores found it.

With `plain` it takes two: the recipe is undone by a `load` with no `erase` and no `--overwrite`, which succeeds.

**Cause.** `TakeBack::end_record` deletes a record that is in doubt and leaves no span (`None if self.is_whole && record.value == doubted => {}`), so no later restore brings the doubt back. With `plain`, `load_keys::take_back` returns early, so no span is put back.

**0.6.0** has not got it, since no restore ended a key there.

**Test.** `wrong/restore-to-a-moment-of-doubt-lets-a-repeat-apply-twice`, which is expected to fail.

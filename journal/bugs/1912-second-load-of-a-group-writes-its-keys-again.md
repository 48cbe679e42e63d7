# 1912. A second load into a group writes its keys again

Status: open
Found by: the tester of the clients

**Trigger.** Plain use. One dump with ages is loaded into a group twice.

**How it showed.** The key's version rose, where `docs/reference/cli.md` says that such a load changes nothing. Control, with one load: it stays. No value is wrong.

**Cause.** `Load::add` in `crates/cli/src/groups/load.rs` puts each equal key, since that may be from an earlier dump and too old. Only a plain partition's load leaves a seal (`crates/cli/src/commands/load/seal.rs`) to show that this very dump gave the key its age.

**Fix** (not tried). Seal a group's commits too. A load of the group's own dump must then still name the sealed commits in its `Reloaded`, by which replayed letters are judged.
To compare ages is not enough: a dump gives only a lower bound, so a key could be left too old.

**Test.** `promise/second-load-of-a-group-writes-its-keys-again`, which is expected to fail.

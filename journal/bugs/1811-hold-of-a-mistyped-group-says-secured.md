# 1811. A hold on a mistyped group was called secured

Status: fixed
Found by: a trial as a new user

**How it showed.** `legal-hold set --group Acme` exited with 0, and a message of `acme` was then deleted for good.

**Cause.** An unused name is an empty group, and nothing asked whether it had a key.

**Fix.** The client refuses a hold on a group that has no key and no hold. `--even-if-empty`, or `set_legal_hold_even_if_empty`, says that it is meant. `retention set --group` still takes an unused name, since rules are usually set before the first key, and that slip deletes nothing.

**Test.** `a_group_with_no_key_is_held_only_on_purpose` in `crates/cli/tests/cli/groups/legal.rs`.

**Cost.** Two more calls for each `set`. A script that holds groups before their first key needs the flag.

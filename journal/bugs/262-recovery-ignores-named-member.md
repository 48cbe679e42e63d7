# 262. `force-recover` passed over a member that `--addr` named

Status: fixed
Found by: the tester of the fixes to membership

**How it showed.** It went on from a replaced machine, and lost the commits of a member that ran. `--recreate` did the same with
no override.

**Cause.** Both took the map of whichever seed answered first.

**Fix.** Both merge the maps of all seeds that answer.

**Test.** The tester's two scripts delay the member's answer, fail without the fix, and exit 0 with it.

Script in CI: lose/recovery-ignores-a-named-member

Script in CI: lose/recreate-ignores-a-named-member

**Cost.** A seed that is silent holds these commands up for 5 s. The other commands followed with 300.

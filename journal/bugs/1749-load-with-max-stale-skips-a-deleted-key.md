# 1749. `load --max-stale` reports success, and leaves a key out

Status: fixed
Found by: the tester of regions

**How it showed.** A rerun of `load --max-stale` beside a lagging standby found a deleted key equal, sent nothing, and exited 0.

**Cause.** Every command's client took the flag, also where the command acts on what it reads.

**Fix.** `Remote::connect` gives a client whose reads are never stale. Only commands that hand their reads on call `connect_to_show`, so a new command is safe by default. `erase`, `compact`, `retention` and `legal-hold` are covered too.

**Test.** `wrong/load-with-max-stale-skips-a-deleted-key`. It needs a standby behind a cut link, so it is a script.

**Cost.** Those commands go to the leader whatever the flag says.

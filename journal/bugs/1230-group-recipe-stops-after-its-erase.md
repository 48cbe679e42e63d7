# 1230. The recipe for one group stops after its `erase`, and its rerun destroys the only copy of later commits

Status: fixed
Found by: the tester of the operator's tools

**Promise.** P250: `erase` and `load` bring the group back. restore.md: `acme-before.jsonl` "alone has what came after the newest backup".

**Trigger.** The recipe as typed, while one follower is down. Or (`letters`) with no fault, while another group sends letters that `add` to one of its keys. The manual does not say to stop those.

**Seen.** On fd5f8b51, 3 of 3 each. The chain exits with 1, and the tenant's keys are gone and not loaded. The operator mends the cause and types the recipe again. That exits with 0, and `> acme-before.jsonl` replaces the safety copy with a dump of the erased group. The later key is then in no file or node. It survives only if a backup happened to cover it. The control holds.

**Cause.** Since 944, `erase` deletes the keys and then exits with 1 if a copy is down, so `&&` skips `load`. And `load` lacks `--overwrite`, so one letter after the erasure stops it. Nothing guards the `before` file (the rest of 902).

**Fix.** The fault was the recipe's. Each run now has a `before` file of its own. A `compact` comes first, which fails for the causes that `erase` does, and the load overwrites what letters have added.

**Test.** The script, which runs the manual's text, with and without `letters`.

**What failed.** That `compact` waited for backups, so 1251 replaced it.

**Cost.** None.

Script in CI: lose/group-recipe-stops-after-its-erase

# 38. A command with `--dir` threw a node's history away

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** `retention list --dir` on a stopped node dropped the history that its `--history` had kept. So would any
command that opens a directory to write.

**Cause.** They opened the store with the default limit.

**Fix.** A node notes its `--history` in the file `history` once it serves, and those commands use that unless given their own.

**Test.** `a_command_on_a_stopped_node_s_directory_keeps_to_that_node_s_history`, which fails with the binary of 5e87bd0. A larger
limit needs a small disk. Script in CI: promise/listing-rules-ends-history

**What failed.** Keeping whatever history is found was considered. It either grows without bound under repeated commands, or drops
a segment with each.

**Cost.** One small file. A directory that 5e87bd0 last served has none.

# 172. A restore's replay ignored `--memory`

Status: fixed
Found by: the tester of backups

**How it showed.** A node with 64 MiB peaked at 449 MiB in `cluster restore --at`.

**Cause.** The replay opened the store with the default budget, and read with eight jobs.

**Fix.** The node passes its budget, and runs one job for each 50 MiB of it, up to eight.

**Test.** It needs a process's peak memory, and fails on 5e87bd0. Script in CI: promise/cluster-restore-ignores-memory

**Cost.** A small node restores with fewer jobs; not measured.

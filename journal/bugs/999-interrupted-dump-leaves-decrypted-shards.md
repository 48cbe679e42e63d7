# 999. An interrupted `dump --from` leaves decrypted shards behind

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** After Ctrl-C during `dump --from`, a folder with plain values stayed in `TMPDIR`.

**Cause.** Only a drop removed it, and no signal runs one.

**Fix.** SIGINT and SIGTERM remove it before the command exits. For any other end, a shell waits on a pipe from the command, and removes it then. `cluster restore` uses the same folder.

**Test.** Script in CI: secure/interrupted-dump-leaves-decrypted-shards

**Cost.** One `sh` for each folder. Either signal now ends the command with 130.

**What failed.** With the shell alone, the folder was still being removed when the command's caller looked.

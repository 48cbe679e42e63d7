# 647. A backup failed in a folder with no hard links, and did not say why

Status: fixed
Found by: a tester

**Cause.** A record was named by a hard link, which refuses to replace. exFAT has none.

**Fix.** It falls back to `RENAME_NOREPLACE`. That cannot come first, since NFS lacks it. With neither, the error says so.

**Test.** `stuck/backup-needs-hard-links`

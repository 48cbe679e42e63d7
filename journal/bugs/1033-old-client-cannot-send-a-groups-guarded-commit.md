# 1033. A client of 0.4.0 could not send a group's guarded commit

Status: fixed
Found by: the tester of the fixes of backups

**How it showed.** After its nodes were upgraded, each commit of a group with a condition and the caller's own identity was invalid. The node asked for `born`, and the old client would not send it.

**Cause.** The fix of 901 required what only the new client can send in a group.

**Fix.** A node does not ask it of the project's earlier clients, which it knows by their `user-agent`. That is safe since the fix of 1037.

**Test.** `promise/old-client-cannot-send-a-groups-guarded-commit`, which needs the binary of 0.4.0, and its control hold.

**Cost.** Such a commit's conflict is *unknown* until a later record has its number.

**Since 1185,** no answer depends on `user-agent`, so this exemption and its tests are gone. Such clients are brought to 0.5.0 before the nodes leave that release.

# 1834. With UUIDs for names, a failed `add` names no key

Status: open
Found by: the tester of the clients

**How it showed.** A commit adds to two counters whose keys begin alike, and one holds text. The conflict has no `lane` and no `key`.

**Cause.** A store quotes 128 bytes of the stored key, and the group's and lane's names take about 110 of those. The client cannot tell the two apart.

**Tried.** Nothing was built. The operation's place in the message would be one more fact to parse from text. A longer quote would be kept with each of 32,768 verdicts, and would still fail for keys that share more. It needs a typed detail beside a conflict's text.

**Test.** promise/conflict-names-no-key-under-long-names, which is expected to fail.

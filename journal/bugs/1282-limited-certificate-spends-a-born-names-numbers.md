# 1282. A limited certificate could use up the numbers of another group's client

Status: fixed
Found by: a review of the unsafe defaults

**How it showed.** A gRPC caller commits to its group as `api`, with `born`. A certificate for another group sends that name with a high number. The first caller's commits are then refused.

**Cause.** The numbers of an identity with `born`, or with no group, count in the whole store.

**Fix.** There, a limited certificate may use only a name of 24 hex digits, as the clients draw for themselves. Any other is invalid, and uses up no number. A retry still gets its receipt.

**Not chosen.** To keep such names for each group, as planned. A client shuts out a commit that it has given up with an empty one that names no group, and those of 0.5.0 cannot change.
And a retry under another certificate must find the receipt, so each commit in a pool would look up two names.

**Test.** The script fails on 0.5.0, with a group and with none. Script in CI: secure/limited-certificate-spends-a-born-names-numbers

**Cost.** Such a gRPC caller must change its name, or send `group_born`. A name of that form is still open to whoever knows it.

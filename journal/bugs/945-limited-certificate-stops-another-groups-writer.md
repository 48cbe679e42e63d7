# 945. Limited certificate stops another groups writer

Status: open
Found by: the tester of stated limits

**Promise:** P284.

**Trigger:** two groups share a range, and their callers use the same client name, such as `api`. It can happen by accident.

**Seen:** 3 of 3. After one commit by the other group's certificate, the group's next commit is refused as `superseded`. The error also shows the internal `\0copy` name.

**Control:** holds with different names. It also held once for two groups with unrelated positions.

**Cause:** crates/groups/src/request.rs gives an identity the `Scope` of its copy, not of its group.

**The finder's proposal:** scope own identities by group. The table of clients then has a row for each name and group.

**Elsewhere:** by reading, a refusal tells one tenant another's numbers.

Expected to fail: secure/limited-certificate-stops-another-groups-writer

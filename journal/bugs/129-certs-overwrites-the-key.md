# 129. `certs` overwrote the authority's key

Status: fixed
Found by: a tester who followed other testers' leads

**How it showed.** With `ca.pem` moved to another machine, a second run made a new authority over the only copy of `ca.key`, and exited 0.

**Cause.** Only `ca.pem` was looked for, and an error in looking counted as absence.

**Fix.** A key with no certificate is an error that says what to put back, or what to delete after an interrupted first run.

**Test.** `certs::an_authority_s_key_is_kept_when_its_certificate_was_moved_away` in `crates/cli/tests/cli`. Without the fix the command succeeded.
`secure/certs-overwrites-the-authoritys-key` holds.

**What failed.** Nothing was tried before this.

**Cost.** None.

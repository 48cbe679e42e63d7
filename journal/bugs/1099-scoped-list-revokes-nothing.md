# 1099. A revocation list with a scope revokes nothing, in silence

Status: fixed
Found by: the review of the design, by reading

**How it showed.** A node took a list that named a client's certificate, and went on serving that client. A list from an intermediate with no `cRLSign` shut out everyone beneath it.

**Cause.** The handshake skips a list whose issuing distribution point does not cover the certificate, and a certificate of unknown status passes. Loading checked neither that nor the signer's key usage.

**Fix.** Both kinds of list are refused as they are loaded.

**Test.** Script in CI: secure/scoped-list-revokes-nothing, also with `signer`. 0.4.0 fails both.

**Cost.** An authority that scopes even its full list must issue one without.

**What is left.** An intermediate that only clients present is not known at loading. Its list still shuts them out, loudly.

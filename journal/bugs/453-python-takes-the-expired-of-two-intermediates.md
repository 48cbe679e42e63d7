# 453. Python stops when an intermediate expires that `ca.pem` lists before its renewal

Status: open
Found by: the tester of the last fixes

**How it showed.** An intermediate was renewed with the same name and key, and the new one was appended to `ca.pem`. At the old one's expiry every Python client failed with
"certificate has expired". Nodes and the Rust client went on. With 0.2.0 only new connections failed; since the fix for 447 open ones end too.

**Cause.** Inferred from the effect of the order: Python hands the whole file to gRPC, whose TLS library takes the first issuer of a name, whatever its date.

**What failed.** No fix was tried: it was found after the code was frozen. Left to try: leave expired certificates out of what gRPC is given, as the Rust side does.

Known issue: If `ca.pem` lists an intermediate before its renewal, Python clients stop when the old one expires. Replace the old one, and do not keep both.

Expected to fail: stuck/python-takes-the-expired-of-two-intermediates (race)

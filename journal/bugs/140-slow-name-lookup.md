# 140. With TLS, a silent name server and one restart stopped a partition

Status: fixed
Found by: the tester who tried public bug reports

**How it showed.** Each lookup took 5 s, and no new connection was ever made.

**Cause.** For a custom connector, the 2 s limit on connecting covered the lookup too.

**Fix.** One connector serves with and without TLS. Its limit starts after the lookup, and is shared among the addresses. The handshake has a limit of
its own.

**Test.** `a_slow_lookup_does_not_use_up_the_time_to_connect` fails with the limit put back round the whole connector.
`stuck/slow-name-lookup-stops-a-tls-partition` exits 0.

**Cost.** None known; not measured.

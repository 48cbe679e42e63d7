"""A client with a new `id.client` name should be able to commit, however many names came before it."""

from rig import TMP, call, lines, parse, put, serve, stop, verdict


def commits(name, count):
    return lines(
        {"id": {"client": f"{name}-{n}", "n": 1}, "ops": [put(1, "k", "v")]} for n in range(count)
    )


node, addr = serve(TMP / "store")
saved = call("apply", "--addr", addr, stdin=commits("user", 140_000)).stdout.count('"root"')
print(saved, "of the first 140,000 were saved")
stop(node)
node, addr = serve(TMP / "store")
results = parse(call("apply", "--addr", addr, stdin=commits("new", 1000)).stdout)
print(results[0])
failed = 1000 - sum("root" in result for result in results)
verdict(
    not failed,
    f"after {saved} names and a restart, {failed} of 1000 first commits of new clients fail",
)

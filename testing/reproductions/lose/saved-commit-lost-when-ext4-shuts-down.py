"""A commit that got its receipt should survive, also if ext4 is shut down under the running node
during that commit's sync.

The kernel can then return 0 from `fdatasync` for a block that it drops. It is a race, so this tries
for up to 600 rounds. Needs root.
"""

import random
import shutil
import subprocess
import time

from rig import (
    TMP,
    kill,
    lines,
    mount,
    need,
    next_line,
    parse,
    put,
    run,
    serve,
    spawn,
    system,
    verdict,
    volume,
    within,
)

from harness.disks import shut_down

ROUNDS = 600
image = mount("backing", "-t", "tmpfs", "-o", "size=1g", "none") / "image"
disk = volume("disk", "ext4", "512M", "-b", 4096, image=image)
requests = TMP / "requests"
requests.write_text(lines({"ops": [put(n % 8, "k", str(n))]} for n in range(3000)))

for attempt in range(1, ROUNDS + 1):
    store = disk / f"store-{attempt}"
    node, addr = serve(store, "--shards", 8)
    with requests.open() as text:
        client = spawn(
            "apply",
            "--addr",
            addr,
            "--stop-on-error",
            "--timeout",
            "1s",
            stdin=text,
            stdout=subprocess.PIPE,
        )
    first = next_line(client)
    need(first and "root" in first, f"the first commit failed: {first}")
    time.sleep(random.uniform(0.005, 0.03))
    shut_down(disk)
    time.sleep(0.03)
    kill(node)
    answers = [first, *parse(client.stdout.read().decode())]
    kill(client)
    client.stdout.close()
    node.stdout.close()
    saved = max(answer["seq"] for answer in answers if "root" in answer)
    need(
        within(10, lambda: subprocess.run(["umount", disk], capture_output=True).returncode == 0),
        "the disk stays busy",
    )
    system("mount", "-o", "loop", image, disk)
    reopened = run("apply", "--dir", store, stdin=lines([{"ops": []}]))[0]["root_seq"]
    if reopened < saved:
        verdict(
            False,
            f"round {attempt}: seq {saved} got its receipt, and the store reopened at {reopened}",
        )
    shutil.rmtree(store)
verdict(True, f"{ROUNDS} shutdowns lost no saved commit")

"""A commit that got its receipt should survive, also if ext4 meets an error and turns read-only
(`errors=remount-ro`) during its sync.

There is no crash or shutdown: the node is stopped, and the file system is unmounted, checked and
mounted again. Unlike after a shutdown, reads go on working, so a read after the sync does not
notice. It is a race, so this tries for 100 s. Needs root. `control` leaves the error out.
"""

import os
import random
import shutil
import subprocess
import sys
import time
from pathlib import Path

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

image = mount("backing", "-t", "tmpfs", "-o", "size=1g", "none") / "image"
disk = volume("disk", "ext4", "512M", "-b", 4096, image=image, options="errors=remount-ro")
requests = TMP / "requests"
requests.write_text(lines({"ops": [put(n % 8, "k", str(n))]} for n in range(3000)))
control, attempt = "control" in sys.argv, 0
deadline = time.monotonic() + (30 if control else 100)

while time.monotonic() < deadline:
    attempt += 1
    store = disk / f"store-{attempt}"
    node, addr = serve(store, "--shards", 8)
    device = Path(
        f"/sys/dev/block/{os.major(disk.stat().st_dev)}:{os.minor(disk.stat().st_dev)}"
    ).resolve()
    need(
        (device / "loop/backing_file").read_text().strip() == str(image),
        "that is not this script's device",
    )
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
    if not control:
        Path(f"/sys/fs/ext4/{device.name}/trigger_fs_error").write_text("a test")
    time.sleep(0.03)
    kill(client)
    answers = [first, *parse(client.stdout.read().decode().rpartition("\n")[0])]
    kill(node)
    client.stdout.close()
    node.stdout.close()
    saved = max(answer["seq"] for answer in answers if "root" in answer)
    need(
        within(10, lambda: subprocess.run(["umount", disk], capture_output=True).returncode == 0),
        "umount failed",
    )
    need(
        subprocess.run(["e2fsck", "-p", image], capture_output=True).returncode < 4,
        "the file system needs repair by hand",
    )
    system("mount", "-o", "loop,errors=remount-ro", image, disk)
    reopened = run("apply", "--dir", store, stdin=lines([{"ops": []}]))[0]["root_seq"]
    if reopened < saved:
        verdict(
            False,
            f"round {attempt}: seq {saved} got its receipt, and the store reopened at {reopened}",
        )
    shutil.rmtree(store)
verdict(True, f"{attempt} rounds lost no saved commit")

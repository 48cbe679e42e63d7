"""ext4 mounted with nobarrier never flushes the disk, so a writer should refuse it by default.

The control has barriers. Needs root.
"""

from rig import TMP, call, lines, mount, need, put, system, verdict


def saves(options: str) -> bool:
    image = TMP / f"{options}.img"
    system("mkfs.ext4", "-q", "-O", "has_journal,^fast_commit", image, "256M")
    store = mount(options, "-o", f"loop,{options}", image) / "store"
    request = lines([{"ops": [put(1, "k", "v")]}])
    return not call("apply", "--dir", store, "--shards", 4, stdin=request).returncode


need(saves("barrier"), "the control failed")
saved = saves("nobarrier")
verdict(not saved, f"with nobarrier a commit is {'saved' if saved else 'refused'}")

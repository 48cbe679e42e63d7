"""ext4 mounted with nobarrier never flushes the disk, so a writer should refuse it by default.

The control has barriers. Needs root.
"""

from rig import call, lines, need, put, verdict, volume


def saves(options: str) -> bool:
    disk = volume(options, "ext4", "256M", "-O", "has_journal,^fast_commit", options=options)
    store = disk / "store"
    request = lines([{"ops": [put(1, "k", "v")]}])
    return not call("apply", "--dir", store, "--shards", 4, stdin=request).returncode


need(saves("barrier"), "the control failed")
saved = saves("nobarrier")
verdict(not saved, f"with nobarrier a commit is {'saved' if saved else 'refused'}")

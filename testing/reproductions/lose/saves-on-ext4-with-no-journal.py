"""A node should not say saved on ext4 with no journal, which a power loss can damage.

It makes no power cut, since one can leave a file system that does not mount. Needs root.
"""

from rig import call, lines, parse, put, verdict, volume

store = volume("disk", "ext4", "256M", "-O", "^has_journal") / "store"
done = call("apply", "--dir", store, stdin=lines([{"ops": [put(1, "k", "v")]}]))
is_saved = any("root" in answer for answer in parse(done.stdout))
verdict(not is_saved, f"the commit was {'saved' if is_saved else 'not saved'}: {done.stderr}")

#!/usr/bin/env python3
"""Writes README.md, the index of the bugs by area. Run it after adding an entry.

A bug goes to the first area whose words its file's name has, or else its title, or else its text.
"""

import re
from pathlib import Path

AREAS = {
    "Backups and restores": r"backups?|backs|restor\w+|prun\w+|rekey|s3|schedules?|drills?|packs?",
    "Erasure": r"eras\w+|purged?s?",
    "Letters": r"letters?|outbox|relay|mail",
    "Retention, timers and holds": r"expir\w+|ages?|retention|rules?|timers?|dates?|uptime|legal",
    "Certificates and audit": r"certificates?|certs|intermediates?|authority\w*|revo\w+|audit|tls",
    "Forced recoveries and old disks": r"recover\w*|recreat\w+|survivors?|confirm\w*|epochs?"
    r"|old disks?|salvage|rollback|rolled|standby",
    "Dumps and loads": r"dumps?|load|loaded|loaders",
    "Feeds and observers": r"feeds?|watch|observers?|snapshots?|since|cursor|pins?|readers?",
    "Moves and retirement": r"mov\w+|retir\w+|reviv\w+|seal\w*|ranges?|balancing",
    "Retries": r"retr(y|ies)|identity|identities|receipts?|resent|conflicts?|refused|unknown|born",
    "Clients and the gateway": r"python\w*|typescript|rust|clients?|gateway|async|apply|fork\w*",
    "Upgrades": r"upgrad\w+|release|older|0 \d 0",
    "The cluster's control": r"init|catalogues?|maps?|spares?|replace\w*|grow\w+|partitions?"
    r"|status|drain|alerts?|cluster|controller\w*",
    "Replication": r"leaders?|lead|followers?|elections?|voters?|votes?|members?|learner|fetch"
    r"|replay\w*|replicas?|catch\w*|demot\w+",
    "Memory and overload": r"memory|overload|bursts?|budget|flood\w*|starves?",
    "The network": r"connections?|links?|lookups?|dial|tcp|streams?|proxy\w*|network|address\w*",
    "The store and its disk": r"disks?|damage\w*|logs?|sync\w*|flush\w*|shards?|stores?|roots?|ext4"
    r"|appends?|commits?|scans?|puts?|deletes?|history|tables?|crash\w*|restarts?|files?|keys?",
}
HEAD = """# The bugs, by area

[index.py](index.py) writes this page. It sorts by the words of each entry,
so a bug that touches two areas stands under only one.
[Known issues](../../docs/known-issues.md) lists those that are still open.
"""


def area_of(name: str, text: str) -> str:
    for words in (name.replace("-", " "), text.partition("\n")[0], text):
        for area, pattern in AREAS.items():
            if re.search(rf"\b({pattern})\b", words, re.IGNORECASE):
                return area
    raise ValueError(f"{name} fits no area")


def main() -> None:
    folder = Path(__file__).parent
    lines: dict[str, list[str]] = {area: [] for area in AREAS}
    for entry in sorted(folder.glob("[0-9]*.md"), key=lambda it: int(it.name.split("-")[0])):
        text = entry.read_text()
        number = int(entry.name.split("-")[0])
        title = re.sub(r"^# (Bug )?\d+[.:] ", "", text.partition("\n")[0])
        lines[area_of(entry.stem, text)].append(f"- [{number}]({entry.name}) {title}\n")
    sections = (f"\n## {area} ({len(it)})\n\n{''.join(it)}" for area, it in lines.items())
    (folder / "README.md").write_text(HEAD + "".join(sections))


if __name__ == "__main__":
    main()

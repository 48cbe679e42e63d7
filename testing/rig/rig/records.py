"""Files of JSON lines, which a power cut may end in the middle of a line."""

import contextlib
import json
from pathlib import Path
from typing import Any

Record = dict[str, Any]


class Recorder:
    """Appends to one file."""

    def __init__(self, path: Path) -> None:
        self._file = path.open("a", buffering=1)
        self._file.write("\n")

    def write(self, **record: object) -> None:
        """Append one record, at once."""
        self._file.write(json.dumps(record, separators=(",", ":")) + "\n")


def read(path: Path) -> list[Record]:
    """Give the whole records of a file."""
    records = []
    for line in path.read_text().splitlines():
        with contextlib.suppress(json.JSONDecodeError):
            records.append(json.loads(line))
    return records

"""Searches through the command line."""

import json
import subprocess
import sys
from pathlib import Path

from corrow import Snapshot

from bench.harness.selection import Search


def search_by_command(
    config: Path, snapshot: Snapshot, search: Search, *options: str, command: str = "search"
) -> str:
    """What the command prints. The search file goes beside `config`."""
    file = config.with_name("search.json")
    file.write_text(json.dumps(search))
    whence = ["--config", str(config), "--dataset", snapshot.db.dataset, "--snapshot", snapshot.id]
    return subprocess.check_output(
        [sys.executable, "-m", "corrow", command, file, *whence, *options], text=True
    )

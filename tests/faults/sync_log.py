"""What a power cut leaves of a node's files, worked out from the shim's log.

A line is `write START END INODE PATH`, or the same with `direct` for a write past the kernel's cache, or with
`found` for what a file held at the start. Or it is `sync LOGGED SIZE INODE PATH`, which covers the writes in
the log's first LOGGED bytes. A direct write needs a sync too, since it may wait in the disk's own cache.
"""

from collections import defaultdict
from dataclasses import dataclass, field


@dataclass
class History:
    size: int = 0  # At the last sync.
    safe: list = field(default_factory=list)  # Each a start and an end.
    unsynced: list = field(default_factory=list)  # Each with the end of its line in the log too.

    def sync(self, logged, size):
        self.size = max(self.size, size)
        self.safe += [(start, end) for start, end, line in self.unsynced if line <= logged]
        self.unsynced = [write for write in self.unsynced if write[2] > logged]

    def lost(self):
        """A fragment's bytes never change, so a second write over synced ones loses nothing."""
        for start, end, _ in self.unsynced:
            for safe_start, safe_end in [*sorted(self.safe), (end, end)]:
                if start < min(safe_start, end):
                    yield start, min(safe_start, end)
                start = max(start, safe_end)


def identity(inode, path):
    """It outlasts a rename. The inode alone would not do: a new file often gets that of a deleted one."""
    return int(inode), *str(path).removesuffix(".part").split("/")[-2:]


class SyncLog:
    def __init__(self, path):
        self.path = path

    def begin(self, files):
        """Takes all that `files` hold as synced."""
        with self.path.open("w") as log:
            for path in files:
                inode, size = path.stat().st_ino, path.stat().st_size
                print("found", 0, size, inode, path, file=log)

    def lines(self):
        """Each starts with the place of its end. A kill may have left the last one unfinished."""
        place = 0
        for line in self.path.read_bytes().split(b"\n")[:-1]:
            place += len(line) + 1
            what, first, second, inode, path = line.decode().split(" ", 4)
            yield place, what, int(first), int(second), identity(inode, path)

    def direct_bytes(self):
        return sum(end - start for _, what, start, end, _ in self.lines() if what == "direct")

    def drop_unsynced(self, files):
        """Zeroes what was not synced, and shortens each file to its size at its last sync."""
        histories = defaultdict(History)
        for place, what, first, second, file in self.lines():
            if what == "found":
                histories[file] = History(second, [(first, second)])
            elif what == "sync":
                histories[file].sync(first, second)
            else:
                histories[file].unsynced.append((first, second, place))
        for path in files:
            history, size = histories[identity(path.stat().st_ino, path)], path.stat().st_size
            with path.open("r+b") as file:
                for start, end in history.lost():
                    file.seek(start)
                    file.write(bytes(end - start))
                file.truncate(min(size, history.size))

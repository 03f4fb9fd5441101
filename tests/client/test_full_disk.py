"""A file that the client can't finish is an error of Corrow's, and leaves nothing behind."""

import os
import subprocess
import sys

from tests.client.samples import SEARCH, events

# In a process of its own, since the limit holds for all its files.
SCRIPT = """
import os, resource, sys
import corrow

result = corrow.read_result("whole.parquet", corrow.connect(dataset=sys.argv[1]))
calls = [(result.save, "parquet arrow root csv"), (result.save_records, "parquet arrow root")]
_, unlimited = resource.getrlimit(resource.RLIMIT_FSIZE)
for call, suffixes in [*calls, (result.plot, "pdf")]:
    for path in (f"a.{suffix}" for suffix in suffixes.split()):
        call(path)
        size = os.path.getsize(path)
        for name in set(os.listdir()) - {"whole.parquet"}:
            os.unlink(name)
        for room in (10, size // 2):
            resource.setrlimit(resource.RLIMIT_FSIZE, (room, unlimited))
            try:
                call(path)
            except corrow.Error as error:
                print(str(error).startswith(f"can't write {path}"), *os.listdir())
            finally:
                resource.setrlimit(resource.RLIMIT_FSIZE, (unlimited, unlimited))
"""


def test_no_format_leaves_a_partial_file_or_a_foreign_error(db, cluster, tmp_path):
    db.load(events(pairs=100)).save(tmp_path / "whole.parquet", **SEARCH)
    done = subprocess.run(
        [sys.executable, "-c", SCRIPT, db.dataset],
        env=os.environ | {"CORROW_CONFIG": str(cluster.config)},
        cwd=tmp_path,
        capture_output=True,
        text=True,
    )
    assert done.stdout == "True whole.parquet\n" * 16, done.stderr

"""`corrow watch RESULT` repeats a saved search on new events."""

import json
import os
import select
import subprocess
import sys

from corrow.times import iso

from tests.friends.events import events, scores


def test_it_follows_the_friends_beyond_the_saved_snapshots(cluster, db, mine, tmp_path):
    first = db.load(events(1))
    friend = mine.add_columns(scores(1, [0], psd=1.0), of=first)
    first.save(tmp_path / "a.parquet", prompt="psd > 0.5", friends=[friend])
    mine.add_columns(scores(2, [10], psd=1.0), of=db.load(events(2)))
    words = ["--dataset", db.dataset, "watch", tmp_path / "a.parquet", "--since", iso(first.watermark)]
    with subprocess.Popen(
        [sys.executable, "-m", "corrow", *words],
        env=os.environ | {"CORROW_CONFIG": str(cluster.config)},
        stdout=subprocess.PIPE,
    ) as watch:
        try:
            assert select.select([watch.stdout], [], [], 60)[0]
            assert json.loads(watch.stdout.readline())["prompt_event"] == 10
        finally:
            watch.kill()

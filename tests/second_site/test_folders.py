"""Exports in folders of any name, and on servers."""

import threading
import time
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer

import corrow
import fsspec
import pytest
from fsspec.implementations.memory import MemoryFileSystem

from tests.second_site.test_second_site import events


class OneConnection(MemoryFileSystem):
    """As FTP's, it takes one call at a time."""

    protocol = "single"

    def __init__(self, **options):
        super().__init__(**options)
        self.busy = threading.RLock()

    @classmethod
    def _strip_protocol(cls, path):
        return super()._strip_protocol(path.removeprefix("single://"))

    def cat_file(self, *arguments, **options):
        assert self.busy.acquire(blocking=False), "two threads share the connection"
        try:
            time.sleep(0.02)
            return super().cat_file(*arguments, **options)
        finally:
            self.busy.release()


class Unlisted(SimpleHTTPRequestHandler):
    def list_directory(self, _):
        self.send_error(403)


fsspec.register_implementation("single", OneConnection)


@pytest.mark.parametrize(
    "place", ["{}/dr[2024]", "memory://{}/dr[2024]", "single://{}", "filecache::memory://{}"]
)
def test_a_folder_is_taken_as_it_is_named(db, tmp_path, place):
    db.load([events(run) for run in range(1, 7)]).tag("first")
    db.export(place := place.format(tmp_path / db.dataset))
    assert db.export(place)["files"] == 0
    copy = db._for_dataset(f"{db.dataset}.copy")
    assert copy.import_from(place)["complete"]
    assert copy.snapshot("first").count() == 360


def test_a_web_server_that_lists_no_folders(db, tmp_path):
    db.load(events(1))
    db.export(tmp_path)
    copy = db._for_dataset(f"{db.dataset}.copy")
    with ThreadingHTTPServer(("127.0.0.1", 0), partial(Unlisted, directory=tmp_path)) as server:
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        url = f"http://ana:secret@127.0.0.1:{server.server_port}"
        try:
            with pytest.raises(corrow.InputError, match=r"ana:\*\*\*@.* is missing.*--name"):
                copy.import_from(url)
            assert copy.import_from(url, name=db.dataset)["complete"]
        finally:
            server.shutdown()

"""What clients sent and got back: a folder with `history.jsonl` and the tables that its lines name.

A line is one call: `op`, `start`, `end` (seconds on one clock), `request`, and `answer` or `error`.
Raw records are kept as digests.
"""

import hashlib
import json
import threading
import time
from concurrent.futures import Future
from contextlib import ExitStack, contextmanager
from functools import cache
from pathlib import Path

import pyarrow as pa


def digest(data):
    return hashlib.blake2b(data, digest_size=12).hexdigest()


class Recorder:
    """Safe to use from many threads."""

    def __init__(self, directory):
        self.directory = Path(directory)
        (self.directory / "tables").mkdir(parents=True)
        self.lock = threading.Lock()

    def table(self, table):
        """Saves a table, and returns its name."""
        if "raw" in table.column_names:
            digests = [None if raw is None else digest(raw) for raw in table["raw"].to_pylist()]
            table = table.drop_columns("raw").append_column("raw", pa.array(digests, pa.string()))
        sink = pa.BufferOutputStream()
        with pa.ipc.new_stream(sink, table.schema, options=pa.ipc.IpcWriteOptions(compression="lz4")) as out:
            out.write_table(table.combine_chunks())
        data = sink.getvalue().to_pybytes()
        name = digest(data)
        with self.lock:
            (self.directory / "tables" / name).write_bytes(data)
        return name

    @contextmanager
    def call(self, op, **request):
        """Yields the answer, for the caller to fill in. An exception is recorded, and passed on."""
        line = {"op": op, "request": request, "start": time.monotonic(), "clock": time.time()}
        answer = {}
        try:
            yield answer
            line["answer"] = answer
        except Exception as error:
            line["error"] = {"kind": type(error).__name__, "message": str(error)}
            raise
        finally:
            line["end"] = time.monotonic()
            with self.lock, (self.directory / "history.jsonl").open("a") as history:
                print(json.dumps(line), file=history)

    def call_ahead(self, op, begin, describe, **request):
        """For a call whose `begin` returns a future. Returns one that is done once the line is written."""
        line, recorded = ExitStack(), Future()
        answer = line.enter_context(self.call(op, **request))

        def finish(result):
            try:
                with line:
                    answer.update(describe(result()))
                recorded.set_result(answer)
            except Exception as error:
                recorded.set_exception(error)

        try:
            begin().add_done_callback(lambda future: finish(future.result))
        except Exception as error:
            failed = Future()
            failed.set_exception(error)
            finish(failed.result)
        return recorded


class Record:
    def __init__(self, directory):
        directory = Path(directory)
        lines = (directory / "history.jsonl").read_text().splitlines()
        self.calls = [json.loads(line) | {"line": number} for number, line in enumerate(lines, 1)]
        self.calls.sort(key=lambda call: call["start"])
        self.table = cache(
            lambda name: pa.ipc.open_stream((directory / "tables" / name).read_bytes()).read_all()
        )

    def sent(self, *ops):
        return [call for call in self.calls if call["op"] in ops]

    def answered(self, *ops):
        return [call for call in self.sent(*ops) if "answer" in call]

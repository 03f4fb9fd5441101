"""The search and snapshot that a result came from."""

import json
from dataclasses import dataclass

from corrow.errors import InputError
from corrow.wire import Json, encode

ORIGIN_KEY = "corrow"
_ORIGIN_FORMAT = 1


@dataclass(frozen=True)
class Origin:
    """What a saved result needs to be made again. docs/files.md gives its JSON."""

    dataset: str
    snapshot: str
    search: Json
    watermark: int
    final_until: int | None

    def to_json(self) -> str:
        return encode({"format": _ORIGIN_FORMAT, **vars(self)}).decode()

    @staticmethod
    def from_json(text: str | bytes) -> "Origin":
        fields = json.loads(text)
        if fields["format"] > _ORIGIN_FORMAT:
            raise InputError("a later version of Corrow saved this result: upgrade the client")
        return Origin(**{name: fields[name] for name in Origin.__dataclass_fields__})

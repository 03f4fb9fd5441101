"""client.toml: where a cluster is, and who is asking."""

import os
from dataclasses import asdict, dataclass, field
from pathlib import Path

from corrow.atomic import PRIVATE, PathLike
from corrow.errors import InputError
from corrow.raw_roots import checked_roots
from corrow.text_files import read_toml, write_toml


@dataclass(frozen=True)
class Config:
    nodes: list[str]
    token: str = field(repr=False)
    authority: str = field(repr=False)
    raw_roots: dict[str, str] = field(default_factory=dict, repr=False)

    @staticmethod
    def find(path: PathLike | None = None) -> Path:
        """`path` is the file, or the folder that holds client.toml; by default $CORROW_CONFIG."""
        path = path or os.environ.get("CORROW_CONFIG")
        if not path:
            raise InputError(
                "no cluster named: give the path of its client.toml (--config), or set CORROW_CONFIG"
            )
        return Path(path, "client.toml") if Path(path).is_dir() else Path(path)

    @staticmethod
    def read(path: PathLike | None = None) -> "Config":
        """Reads the file that `find` gives."""
        path = Config.find(path)
        match content := read_toml(path):
            case {"nodes": [_, *_] as nodes, "token": str(token), "authority": str(authority)}:
                if not (token.isascii() and token.isprintable()):
                    raise InputError(f"{path}: the token is damaged")
                roots = checked_roots(content.get("raw_roots", {}), path.parent)
                return Config([str(node) for node in nodes], token, authority, roots)
        raise InputError(f"{path} is not a client.toml: it needs the keys nodes, token and authority")

    def write(self, path: PathLike) -> None:
        write_toml(path, {key: value for key, value in asdict(self).items() if value != {}}, PRIVATE)


def new_token() -> str:
    return os.urandom(32).hex()

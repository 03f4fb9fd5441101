"""Libraries that only some users install."""

from importlib import import_module
from typing import Any

from corrow.errors import Error


def require(module: str, extra: str) -> Any:
    try:
        return import_module(module)
    except ModuleNotFoundError as error:
        raise Error(f"this needs {error.name}: pip install 'corrow[{extra}]'") from None

"""Errors that name the columns at fault, and say how to go on without them."""

from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import contextmanager
from typing import TypeVar

from corrow.errors import InputError
from corrow.sources.source import identifier

_Read = TypeVar("_Read")
_MOST_CAUSES = 12
_LONGEST_CAUSE = 240


class ColumnsError(InputError):
    """Without the columns that it names, reading could go on."""

    causes: Mapping[str, str]
    advice: str


def refusal(causes: Mapping[str, str], advice: str = "") -> ColumnsError:
    """`causes` are by column."""
    lines = [f"  {name!r}: {cause}" for name, cause in causes.items()]
    if len(lines) > _MOST_CAUSES:
        lines[_MOST_CAUSES:] = [f"  and {len(lines) - _MOST_CAUSES} more"]
    names = list(map(identifier, causes))
    error = ColumnsError(
        "\n".join(
            [
                f"can't load {'this column' if len(names) == 1 else 'these columns'}:",
                *lines,
                f"To leave that out, give --skip {','.join(names)} (in Python, skip={names}).{advice}",
            ]
        )
    )
    error.causes, error.advice = causes, advice
    return error


def cause_of(error: Exception) -> str:
    """In one line. The libraries raise all kinds of errors, some with pages of advice for programmers."""
    if isinstance(error, InputError):
        return str(error)
    text = " ".join(" ".join(str(error).strip().split("\n\n")[:2]).split()) or type(error).__name__
    return text if len(text) <= _LONGEST_CAUSE else f"{text[:_LONGEST_CAUSE]}..."


def try_each(names: Iterable[str], read: Callable[[str], _Read]) -> tuple[dict[str, _Read], dict[str, str]]:
    """What `read` gives for each column, and for those where it fails, the cause."""
    done, causes = {}, {}
    for name in names:
        try:
            done[name] = read(name)
        except MemoryError:
            raise
        except Exception as error:
            causes[name] = cause_of(error)
    return done, causes


@contextmanager
def reading_column(name: str) -> Iterator[None]:
    try:
        yield
    except MemoryError:
        raise
    except Exception as error:
        raise refusal({name: cause_of(error)}) from error


@contextmanager
def reading_together(names: Iterable[str], read_alone: Callable[[str], object]) -> Iterator[None]:
    """If the block fails, each column is read alone to find those at fault."""
    try:
        yield
    except MemoryError:
        raise
    except Exception as error:
        if causes := try_each(names, lambda name: read_alone(name) is None)[1]:
            raise refusal(causes) from error
        raise

"""The precision of times from floats that reach the cluster in a wider type, where they would look finer."""

import math

import numpy as np
import pyarrow as pa

from corrow.errors import InputError
from corrow.sources.source import ReadOptions
from corrow.sources.terms import Sum, follow


def refuse_coarse(name: str, floats: pa.Array, options: ReadOptions, accepted: int) -> None:
    """If one step of these floats moves `time` by over 1 ns, and over `accepted`."""
    sums = follow(options.time_inputs(), options.assignments(), None).get("time", ())
    if any(_is_unknown_clock(name, terms) for terms in sums):
        raise InputError(
            f"`time` comes from {name!r}, which is a {floats.type}, by steps that may make it any coarser: "
            "make it by sums and constant factors alone"
        )
    step = math.ceil(max((_largest_step(name, floats, terms) for terms in sums), default=0))
    if step > max(accepted, 1):
        raise InputError(
            f"`time` comes from floats that step by up to {step} ns, so closer events can't be told apart. "
            f"Make it from integers or decimals, or accept that precision with --time-step '{step} ns' "
            f"(in Python or a request, time_step={step})"
        )


def _is_unknown_clock(name: str, terms: Sum) -> bool:
    """Its scale can't be followed, and it is no correction to another column's time."""
    read = [term for term in terms if term.columns]
    return all(name in dict(term.columns) for term in read) and any(
        term.varies or len(dict(term.columns)) > 1 for term in read
    )


def _largest_step(name: str, floats: pa.Array, terms: Sum) -> float:
    """A factor that is no constant counts as 1."""
    values = floats.to_numpy(zero_copy_only=False)
    kind, sizes = np.finfo(values.dtype), np.abs(values[np.isfinite(values)]).astype(float)
    spacings = np.ldexp(float(kind.eps), np.frexp(np.maximum(sizes, kind.smallest_normal))[1] - 1)
    steps = np.zeros(len(sizes))
    with np.errstate(all="ignore"):
        for term in terms:
            power = float(sum(own for column, own in term.columns if column == name))
            if power and not term.inner and (power == 1 or not term.varies):
                slopes = abs(float(term.scale)) * sizes ** (power - 1)
                # A value that no time can hold is masked by the steps, or else refused by the cluster.
                steps += np.where(slopes * sizes < 2.0**63, abs(power) * slopes * spacings, 0)
    return float(steps.max(initial=0))

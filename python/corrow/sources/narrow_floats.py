"""The precision of times from floats that reach the cluster in a wider type, where they would look finer."""

import math

import numpy as np
import pyarrow as pa

from corrow.errors import InputError
from corrow.sources.source import ReadOptions
from corrow.sources.terms import follow


def refuse_coarse(name: str, floats: pa.Array, options: ReadOptions, accepted: int) -> None:
    """If one step of these floats moves `time` by over 1 ns, and over `accepted`."""
    sums = follow([name], options.assignments(), None).get("time", ())
    own = [[term for term in terms if term.columns] for terms in sums]
    if any(term.varies or [power for _, power in term.columns] != [1] for terms in own for term in terms):
        raise InputError(
            f"`time` comes from {name!r}, which is a {floats.type}, by steps that may make it any coarser: "
            "make it by sums and constant factors alone"
        )
    sizes = np.abs(floats.to_numpy(zero_copy_only=False))
    largest, kind = sizes[np.isfinite(sizes)].max(initial=0), np.finfo(sizes.dtype)
    spacing = math.ldexp(float(kind.eps), math.frexp(max(largest, kind.smallest_normal))[1] - 1)
    step = math.ceil(spacing * max((sum(abs(term.scale) for term in terms) for terms in own), default=0))
    if step > max(accepted, 1):
        raise InputError(
            f"`time` comes from floats that step by up to {step} ns, so closer events can't be told apart. "
            f"Make it from integers or decimals, or accept that precision with --time-step '{step} ns' "
            f"(in Python or a request, time_step={step})"
        )

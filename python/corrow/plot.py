"""A first look at a result."""

import math
from io import BytesIO
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from corrow.atomic import PathLike, replacing
from corrow.display import caption
from corrow.errors import InputError
from corrow.extras import require
from corrow.origin import Origin

_FAR = 20  # Times the 90th percentile. A few muons beyond it would leave one bin for all the rest.
_TIME_UNITS = {"ns": 1.0, "µs": 1e3, "ms": 1e6, "s": 1e9}
# Each column's label and units, with the size of each in the column's own.
_PANELS = {
    "prompt_energy": ("Prompt energy", {"MeV": 1.0}),
    "delayed_energy": ("Delayed energy", {"MeV": 1.0}),
    "dt": ("Time from prompt to delayed", _TIME_UNITS),
    "distance": ("Distance", {"mm": 1.0, "m": 1e3}),
}


def plot(table: pa.Table, origin: Origin, path: PathLike | None) -> Any:
    """Without `path` the figure belongs to pyplot, so that a notebook or `plt.show()` displays it."""
    names = [name for name in _PANELS if name in table.column_names]
    names = [name for name in names if not len(table) or np.isfinite(table[name].to_numpy()).any()]
    if not names:
        raise InputError(f"the result has no values to plot in any of the columns {', '.join(_PANELS)}")
    columns = min(len(names), 2)
    rows = math.ceil(len(names) / columns)
    make = (
        require("matplotlib.figure", "plot").Figure if path else require("matplotlib.pyplot", "plot").figure
    )
    figure = make(figsize=(max(4.5 * columns, 7), 3.1 * rows + 0.3), layout="constrained")
    figure.suptitle(caption(table, origin), fontsize="medium")
    for index, name in enumerate(names, 1):
        axes = figure.add_subplot(rows, columns, index)
        _draw(axes, table[name].to_numpy().astype(np.float64), *_PANELS[name])
        axes.set_ylabel("Pairs per bin" if "delayed" in origin.members else "Events per bin")
    if path:
        kind = Path(path).suffix.lower().lstrip(".")
        if kind not in figure.canvas.get_supported_filetypes():
            raise InputError(
                f"can't tell the format of {path} from its name: it should end in .png, .pdf or .svg"
            )
        with replacing(path) as draft:
            figure.savefig(image := BytesIO(), format=kind, dpi=110)  # Its PDF writer hides a full disk.
            draft.write_bytes(image.getvalue())
    return figure


def _draw(axes: Any, values: NDArray[np.float64], label: str, units: dict[str, float]) -> None:
    finite = values[np.isfinite(values)]
    bulk = np.quantile(finite, 0.9, method="higher") if len(finite) else 0
    shown = finite[finite <= _FAR * bulk] if bulk > 0 else finite
    largest = np.abs(shown).max(initial=0)
    unit = max(
        (unit for unit in units if units[unit] <= largest), key=units.__getitem__, default=next(iter(units))
    )
    bins = int(np.clip(1.5 * math.sqrt(len(shown)), 10, 100))
    counts, edges = np.histogram(shown / units[unit], bins)
    axes.stairs(counts, edges, fill=True, facecolor="#cfe0f1", edgecolor="#1f5fa0", linewidth=1.2)
    axes.set_xlabel(f"{label} [{unit}]")
    axes.set_ylim(0, 1.1 * max(counts.max(), 1))
    axes.locator_params(axis="x", nbins=6)
    axes.locator_params(axis="y", integer=True)
    axes.spines[["top", "right"]].set_visible(False)
    hidden = {
        f"above {_FAR * bulk / units[unit]:.3g} {unit}": len(finite) - len(shown),
        "NaN": len(values) - len(finite),
    }
    if counted := [f"{count:,} {what}" for what, count in hidden.items() if count]:
        axes.set_title(f"{' and '.join(counted)} not shown", loc="right", fontsize="small")

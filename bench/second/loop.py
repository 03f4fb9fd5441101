"""The peer: each search as a C++ loop of its own, over columns in memory."""

import ctypes
import re
import subprocess
import time
from pathlib import Path

import numpy as np

from bench.second.readout import Columns
from bench.second.search import Search, Veto, all_of

_SHORT_NS = 5_000_000  # Within this reach the loop looks at neighbours. Beyond it, it keeps a list.
_FLAGS = ("-std=c++23", "-O3", "-march=native", "-ffp-contract=off", "-fno-math-errno", "-shared", "-fPIC")


class Loop:
    def __init__(self, search: Search, columns: Columns, library: Path) -> None:
        self._search = search
        source = _Writer(search, columns).source()
        command = ["g++", *_FLAGS, f"-I{Path(__file__).parent}", "-xc++", "-", f"-o{library}"]
        subprocess.run(command, input=source, text=True, check=True)
        self._count = ctypes.CDLL(str(library)).Count
        self._count.restype = ctypes.c_int64

    def run(self, columns: Columns) -> tuple[int, float]:
        """The count, and the CPU seconds that it took."""
        since = self._search.times[0] - _behind(self._search) if self._search.times else 0
        first = int(np.searchsorted(columns["time"], since))
        pointers = (ctypes.c_void_p * len(columns))(
            *(array[first:].ctypes.data for array in columns.values())
        )
        start = time.thread_time()
        count = self._count(pointers, ctypes.c_uint32(len(columns["time"]) - first))
        return count, time.thread_time() - start


def _behind(search: Search) -> int:
    """How far before a member the search can look."""
    neutron = search.neutron[1][1] if search.neutron else 0
    return search.window[1] + max((-veto.window[0] for veto in search.vetoes), default=0) + neutron


class _Writer:
    """In the C++, `p` and `d` are the rows of a pair, `m` of either member, and `k` of any event."""

    def __init__(self, search: Search, columns: Columns) -> None:
        self._search = search
        self._columns = columns
        self._finders: dict[str, str] = {}  # Their declarations, by name.
        self._lists: dict[str, str] = {}  # The cut that fills each list, by name.
        if search.neutron:
            self._finder("muons", "muon", listed=True)

    def source(self) -> str:
        search = self._search
        prompt = all_of(search.prompt, f"time >= {search.times[0]}" if search.times else "")
        passes = " && ".join(self._passes(place, veto) for place, veto in enumerate(search.vetoes)) or "true"
        if search.delayed:
            cut, visit = self._pairs(prompt, passes)
        else:
            cut, visit = prompt, f"[&](Row p) {{ const Row d = p; count += {passes}; }}"
        ahead = (search.window[1] if search.rare_prompts else 0) + max(
            (veto.window[1] for veto in search.vetoes), default=0
        )
        pointers = (
            f"const auto* c_{name} = static_cast<const {_c_type(array.dtype.name)}*>(columns[{place}]);"
            for place, (name, array) in enumerate(self._columns.items())
        )
        notes = (f"if ({cut}) {name}.Add(c_time[k], k);" for name, cut in self._lists.items())
        return f"""
            #include "loop.h"
            using namespace second;
            extern "C" [[gnu::flatten]] int64_t Count(const void* const* columns, Row size) {{
              {" ".join(pointers)}
              const Events events{{c_time, size}};
              {" ".join(self._finders.values())}
              int64_t count = 0;
              Sweep(events, {_behind(search)}, {ahead}, [&](Row k) {{ {" ".join(notes)} }},
                    [&](Row k) {{ return {self._cpp(cut)}; }}, {", ".join([visit, *self._lists])});
              return count;
            }}"""

    def _pairs(self, prompt: str, passes: str) -> tuple[str, str]:
        """The cut on the member that the loop starts from, and what it does with each."""
        search = self._search
        start, end = search.window
        if search.rare_prompts:
            first, other, cut, partner = "p", "d", prompt, search.delayed
        else:
            first, other, cut, partner, start, end = "d", "p", search.delayed, prompt, -end, -start
        listed = search.window[1] > _SHORT_NS
        partners = self._finder("partners", partner, listed)
        # In a burst it gives up on a member with two vetoing neighbours, since only one can be its partner.
        # It looks for them before a long window, and otherwise once a pair has been vetoed.
        crowded = " || ".join(
            f"(hits = 0, veto{place}.Any({first}, c_time[{first}] + {veto.window[0]}, "
            f"c_time[{first}] + {veto.window[1]}, [&](Row k) {{ return k != {first} && ++hits == 2; }}))"
            for place, veto in enumerate(search.vetoes)
            if veto.around != "prompt" and not veto.where and not veto.wanted
        )
        visit = f"""[&](Row {first}) {{
          const auto crowded = [&] {{ int hits; return {crowded or "false"}; }};
          if ({int(listed)} && crowded()) return;
          {partners}.Any({first}, c_time[{first}] + {start}, c_time[{first}] + {end}, [&](Row {other}) {{
            if (p >= d || !({self._cpp(search.where or "true")})) return false;
            if (!({passes})) return crowded();
            ++count;
            return false;
          }});
        }}"""
        return cut, visit

    def _passes(self, place: int, veto: Veto) -> str:
        start, end = veto.window
        finder = self._finder(f"veto{place}", veto.events, listed=-start > _SHORT_NS)
        ends = {"prompt": ["pp"], "either": ["pp", "dd"], "span": ["pd"]}[veto.around]
        hit = " || ".join(
            f"{finder}.Any({first}, c_time[{first}] + {start}, c_time[{last}] + {end}, "
            f"[&, m = {first}](Row k) {{ return k != p && k != d && ({self._cpp(veto.where or 'true')}); }})"
            for first, last in map(list, ends)
        )
        return f"({hit})" if veto.wanted else f"!({hit})"

    def _finder(self, name: str, cut: str, listed: bool) -> str:
        if listed:
            self._finders[name] = f"List {name};"
            self._lists[name] = self._cpp(cut)
        else:
            self._finders[name] = f"Neighbours {name}{{events, [&](Row k) {{ return {self._cpp(cut)}; }}}};"
        return name

    def _cpp(self, expression: str) -> str:
        def at(row: str) -> str:
            return f"Vector(c_x[{row}], c_y[{row}], c_z[{row}])"

        words = {
            "mm": "",
            "r": f"{at('k')}.Length()",
            "distance": f"({at('d')} - {at('p')}).Length()",
            "distance(member)": f"({at('k')} - {at('m')}).Length()",
            "line_distance(member, x, y, z, track_u, track_v, track_w)": (
                f"LineDistance({at('m')} - {at('k')}, Vector(c_track_u[k], c_track_v[k], c_track_w[k]))"
            ),
        }
        for prefix, row in {"": "k", "prompt.": "p", "delayed.": "d", "member.": "m"}.items():
            words |= {prefix + name: f"c_{name}[{row}]" for name in self._columns}

        def translate(match: re.Match[str]) -> str:
            word = match[0]
            if word == "neutron" and self._search.neutron:
                cut, (least, most) = self._search.neutron
                return f"(muons.Precedes(c_time[k], {least}, {most}) and {self._cpp(cut)})"
            if word in self._search.classes:
                return f"({self._cpp(self._search.classes[word])})"
            return words.get(word, word)

        return re.sub(r"\b[a-z_][\w.]*(\(.*?\))?", translate, expression)


def _c_type(dtype: str) -> str:
    return {"float32": "float", "float64": "double"}.get(dtype, f"{dtype}_t")

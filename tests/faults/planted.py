"""Shows that the checker catches bugs, by planting each in a scratch copy of the sources."""

import os
import shutil
import subprocess
from dataclasses import dataclass
from pathlib import Path
from unittest import mock

from . import schedule
from .checker import ATOMIC, DURABLE, EXACT, Violation

ROOT = Path(__file__).parents[2]


@dataclass
class Bug:
    file: str
    before: str  # The bug goes in before this text, or in its place.
    code: str
    promise: int  # The one that the checker must find broken.
    kinds: list[str]  # The faults that bring it out.
    replaces: bool = False
    large: bool = False


BUGS = {
    "acknowledges_before_the_sync": Bug(
        "src/store/fragment_store.cc",
        "sync([&] { file.sync(); });",
        """std::thread([late = files_.open(path_of(id, false))] {
             std::this_thread::sleep_for(1s);
             late->sync();
           }).detach();""",
        DURABLE,
        ["power_cut"],
        replaces=True,
    ),
    "drops_edge_pairs": Bug(
        "src/search/scan.cc",
        "const auto rest =",
        "if (segment_ && role_ == Plan::kDelayedRole) return false;",
        EXACT,
        ["clock_jump"],
    ),
    "counts_a_retried_page_twice": Bug(
        "src/gateway/ledger.cc",
        "auto table = std::make_shared<const Table>(std::move(reply.rows));",
        "if (!asked[0]->tried.empty()) add(tally_, reply.tally);",
        EXACT,
        ["kill", "isolate"],
    ),
    "tears_a_swap": Bug(
        "src/dataset/timelines.cc",
        "// A run without rows borrows",
        """if (const auto* old = known ? (*known)->table->find(entry.id.run) : nullptr) {
             for (const SegmentInfo& stored : segments_of(view, old->id) | std::views::take(1)) {
               const auto whole = timeline.segments;
               timeline.segments = whole.first(first_segment);
               for (Timeline::Segment segment : whole | std::views::drop(first_segment)) {
                 if (timeline.segments.size() == first_segment && stored.rows == segment.rows)
                   segment.stored = stored;
                 timeline.segments.push_back(segment);
               }
             }
           }""",
        ATOMIC,
        ["clock_jump"],
    ),
    "saves_batches_out_of_turn": Bug(
        "src/dataset/appends.cc",
        "wait_for_predecessor(batch);",
        "",
        EXACT,
        ["pause"],
        replaces=True,
    ),
    "drops_a_batch_of_a_lane": Bug(
        "src/net/flight_server.cc",
        "return claim_->lanes().take(",
        """if (rows_ == 1000) {
             ++rows_;
             claim_->lanes().take(message["lane"].get<size_t>(), session_.caller().gone);
             return nullptr;
           }""",
        EXACT,
        ["pause"],
        large=True,
    ),
    "lets_a_stale_member_vote": Bug(
        "src/etcd/member.cc",
        "if (!fs::exists(backup_)) return;",
        """if (fs::exists(data_)) {
             Order order;
             order.set_kind(Order::RESUME);
             start(order);
           }""",
        DURABLE,
        ["stale_quorum"],
    ),
}


def build(scratch, bug):
    """Builds corrowd with the bug, and returns the folder that holds it."""
    scratch.mkdir(parents=True, exist_ok=True)
    sources = [path for path in ROOT.iterdir() if path.name != "build" and not path.name.startswith(".")]
    subprocess.run(["cp", "-a", *sources, scratch], check=True)
    for each in BUGS.values():
        (scratch / each.file).touch()
    source = (ROOT / bug.file).read_text()
    assert source.count(bug.before) == 1, f"{bug.file} has changed: find a new place for the bug"
    planted = source.replace(bug.before, f"{bug.code}\n{'' if bug.replaces else bug.before}")
    (scratch / bug.file).write_text(f"#include <thread>\n{planted}")
    environment = os.environ | {"CCACHE_BASEDIR": str(scratch)}
    for command in [["cmake", "--preset", "release"], ["ninja", "-C", "build/release", "corrowd"]]:
        done = subprocess.run(command, cwd=scratch, env=environment, capture_output=True, text=True)
        assert done.returncode == 0, done.stdout + done.stderr
    return scratch / "build/release/bin"


def catch(folder, name):
    """The violations of the promise that the bug breaks."""
    bug = BUGS[name]
    programs = build(folder / "scratch", bug)
    shutil.rmtree(folder / name, ignore_errors=True)
    with mock.patch.dict(os.environ, PATH=f"{programs}{os.pathsep}{os.environ['PATH']}"):
        problems = schedule.run(
            folder / name, seed=1, count=3, kinds=bug.kinds, hold=(3,), patience=30, large=bug.large
        )
    return [each for each in problems if isinstance(each, Violation) and each.promise == bug.promise]

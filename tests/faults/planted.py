"""Shows that the checker catches bugs, by planting each in a scratch copy of the sources."""

import multiprocessing
import os
import shutil
import subprocess
import sys
import warnings
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field, replace
from pathlib import Path
from unittest import mock

import corrow

from . import arranged, disks, full_runs, owners, schedule, statuses, together, write_off
from .checker import ACCESS, ATOMIC, DURABLE, EXACT, HONEST, RAW, Violation

ROOT = Path(__file__).parents[2]


def under_faults(folder, bug):
    problems = schedule.run(folder, 1, bug.episodes, bug.kinds, hold=(3,), patience=30, **bug.options)
    return breaches(problems, bug)


def when_arranged(folder, bug):
    return breaches(arranged.run(folder, **bug.options), bug)


def under_a_write_off(folder, bug):
    """The audit reads only a few snapshots, which may need none of what is gone."""
    problems = write_off.lose_and_find(folder, patience=30, site=write_off.FullSite)
    return breaches(problems, bug) + [each for each in problems if each == write_off.STILL_LOST]


def against_the_disks(folder, bug):
    """One machine at a time, since with two the catalog's margin gives the right figure by itself."""
    return statuses.run(folder, 0, [[kind] for kind in bug.kinds])[0]


def as_disks_fail(folder, bug):
    return disks.run(folder, 0, disks.EACH_MACHINE_LOSES_ONE, patience=30)


def with_a_full_run(folder, bug):
    with full_runs.after_a_power_cut(folder) as runs:
        runs.patience = 30
        try:
            return runs.audit()
        except corrow.RetryableError as error:
            return [f"the run can't be read back: {error}"]


def while_working_together(folder, bug):
    """Without a promise, the cluster must fail to recover."""
    problems = together.run(folder, 1, [bug.kinds] * bug.episodes)
    return breaches(problems, bug) if bug.promise else [each for each in problems if isinstance(each, str)]


def in_a_test(folder, bug):
    """A test in C++, such as one that stops a disk or a node at each step."""
    command = [bug.program, f"--gtest_filter={bug.options['tests']}", "--gtest_fail_fast"]
    output = subprocess.run(command, capture_output=True, text=True).stdout
    return [line for line in output.splitlines() if line.startswith("[  FAILED  ]") and " ms)" in line]


def breaches(problems, bug):
    return [each for each in problems if isinstance(each, Violation) and each.promise == bug.promise]


@dataclass
class Bug:
    file: str
    before: str  # The bug goes in before this text, or in its place.
    code: str
    promise: int | str  # The one that the checker must find broken.
    kinds: list[str]  # The faults that bring it out.
    replaces: bool = False
    also: dict = field(default_factory=dict)  # Further replacements, where a second guard would hide it.
    episodes: int = 3
    options: dict = field(default_factory=dict)  # For the trial.
    trial: Callable = under_faults
    program: str = "corrowd"


BUGS = {
    "acknowledges_before_the_sync": Bug(
        "src/store/extent.cc",
        "sync_(*file);\n  if (!name_synced_)",
        """std::thread([file] {
             std::this_thread::sleep_for(1s);
             file->sync();
           }).detach();
           if (!name_synced_)""",
        DURABLE,
        ["power_cut"],
        replaces=True,
    ),
    "drops_edge_pairs": Bug(
        "src/search/pipeline/scan.cc",
        "source_ = nullptr;",
        "done_ = role_ == Plan::kDelayedRole;",
        EXACT,
        ["clock_jump"],
    ),
    "counts_a_retried_page_twice": Bug(
        "src/gateway/ledger.cc",
        "auto table = std::make_shared<const Table>(std::move(reply.rows));",
        "if (!asked[0]->tried.empty()) add(tally_, reply.tally);",
        EXACT,
        [],
        options={"situation": arranged.retried_slices},
        trial=when_arranged,
    ),
    "tears_a_swap": Bug(
        "src/snapshots/timelines.cc",
        "// A run without rows borrows",
        """if (const auto* old = known.table->find(entry->id.run)) {
             const size_t first_segment = timeline.segments.size() - segments_of(view, entry->id).size();
             for (const SegmentInfo& stored : segments_of(view, old->id) | std::views::take(1)) {
               const auto whole = timeline.segments;
               timeline.segments = {};
               timeline.segments.append(whole, 0, first_segment);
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
        "src/live/appends.cc",
        "batch.after && wait_for_predecessor(call, ahead ? &*ahead : nullptr);",
        "false;",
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
        options={"large": True},
    ),
    "lets_a_stale_member_vote": Bug(
        "src/etcd/member.cc",
        "if (!fs::exists(path)) return;",
        """if (fs::exists(data_)) {
             Order order;
             order.set_kind(Order::RESUME);
             start(order);
           }""",
        DURABLE,
        ["stale_quorum"],
    ),
    "writes_after_the_last_sync": Bug(
        "src/store/extent.cc",
        "size = std::max(size, FragmentFile(part.id, part.length, file, frame.start())"
        ".write(part, write_end));",
        """if (part.offset > 0) {
             std::lock_guard lock(guard);
             late.insert({part.id, {part.offset, Bytes(part.bytes)}});
           } else {
             FragmentFile(part.id, part.length, file, frame.start()).write(part, write_end);
           }""",
        DURABLE,
        [],
        replaces=True,
        also={
            "bool covers(": """std::mutex guard;
               std::multimap<FragmentId, std::pair<uint32_t, Bytes>> late;
               bool covers(""",
            "return finish(parts, frames);": """const FragmentPart& last = parts.back();
               const bool ends = last.offset + last.bytes.size() == last.length;
               std::lock_guard lock(guard);
               while (auto held = late.extract(ends ? last.id : FragmentId())) {
                 const auto& [offset, bytes] = held.mapped();
                 FragmentFile(last.id, last.length, file, frames.back().start())
                     .write({last.id, last.length, offset, bytes}, write_end);
               }
               return finish(parts, frames);""",
        },
        trial=with_a_full_run,
    ),
    "trusts_a_token_until_told": Bug(
        "src/accounts/users.cc",
        "auto admission = admit(catalog_.view(), key);",
        """static std::mutex guard;
           static std::map<std::string, std::pair<int, Caller>> seen;
           if (std::lock_guard lock(guard); auto known = catalog_.view().get<proto::User>(key)) {
             seen[key] = {times_told.load(), {known->name(), static_cast<Role>(known->role())}};
           } else if (seen.contains(key) && seen[key].first == times_told) {
             return seen[key].second;
           }""",
        ACCESS,
        [],
        also={
            "constexpr size_t kTokenDigits": "std::atomic<int> times_told;\nconstexpr size_t kTokenDigits",
            "refresh();\n    return Bytes();": "refresh();\n++times_told;\nreturn Bytes();",
        },
        options={"situation": arranged.missed_removals},
        trial=when_arranged,
    ),
    "sweeps_what_is_written_off": Bug(
        "src/repair/sweeper.cc",
        "must_keep_files);\n    const VolumePtr volume = context_.map.volume(id);",
        "must_keep_files);\n    const VolumePtr volume = without_written_off(context_.map.volume(id));",
        DURABLE,
        [],
        replaces=True,
        also={"view.get<Volume>(volume_key(id))": "without_written_off(view.get<Volume>(volume_key(id)))"},
        trial=under_a_write_off,
    ),
    "resumes_a_damaged_file": Bug(
        "python/corrow/saved/resume.py",
        "if not fetch.Wanted.of(asked).met_by(present):",
        "if len(asked) != len(records):",
        RAW,
        [],
        replaces=True,
        options={"situation": arranged.damaged_drafts},
        trial=when_arranged,
    ),
    "skips_a_batch_after_its_lanes_broke": Bug(
        "python/corrow/loading.py",
        "next(tries) < _TRIES_WITH_LANES",
        "next(tries) < _TRIES_WITH_LANES and not (800 < furthest < 1400 and next(reading) is None)",
        EXACT,
        [],
        replaces=True,
        options={"situation": arranged.broken_lanes},
        trial=when_arranged,
    ),
    "searches_a_run_that_lacks_a_column": Bug(
        "src/search/pipeline/plan.cc",
        "for (const Timeline::Run* run : columns.in_scope) in_run(run, *run->schema);",
        "",
        HONEST,
        [],
        replaces=True,
        options={"situation": arranged.lacking_columns},
        trial=when_arranged,
    ),
    "keeps_quiet_about_a_dead_disk": Bug(
        "src/repair/disk_keeper.cc",
        "*volume.mutable_slots(*held)->mutable_missing() = live_objects(volume);",
        "",
        DURABLE,
        [],
        replaces=True,
        trial=as_disks_fail,
    ),
    "counts_a_silent_node_as_sound": Bug(
        "src/corrowd/daemon.cc",
        'if (!silent.empty()) status["redundancy"] = node.redundancy(silent);',
        "",
        "about the status",
        ["kill", "pause", "kill", "pause"],
        replaces=True,
        trial=against_the_disks,
    ),
}


def by_schedule(name, kinds, episodes=3, **options):
    """The same bug, where the seeded faults must bring about its situation by themselves."""
    bug = replace(BUGS[name], kinds=kinds, episodes=episodes, options=options, trial=under_faults)
    return {f"{name}_by_schedule": bug}


def by_test(program, tests, file, before, code, promise=DURABLE):
    return Bug(
        file, before, code, promise, [], True, options={"tests": tests}, trial=in_a_test, program=program
    )


BUGS |= {
    "takes_a_torn_frame_for_finished": by_test(
        "store_test",
        "Extents.*",
        "src/store/extent.cc",
        "found->verify([](size_t) {}) ? rows : unfinished",
        "rows",
    ),
    "appends_within_a_committed_block": by_test(
        "store_test",
        "Extents.*",
        "src/store/extent.cc",
        "end_ += frame.blocks();",
        "end_ += frame.size() / kBlock;",
    ),
    "trusts_the_summary_of_a_shorter_extent": by_test(
        "store_test", "Extents.*", "src/store/fragment_store.cc", "known.size == found.size &&", ""
    ),
    "deletes_old_files_before_the_table_is_synced": by_test(
        "store_test", "Migration.*", "src/store/old_files.cc", "extent.sync_table();", ""
    ),
    "trusts_a_record_rebuilt_from_unchecked_shares": by_test(
        "simulation_test",
        "*SharesRot*",
        "src/volumes/gather.cc",
        "checksum(bytes_of(want.out)) != want.range.checksum",
        "false",
        RAW,
    ),
    "never_has_a_rotten_share_checked": by_test(
        "cluster_test",
        "Rebuilding.*",
        "src/volumes/gather.cc",
        "!std::exchange(progress_[index].doubted, true)",
        "false",
        RAW,
    ),
    "follows_no_volume_that_is_recoded_during_a_read": by_test(
        "cluster_test",
        "Recodes.*",
        "src/volumes/reader.cc",
        "!filled && std::ranges::any_of(wants, is_in_stripes)",
        "false",
        RAW,
    ),
    "forgets_the_stripes_of_a_crashed_recoding": by_test(
        "cluster_test",
        "*RecodingCrash*",
        "src/repair/recode_job.cc",
        "release_stripes(transaction, volume);",
        "volume.clear_recoding();",
        "about the space",
    ),
    "swaps_in_stripes_that_are_not_committed": by_test(
        "cluster_test",
        "*RecodingCrash*",
        "src/repair/recode_job.cc",
        "commit_object(transaction, object) == Commit::kSealed",
        "false",
    ),
}


def in_the_fence(program, tests, before, code):
    return by_test(program, tests, "src/volumes/fence.cc", before, code)


BUGS |= {
    "commits_past_the_fence": in_the_fence(
        "simulation_test", "*AreEmptied*", "volume.fence() != sum_of_incarnations(view, volume)", "false"
    ),
    "checks_the_fence_without_a_guard": in_the_fence(
        "cluster_test", "Fence.*", "transaction.get<Member>", "transaction.unguarded().get<Member>"
    ),
    "leaves_old_volumes_open": in_the_fence("cluster_test", "Fence.*", "!volume->has_fence()", "false"),
    "shares_a_revision_with_a_commit_that_it_has_read": by_test(
        "relay_test",
        "WaitingCommits.*",
        "src/relay/commit_queue.cc",
        "footprint.collides(next->commit)",
        "false",
        ATOMIC,
    ),
    "reads_without_any_witness": by_test(
        "etcd_test",
        "RollTest.*",
        "src/etcd/roll.cc",
        "collect(entries_.size() - may_be_absent)",
        "collect(entries_.size() - may_be_absent - 1)",
        EXACT,
    ),
    "overlooks_a_new_witness": by_test(
        "etcd_test",
        "RollTest.*",
        "src/etcd/roll.cc",
        "!std::ranges::includes(members_, members_in(entry.list))",
        "false",
        EXACT,
    ),
    "publishes_an_outdated_offer": by_test(
        "dataset_test", "Offers.*", "src/load/offers.cc", "saved->changed > offer.revision()", "false", ATOMIC
    ),
}


def in_the_pipeline(tests, file, before, code):
    return by_test("search_test", tests, f"src/search/pipeline/{file}", before, code, EXACT)


def in_the_skims(before, code):
    return by_test("search_test", "Skims.Change*", "src/index/skim_rows.cc", before, code, EXACT)


def in_the_proof(before, code):
    return in_the_pipeline("Skims.Change*", "layer_choice.cc", before, code)


BUGS |= {
    "takes_a_skim_of_shorter_windows": in_the_proof(
        "window->high <= rule.span", "window->high / 2 <= rule.span"
    ),
    "takes_a_skim_of_rarer_prompts": in_the_proof("lies_in(Plan::kPromptRole, rule.prompts)", "true"),
    "takes_a_skim_of_closer_pairs": in_the_proof("rule.reach == INFINITY)", "rule.reach > 0)"),
    "looks_between_members_that_a_skim_has_alone": in_the_proof(
        "own.around <= rule.around", "own.around <= std::max<Nanos>(rule.around, 0)"
    ),
    "looks_beyond_what_a_skim_has_around_pairs": in_the_proof("own.around <= rule.around", "true"),
    "takes_a_short_veto_for_a_whole_shadow": in_the_pipeline(
        "Shadows.*", "layer_choice.cc", "dead.length >=", "dead.length + 1 >="
    ),
    "ends_a_dead_time_late": in_the_pipeline("Scans.*", "thinning.cc", "1 - window.low", "2 - window.low"),
    "lets_a_partner_veto_its_pair": in_the_pipeline(
        "Crowds.*", "thinning.cc", "doubts[at] < 2", "doubts[at] < 1"
    ),
    "seeks_a_window_late": in_the_pipeline(
        "Scans.*", "layer_source.cc", "entry += first", "entry += first + (entry < 9)"
    ),
    "loses_a_partner_in_the_next_block": in_the_pipeline(
        "Scans.*", "scan.cc", "if (!is_delayed) listed_", "if (false) listed_"
    ),
    "reads_past_the_watermark": in_the_pipeline(
        "Layers.*", "layer_source.cc", ">= segment_.stored.rows)", ">= segment_.rows)"
    ),
    "takes_a_pair_past_the_windows_end": in_the_pipeline(
        "EdgeCases.*", "join.cc", "prompts.times(), window.high + 1}", "prompts.times(), window.high + 2}"
    ),
    "misses_a_veto_at_the_windows_end": in_the_pipeline(
        "EdgeCases.*", "window.cc", "to.offset + 1});", "to.offset});"
    ),
    "misses_the_end_of_the_segment_before": in_the_pipeline(
        "EdgeCases.*", "scan.cc", "segment.stored.last_time <", "segment.stored.last_time <="
    ),
    "skims_no_partner_of_the_segment_before": in_the_skims("shifted(times_[0], rule.span)", "times_[0]"),
    "skims_nothing_before_a_pair": in_the_skims("from = shifted(from, -around), ", ""),
    "skims_no_partner_in_a_crowd": in_the_skims("is_marked(pairs.crowded, row) ? rule.span : 0", "0"),
}


def in_liveness(program, tests, file, before, code):
    return by_test(program, tests, f"src/{file}", before, code, "about which nodes are up")


def in_the_vigil(before, code):
    return in_liveness("vigil_test", "Small/*", "membership/vigil.cc", before, code)


BUGS |= {
    "looks_no_further_than_three_dead_neighbours": in_the_vigil("reach += kSuccessors;", "continue;"),
    "marks_down_on_one_voters_word": in_the_vigil(
        "is_majority(lost_by.count(node), voters)", "lost_by.contains(node)"
    ),
    "marks_up_on_one_voters_word": in_the_vigil(
        "is_majority(reached_by.count(node), voters)", "reached_by.contains(node)"
    ),
    "counts_silence_while_cut_off": in_the_vigil(
        "std::min(missed(watch), rounds_in_touch_)", "missed(watch)"
    ),
    "takes_a_node_that_can_call_nobody_for_up": in_the_vigil(" || pong.cut_off()", ""),
    "takes_its_own_cut_for_a_power_cut": in_liveness(
        "cluster_test", "Restart.*", "cluster/power_cut.cc", "majority_of(voters.size())", "1"
    ),
}


def in_the_drawn_removals(file, before, code):
    return by_test("drawn_removals_test", "*", f"src/{file}", before, code)


BUGS |= {
    "frees_inherited_records": Bug(
        "src/removal/unused.cc",
        "if (unused.empty()) break;",
        "break;",
        DURABLE,
        ["clock_jump"],
        options={"clients": owners.OwnersWorkload},
    ),
    "frees_a_pack_that_spans_runs": in_the_drawn_removals(
        "removal/unused.cc", "written_with(runs, history);", "runs;"
    ),
    "expires_what_a_tag_holds": in_the_drawn_removals(
        "removal/actions.cc", " || held.contains(revision)", ""
    ),
    "inherits_from_a_version_that_has_expired": by_test(
        "dataset_test", "Removal.*", "src/load/publication.cc", "table.last_removal <= base_.revision", "true"
    ),
}
BUGS["forgets_a_friends_oldest_addition"] = Bug(
    "src/friends/additions.cc",
    "addition.set_events(",
    "if (addition.earlier_size() > 2) addition.mutable_earlier()->erase(addition.earlier().begin());",
    ATOMIC,
    ["clock_jump"],
    episodes=1,
)


def in_joint_work(file, before, code, promise, kind, episodes=1):
    return Bug(f"src/{file}", before, code, promise, [kind], True, {}, episodes, {}, while_working_together)


BUGS |= {
    "expires_what_is_cited": in_joint_work(
        "snapshots/published.cc",
        "published().holds()) {",
        "published().holds()) { continue;",
        DURABLE,
        "kill",
    ),
    "restricts_without_telling_the_nodes": in_joint_work(
        "node/node.cc", "users_.spread();", "", ACCESS, "isolate", episodes=3
    ),
    "lets_a_delayed_event_lie_in_off_time": in_joint_work(
        "search/spec/quality.cc", "if (!search.window) return;", "return;", EXACT, "kill"
    ),
    "holds_through_a_second_failure": in_joint_work(
        "cluster/liveness.cc", "end_hold_unless_of(transaction, node);", "", "", "hold_and_destroy"
    ),
}
BUGS |= by_schedule("counts_a_retried_page_twice", ["kill", "isolate"])
BUGS |= by_schedule("resumes_a_damaged_file", ["pause"], 6, large=True)
# These are caught only if a fault falls well, so they run only when they are named.
BY_CHANCE = by_schedule("trusts_a_token_until_told", ["cut_some_links"], 8) | by_schedule(
    "skips_a_batch_after_its_lanes_broke", ["kill", "crash"], 0, large=True, aimed=2
)
BUGS |= BY_CHANCE


def with_bug(bug):
    """The text of the bug's file, with the bug in it."""
    text = (ROOT / bug.file).read_text()
    changes = {bug.before: bug.code if bug.replaces else f"{bug.code}\n{bug.before}"} | bug.also
    for old, new in changes.items():
        assert text.count(old) == 1, f"{bug.file} has changed: find a new place for the bug"
        text = text.replace(old, new)
    return ("#include <map>\n#include <thread>\n" if bug.file.endswith(".cc") else "") + text


def build(scratch, bug):
    """Copies the sources with the bug, builds its program, and returns the folder that holds it."""
    scratch.mkdir(parents=True, exist_ok=True)
    sources = [path for path in ROOT.iterdir() if path.name != "build" and not path.name.startswith(".")]
    subprocess.run(["cp", "-a", *sources, scratch], check=True)
    for each in BUGS.values():
        (scratch / each.file).touch()
    (scratch / bug.file).write_text(with_bug(bug))
    environment = os.environ | {"CCACHE_BASEDIR": str(scratch)}
    for command in [["cmake", "--preset", "release"], ["ninja", "-C", "build/release", bug.program]]:
        done = subprocess.run(command, cwd=scratch, env=environment, capture_output=True, text=True)
        assert done.returncode == 0, done.stdout + done.stderr
    return scratch / "build/release/bin"


def catch(folder, name):
    """The violations of the promise that the bug breaks."""
    bug = BUGS[name]
    programs = build(folder / "scratch", bug)
    shutil.rmtree(folder / name, ignore_errors=True)
    with (
        mock.patch.dict(os.environ, PATH=f"{programs}{os.pathsep}{os.environ['PATH']}"),
        mock.patch.object(sys, "path", [str(folder / "scratch/python"), *sys.path]),
        ProcessPoolExecutor(1, multiprocessing.get_context("spawn"), quieten) as with_that_client,
    ):
        return with_that_client.submit(bug.trial, folder / name, bug).result()


def quieten():
    warnings.filterwarnings("ignore", "no event is in scope")

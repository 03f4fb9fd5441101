#include "recovery/recovery.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <list>
#include <ranges>

#include "accounts/users.h"
#include "base/mix.h"
#include "catalog/long_reviews.h"
#include "catalog/node_keys.h"
#include "catalog/restore.h"
#include "membership/hold.h"
#include "membership/upgrade.h"
#include "recovery/hidden_history.h"
#include "recovery/late_writes.h"
#include "recovery/memo_writer.h"
#include "recovery/replay.h"
#include "recovery/supplement.h"
#include "recovery/unread_packs.h"
#include "recovery/unreadable.h"
#include "removal/release.h"
#include "removal/unused.h"
#include "repair/relink.h"
#include "volumes/volume.h"
#include "writing/notes.h"

namespace corrow::dataset {
namespace {

using Restore = proto::Lineage::Restore;

// In upkeep periods. Nodes that are still starting are not worth an administrator's attention.
constexpr int kShowDoubtsAfter = 6;
// A recovery that waits leaves the disks alone for this many times as long as it took to list them.
constexpr int kRest = 4;
constexpr size_t kMostRunsNamed = 100;
constexpr std::string_view kForked =
    "the disks hold two histories, since old images hid one restore from the next, and writes of the earlier "
    "one could take the place of the later one's; take away the disks for which those images stood in until "
    "the recovery has ended";
constexpr std::string_view kAsInBackup =
    "users, drains and write-offs are as in the backup, but for the users and nodes whose removal the disks "
    "show";

pb::Note describe_restart(Context& context) {
  pb::Note note;
  auto& revisions = *note.mutable_restart()->mutable_revisions();
  const CatalogView view = context.catalog.view();
  const auto lineage = last_restore(view);
  note.mutable_restart()->set_catalog(
      std::ranges::fold_left(lineage->declarations(), lineage->id(), std::plus()));
  for (const std::string& dataset : datasets_in(view)) {
    const auto table = context.tables.latest(view, dataset);
    revisions[dataset] = table->revision;
    if (table->live) *note.add_runs() = describe_run(view, table->live->id);
    describe_tags(view, dataset, note);
  }
  return note;
}

std::vector<std::string> doubts_about_witnesses(const cluster::Findings& findings) {
  std::vector<std::string> doubts;
  for (const NodeId node : findings.absent)
    doubts.push_back(std::format("node {} does not answer, so its disks have not been read", node));
  for (const auto& [node, folder] : findings.unread)
    doubts.push_back(
        std::format("node {} has no disk in service at {}, so that one has not been read", node, folder));
  if (!findings.is_complete()) {
    doubts.push_back(std::format(
        "nodes {} have disks that are unread or came back empty; that is more than two machines, so "
        "acknowledged writes may be missing without a trace, and `latest` may be an older state",
        findings.lacking()));
  }
  return doubts;
}

// A dataset and its salvage share versions, and each history frees those that none of its own datasets keeps.
std::vector<std::string> doubts_about_freed_runs(Context& context, const std::set<std::string>& datasets) {
  const CatalogView view = context.catalog.view();
  std::set<VersionId> being_freed;
  for (const pb::Freeing& freeing : pending_freeings(view)) {
    const auto change = change_at(view, freeing.dataset(), freeing.revision());
    being_freed.insert_range(change->removal().versions() | std::views::transform(id_of));
  }
  std::vector<std::string> doubts;
  for (const std::string& dataset : datasets) {
    const auto table = context.tables.latest(view, dataset);
    std::set<uint32_t> runs;
    for (const RunTable::Entry& entry : table->closed) {
      if (being_freed.contains(entry.id) || version_of(view, entry.id)->freed()) runs.insert(entry.id.run);
    }
    if (runs.empty()) continue;
    doubts.push_back(std::format(
        "dataset '{}': another history has freed its runs {}{}; it could not be searched until you "
        "delete those",
        dataset, std::vector(std::from_range, runs | std::views::take(kMostRunsNamed)),
        runs.size() > kMostRunsNamed ? std::format(" and {} more", runs.size() - kMostRunsNamed) : ""));
  }
  return doubts;
}

// A memo only counts the changes of the datasets that it does not name.
std::vector<std::string> doubts_about_other_changes(const CatalogView& view, const Era& era) {
  uint64_t found = 0;
  for (const std::string& dataset : datasets_in(view)) {
    if (!era.dataset(dataset).reached) found += latest_revision(view, dataset);
  }
  if (found >= era.other_changes) return {};
  return {
      std::format("at least {} changes are missing from the disks, as when more than two are old; they are "
                  "of datasets that "
                  "have not changed lately, which would be as listed here, or would not exist",
                  era.other_changes - found)};
}

// By dataset.
std::map<std::string, std::set<VersionId>> untidy_runs(const CatalogView& view) {
  std::map<std::string, std::set<VersionId>> runs;
  view.scan<pb::Untidy>(key::kUntidy, [&](const std::string&, const auto& job) {
    runs[job->dataset()].insert({job->write(), job->run()});
  });
  return runs;
}

// Never 0. Repair does not change it, and nothing else writes or deletes during a recovery.
uint64_t digest_of_objects(const cluster::Findings& findings) {
  uint64_t digest = 0;
  for (const auto& [id, volume] : findings.volumes) {
    cluster::NumberSet objects;
    for (const cluster::Findings::Holding& holding : volume.holdings) objects = objects | holding.objects;
    digest = mix(digest + id);
    for (const uint32_t bound : objects.bounds()) digest = mix(digest + bound);
  }
  return digest | 1;
}

// Whether only nodes are unread whose release can't serve in this cluster. They will not answer by
// themselves.
bool lacks_only_kept_out(const CatalogView& view, const cluster::Findings& findings) {
  return findings.unread.empty() && std::ranges::all_of(findings.absent, [&](NodeId node) {
           const auto member = view.get<cluster::Member>(cluster::member_key(node));
           return member && member->level() < level_in_force(view);
         });
}

// Whether that map has objects that the catalog lacks, or that were not found as copies. Any other map may
// belong to a recoding that is under way.
bool is_needed(const Catalog& catalog, const cluster::Findings& findings, const Bytes& map) {
  cluster::Stripes stripes;
  check(stripes.ParseFromString(map), "a map with a sound checksum can be parsed");
  const auto volume = cluster::find_volume(catalog.view(), stripes.volume());
  if (!volume || !is_empty(stripes.objects() - volume->committed())) return true;
  const auto is_found = [&](uint32_t number) { return findings.has({stripes.volume(), number}); };
  return volume->code_unknown() ||
         !std::ranges::all_of(numbers_in(live_objects(*volume) & stripes.objects()), is_found);
}

void note_unheard(Restore& restore, const cluster::Findings& findings) {
  std::set<std::pair<NodeId, std::string>> places = findings.unread;
  for (const NodeId node : findings.absent) places.emplace(node, "");
  for (const proto::Lineage::Witness& known : restore.unheard()) places.erase({known.node(), known.folder()});
  for (const auto& [node, folder] : places) {
    proto::Lineage::Witness& witness = *restore.add_unheard();
    witness.set_node(node);
    witness.set_folder(folder);
  }
  for (const NodeId node : findings.unlabelled) {
    if (!std::ranges::contains(restore.unlabelled(), node)) restore.add_unlabelled(node);
  }
}

// Their files may lie on any node, so none deletes any until it has been reviewed again.
void note_late_doubts(Restore& restore, const ReviewLines& doubts) {
  *restore.mutable_late_doubts() = doubts;
  if (doubts.empty()) return;
  restore.clear_all_nodes_agreed();
  restore.clear_nodes_agreed();
}

// Old images may hide any earlier epoch, but not the time. With a wrong clock it is left to a claim.
uint32_t epoch_after(uint32_t last, Nanos now) {
  constexpr Nanos kMostSeconds = 3LL << 30;  // It leaves room to count on.
  return std::max<Nanos>(last + 1, std::min(now / 1'000'000'000, kMostSeconds));
}

// What the memo says of the keys that it, or the catalog, has as revoked.
proto::KeyBook keys_in(const cluster::Memo& memo, const CatalogView& view) {
  proto::KeyBook book;
  const auto add = [&](NodeId node, const std::string& serial) {
    proto::KeyBook::Revoked& entry = *book.add_revoked();
    entry.set_node(node);
    entry.mutable_revocation()->set_serial(serial);
    entry.mutable_revocation()->mutable_as_of()->set_epoch(memo.epoch());
    entry.mutable_revocation()->mutable_as_of()->set_revision(memo.revision());
  };
  const pb::Supplement supplement = supplement_of(memo);
  for (const auto& [node, serial] : supplement.revoked_keys()) {
    add(node, serial);
    proto::KeyBook::Serial& entry = *book.add_serials();
    entry.set_node(node);
    entry.set_serial(serial);
  }
  for (const NodeId node : revoked_keys(view) | std::views::keys) {
    const bool is_known =
        std::ranges::contains(memo.members(), node) || memo.removed_members().contains(node);
    if (is_known && !supplement.revoked_keys().contains(node)) add(node, "");
  }
  return book;
}

}  // namespace

bool Recovery::upkeep(const std::stop_token& stop) {
  if (!pending_recovery(context_.catalog.view())) return true;
  // This stops a node of the release before, which would keep the turn and never get on.
  if (const uint32_t level = supplement_of(salvage_.memos().kept()).level();
      level > level_in_force(context_.catalog.view()))
    context_.catalog.transact([&](Transaction& transaction) { finalise_again(transaction, level); });
  if (Clock::now() < next_attempt_ || !turn_.take()) return false;
  attempt(progress_until(stop));
  return false;
}

// It shows at most one line in each upkeep period.
Progress Recovery::progress_until(const std::stop_token& stop) const {
  const auto shown_at = std::make_shared<Clock::time_point>(Clock::now());
  return [this, stop, shown_at](const std::string& text) {
    if (stop.stop_requested()) fail(Fault::kRetry, "the node is stopping");
    if (Clock::now() - *shown_at < context_.options.upkeep_period) return;
    context_.catalog.transact([&](Transaction& transaction) {
      edit_restore(transaction, [&](Restore& restore) {
        return std::exchange(*restore.mutable_progress(), text) != text;
      });
    });
    *shown_at = Clock::now();
  };
}

// Otherwise it is this node that is cut off, and nobody should be asked to give the others up.
bool Recovery::hears_most(const cluster::Findings& findings) const {
  const std::vector<NodeId> up = salvage_.nodes_up();
  const auto answered = [&](NodeId node) { return std::ranges::contains(findings.present, node); };
  return 2 * std::ranges::count_if(up, answered) > std::ssize(up);
}

void Recovery::remove_users_again(const cluster::Findings& findings) const {
  for (const auto some :
       findings.removed_users | std::views::chunk(context_.options.keys_in_recovery_commit)) {
    context_.catalog.transact([&](Transaction& transaction) {
      turn_.check(transaction);
      for (const std::string& removal : some) remove_again(transaction, removal);
    });
  }
}

void Recovery::edit(const std::function<bool(Restore&)>& change) const {
  context_.catalog.transact([&](Transaction& transaction) {
    turn_.check(transaction);
    edit_restore(transaction, change);
  });
}

cluster::Findings Recovery::survey(const Progress& progress) const {
  return salvage_.survey(
      [&](size_t volumes) { progress(std::format("listing the disks: {} volumes so far", volumes)); });
}

void Recovery::attempt(const Progress& progress) {
  const auto in_turn = std::bind_front(&Turn::check, &turn_);
  salvage_.seal(in_turn);
  cluster::Findings findings = survey(progress);
  next_attempt_ = Clock::now() + std::min<Duration>(kRest * findings.listing_time, 1min);
  if (!hears_most(findings)) return turn_.pass();
  remove_users_again(findings);
  const proto::KeyBook keys = keys_in(findings.memo, context_.catalog.view());
  bring_back_keys(context_.catalog, keys);
  salvage_.retire(findings, in_turn);
  // Such a node is stopping, so nothing may rest on its disks.
  const auto is_removed = [&](NodeId node) {
    const auto member = context_.catalog.view().get<cluster::Member>(cluster::member_key(node));
    return member && member->removed();
  };
  if (std::ranges::any_of(findings.present, is_removed)) return;
  if (!has_witnesses(findings)) return;
  const uint64_t files = digest_of_objects(findings);

  Reinstatement catalog(context_, salvage_, findings, in_turn, progress);
  const auto relink = [&](bool has_adopted_all) {
    const cluster::Unwanted unwanted{freed_packs(context_.catalog.view()), has_adopted_all};
    relink_recodings(context_.catalog, salvage_, findings, unwanted, in_turn);
  };
  relink(false);
  salvage_.reseat(findings, in_turn);
  catalog.read_unread();
  const Evidence evidence(findings);
  // The backup has taken what it wanted from the eras before its own.
  const Era of_backup{.epoch = epoch_of(context_.catalog.view())};
  const Era* latest = evidence.latest();
  const Era& era = latest == nullptr || latest->epoch < of_backup.epoch ? of_backup : *latest;
  std::vector<std::string> doubts = unheard_;
  if (era.restarts.size() > 1) {
    doubts.emplace_back(kForked);
    if (!may_go_on(doubts)) return;
  }
  catalog.transact([&](Transaction& transaction) { finalise_again(transaction, evidence.level); });
  std::set<std::string> datasets = datasets_in(context_.catalog.view());
  datasets.insert_range(era.datasets | std::views::keys);
  std::list<Replay> replays;
  auto untidy = untidy_runs(context_.catalog.view());
  for (const std::string& dataset : datasets) {
    progress(std::format("replaying the datasets: {} of {}", replays.size(), datasets.size()));
    Replay& replay = replays.emplace_back(context_, findings, evidence, era, catalog, dataset);
    doubts.append_range(replay.save_facts(std::move(untidy[dataset])));
  }
  doubts.append_range(doubts_about_other_changes(context_.catalog.view(), era));
  catalog.put_tags(era.tags);
  doubts.append_range(doubts_about_tags(context_.catalog.view(), era.tags));
  doubts.append_range(doubts_about_freed_runs(context_, datasets));
  // A declaration rolls nothing back. It asks only if it has a doubt, or no machine to spare.
  const bool is_restore = !last_restore(context_.catalog.view())->restore().after_declaration();
  if (!is_restore && findings.is_complete() && findings.machines_lacking() == cluster::Code().parity) {
    doubts.push_back(std::format(
        "nodes {} have disks that are unread or came back empty; if any other machine's disk is an "
        "old image, the last writes may be missing without a trace",
        findings.lacking()));
  }
  std::vector<std::string> review;
  for (const uint64_t seed = salt(); Replay& replay : replays) {
    progress(std::format("checking the last batches: {} of {} datasets", review.size(), replays.size()));
    review.push_back(replay.propose(seed));
  }
  review.append_range(doubts);
  if (is_restore) review.emplace_back(kAsInBackup);
  if ((is_restore || !doubts.empty()) &&
      !may_go_on(review, doubts.empty() ? files : 0, lacks_needed_objects(context_.catalog, findings)))
    return;
  for (const auto& [done, replay] : std::views::enumerate(replays)) {
    progress(std::format("saving the last batches: {} of {} datasets", done, replays.size()));
    replay.save_proposal();
  }
  // The backup may count on objects that are gone. No file is deleted before these changes are noted anew.
  const std::vector<pb::Freeing> freeings = pending_freeings(context_.catalog.view());
  for (const pb::Freeing& freeing : freeings) {
    progress(std::format("freeing change {} of dataset '{}'", freeing.revision(), freeing.dataset()));
    release(context_, freeing, std::bind_front(&Reinstatement::transact, &catalog));
  }
  const std::vector<std::string> late_doubts = offer_late_writes(context_, findings, evidence, catalog);
  keep_unread_packs(context_, salvage_, findings, catalog, progress);
  relink(late_doubts.empty());  // Only now is it known which of a stale copy's packs are wanted.
  // Also beyond an era that has not begun, or its notes would count as this one's.
  const uint32_t last_epoch = std::max(era.epoch, evidence.eras.empty() ? 0 : evidence.eras.front().epoch);
  finish(catalog, findings, epoch_after(last_epoch, context_.options.own_clock()), late_doubts);
}

// Writes go on meanwhile. All that the catalog names becomes readable, if it is there, and the writes that it
// lacks are offered as salvage.
void Recovery::hear_late_witnesses(const Progress& progress) {
  const auto lineage = last_restore(context_.catalog.view());
  if (!lineage || !lineage->restore().recovered() || lineage->restore().late() == 0 ||
      !salvage_.is_first_node())
    return;
  turn_.take_late();
  const auto unchanged = [&](Transaction& transaction) {
    turn_.check_late(transaction);
    // An empty one raises no `late`, but would count as missed.
    const auto now = last_restore(transaction.unguarded());
    if (now->restore().late() != lineage->restore().late() ||
        !std::ranges::equal(now->restore().heard(), lineage->restore().heard()))
      fail(Fault::kRetry, "more disks have turned up");
  };
  const std::set<ObjectId> notes = notes_in(context_.catalog.view());
  const Kv::Revision listed_from = context_.catalog.view().revision();
  cluster::Findings findings = survey(progress);
  const auto maps = findings.maps;
  const auto relink = [&] {
    findings.maps = maps;
    std::erase_if(findings.maps,
                  [&](const auto& map) { return !is_needed(context_.catalog, findings, map.second); });
    const cluster::Unwanted unwanted{freed_packs(context_.catalog.view())};
    relink_recodings(context_.catalog, salvage_, findings, unwanted, unchanged);
  };
  const HiddenHistory hidden(context_, findings, unchanged);
  relink();
  salvage_.reseat(findings, unchanged);
  Reinstatement catalog(context_, salvage_, findings, unchanged, progress);
  catalog.read_unread();
  const Evidence evidence(findings, std::bind_front(&HiddenHistory::is_older, &hidden));
  std::vector<std::string> doubts = offer_late_writes(context_, findings, evidence, catalog);
  const bool heard_all = findings.absent.empty() && findings.unread.empty();
  if (lineage->restore().late() <= lineage->restore().read_again() &&
      (!heard_all || !findings.is_complete())) {
    // With no disk more and some fewer, a doubt may only seem to have gone.
    const std::set<std::string> found(std::from_range, doubts);
    for (std::string& doubt : unfold_review(context_.catalog.view(), lineage->restore().late_doubts())) {
      if (!found.contains(doubt)) doubts.push_back(std::move(doubt));
    }
  }
  catalog.replace_lost_segments(evidence, listed_from, !doubts.empty());
  relink();  // The segments have named more packs.
  keep_unread_packs(context_, salvage_, findings, catalog, progress);
  // The recovery's own notes may have left with the disks that stood in.
  const std::set<std::string> datasets = datasets_in(context_.catalog.view());
  if (heard_all) catalog.forget_lost_notes(notes, datasets);
  catalog.note_all(datasets);
  hidden.disown();
  const ReviewLines open = fold_open(doubts, unchanged);
  context_.catalog.transact([&](Transaction& transaction) {
    edit_restore(transaction, [&](Restore& restore) {
      if (restore.late() == 0) return false;  // A try that seemed to fail was committed.
      unchanged(transaction);
      // Whatever this survey has missed is still owed. A disk that it has read early still needs its review.
      note_unheard(restore, findings);
      auto& heard = *restore.mutable_heard();
      heard.erase(std::remove_if(heard.begin(), heard.end(),
                                 [&](uint64_t disk) { return !findings.disks.contains(disk); }),
                  heard.end());
      note_late_doubts(restore, open);
      restore.clear_late();
      restore.clear_read_again();
      return true;
    });
  });
  drop_old_reviews(context_.catalog, std::bind_front(&Turn::check_late, &turn_));
  spdlog::info("the disks that turned up after the recovery have been read");
}

// Nodes and disks that are unread get a while to turn up. It does not begin without over two machines unless
// an administrator says so, since nearly every restore starts that way.
bool Recovery::has_witnesses(const cluster::Findings& findings) {
  const bool after_declaration = last_restore(context_.catalog.view())->restore().after_declaration();
  const bool written_off =
      findings.is_complete() && (after_declaration || lacks_only_kept_out(context_.catalog.view(), findings));
  const auto unheard = written_off ? std::vector<std::string>() : doubts_about_witnesses(findings);
  if (std::exchange(unheard_, unheard) != unheard) {
    unheard_since_ = Clock::now();
    edit([](Restore& restore) {
      const bool shown = !restore.doubts().empty() || restore.has_unreadable();
      restore.clear_unreadable();
      restore.clear_doubts();
      restore.clear_files_offered();
      return shown;
    });
  }
  if (unheard.empty() || (findings.absent.empty() && findings.unread.empty())) return true;
  return Clock::now() - unheard_since_ > kShowDoubtsAfter * context_.options.upkeep_period &&
         (findings.is_complete() || may_go_on(unheard));
}

uint64_t Recovery::salt() const {
  edit([](Restore& restore) {
    if (restore.salt() != 0) return false;
    restore.set_salt(random_id());
    return true;
  });
  return last_restore(context_.catalog.view())->restore().salt();
}

// True if an administrator has agreed to each line. Otherwise it shows them all, and offers the `files`.
bool Recovery::may_go_on(const std::vector<std::string>& review, uint64_t files,
                         std::optional<bool> unreadable) const {
  const auto in_turn = std::bind_front(&Turn::check, &turn_);
  const ReviewLines shown =
      fold_review(context_.catalog, review, context_.options.review_page_bytes, in_turn);
  bool is_agreed = false;
  context_.catalog.transact([&](Transaction& transaction) {
    turn_.check(transaction);
    const std::set<std::string> agreed = agreed_lines(transaction.unguarded());
    is_agreed = std::ranges::all_of(review, [&](const std::string& line) { return agreed.contains(line); });
    edit_restore(transaction, [&](Restore& restore) {
      const Bytes before = restore.SerializeAsString();
      if (!is_agreed) *restore.mutable_doubts() = shown;
      restore.set_files_offered(files);
      if (unreadable) restore.set_unreadable(*unreadable);
      return restore.SerializeAsString() != before;
    });
  });
  drop_old_reviews(context_.catalog, in_turn);
  return is_agreed;
}

// What is to be shown of the doubts that nobody has agreed to.
ReviewLines Recovery::fold_open(std::vector<std::string> doubts,
                                const cluster::Salvage::Precondition& precondition) const {
  const std::set<std::string> agreed = agreed_lines(context_.catalog.view());
  std::erase_if(doubts, [&](const std::string& doubt) { return agreed.contains(doubt); });
  return fold_review(context_.catalog, doubts, context_.options.review_page_bytes, precondition);
}

// It notes all changes anew, so that the era needs no note of an earlier one. Those may be deleted. The era
// counts only from its last note on, that of the restart: until then a recovery replays the era before.
void Recovery::finish(const Reinstatement& catalog, const cluster::Findings& findings, uint32_t epoch,
                      const std::vector<std::string>& late_doubts) {
  const auto in_turn = std::bind_front(&Turn::check, &turn_);
  const std::set<std::string> datasets = datasets_in(context_.catalog.view());
  const std::set<ObjectId> notes = notes_in(context_.catalog.view());
  catalog.forget_lost_notes(notes, datasets);
  salvage_.enter_absent(findings, in_turn);
  salvage_.undo_excess_drains(findings, in_turn);
  catalog.transact([&](Transaction& transaction) {
    proto::Lineage lineage = get_recovery(transaction);
    lineage.set_epoch(epoch);
    lineage.mutable_restore()->clear_doubts();
    lineage.mutable_restore()->set_progress("writing new notes");
    // The backup's hold may have been undone since, and would keep a repair waiting.
    if (const auto held = cluster::held_node(transaction.unguarded());
        held && !lineage.restore().after_declaration())
      cluster::release_node(transaction, held->node);
    put_recovery(transaction, std::move(lineage));
  });
  catalog.owe_all_notes(datasets);
  catalog.note_all(datasets);
  // The restart must not bear the epoch of a recovery that has taken over.
  const pb::Note restart = describe_restart(context_);
  catalog.transact([](Transaction&) {});
  keep_note(context_, restart);
  const ReviewLines open = fold_open(late_doubts, in_turn);
  edit([&](Restore& restore) {
    restore.set_recovered(true);
    if (!restore.doubts_agreed().empty()) {
      restore.clear_all_nodes_agreed();
      restore.clear_nodes_agreed();
    }
    if (restore.files_agreed() != 0 && restore.files_agreed() == restore.files_offered())
      restore.mutable_nodes_agreed()->Assign(findings.present.begin(), findings.present.end());
    restore.clear_files_offered();
    restore.clear_files_agreed();
    note_unheard(restore, findings);
    if (!findings.is_complete()) restore.set_lacked_many(true);
    note_late_doubts(restore, open);
    restore.set_knows_disks(true);
    restore.mutable_heard()->Assign(findings.disks.begin(), findings.disks.end());
    return true;
  });
  spdlog::info("the restored catalog has recovered what the disks hold");
}

}  // namespace corrow::dataset

#include "recovery/recovery.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <list>
#include <ranges>

#include "catalog/restore.h"
#include "recovery/replay.h"
#include "repair/relink.h"
#include "snapshots/snapshot_id.h"
#include "writing/notes.h"

namespace corrow::dataset {
namespace {

// In upkeep periods. Nodes that are still starting are not worth an administrator's attention.
constexpr int kShowDoubtsAfter = 6;
// A recovery that waits leaves the disks alone for this many times as long as it took to list them.
constexpr int kRest = 4;

std::set<std::string> datasets_in(const CatalogView& view) {
  std::set<std::string> names;
  view.scan<pb::Head>(key::kHeads, [&](const std::string& key, const auto&) {
    names.insert(key.substr(key::kHeads.size()));
  });
  return names;
}

pb::Note describe_restart(Context& context) {
  pb::Note note;
  auto& revisions = *note.mutable_restart()->mutable_revisions();
  const CatalogView view = context.catalog.view();
  for (const std::string& dataset : datasets_in(view)) {
    const auto table = context.tables.latest(view, dataset);
    revisions[dataset] = table->revision;
    if (table->live) *note.add_runs() = describe_run(view, table->live->id);
    const std::string prefix = key::tags(dataset);
    view.scan<pb::Tag>(prefix, [&](const std::string& key, const auto& tag) {
      *note.add_tags() = named_tag(dataset, key.substr(prefix.size()), *tag);
    });
  }
  return note;
}

}  // namespace

bool Recovery::upkeep(const std::stop_token& stop) {
  if (!pending_recovery(context_.catalog.view())) return true;
  if (Clock::now() >= next_attempt_ && salvage_.is_first_node()) attempt(stop);
  return false;
}

void Recovery::attempt(const std::stop_token& stop) {
  context_.catalog.transact([&](Transaction& transaction) {
    proto::Lineage lineage = get_recovery(transaction);
    if (lineage.restore().recoverer() == recoverer_) return;
    lineage.mutable_restore()->set_recoverer(recoverer_);
    put_recovery(transaction, std::move(lineage));
  });
  const auto start = Clock::now();
  cluster::Findings findings = salvage_.survey(stop);
  next_attempt_ = Clock::now() + std::min<Duration>(kRest * (Clock::now() - start), 1min);
  const Reinstatement catalog(context_, salvage_, findings, recoverer_);
  std::vector<std::string> doubts;
  for (const NodeId node : findings.absent)
    doubts.push_back(std::format("node {} does not answer, so its disk has not been read", node));
  if (!doubts.empty() && !may_go_on(catalog, doubts)) return;

  relink_recodings(context_.catalog, salvage_, findings,
                   std::bind_front(&Reinstatement::check_turn, &catalog));
  const Evidence evidence(findings, epoch_of(context_.catalog.view()));
  std::set<std::string> datasets = datasets_in(context_.catalog.view());
  datasets.insert_range(evidence.steps | std::views::keys);
  std::list<Replay> replays;
  for (const std::string& dataset : datasets)
    doubts.append_range(replays.emplace_back(context_, findings, evidence, catalog, dataset).save_facts());
  if (!may_go_on(catalog, doubts)) return;
  for (Replay& replay : replays) replay.save_last_batches(findings.absent.empty());
  save_tags(catalog, evidence);
  finish(catalog, evidence.last_epoch + 1);
}

// True if an administrator has agreed to each doubt. It shows the others, once they have stood for a while.
bool Recovery::may_go_on(const Reinstatement& catalog, const std::vector<std::string>& doubts) {
  if (std::exchange(doubts_, doubts) != doubts) doubts_since_ = Clock::now();
  const bool lasting = Clock::now() - doubts_since_ > kShowDoubtsAfter * context_.options.upkeep_period;
  std::vector<std::string> open;
  catalog.transact([&](Transaction& transaction) {
    proto::Lineage lineage = get_recovery(transaction);
    proto::Lineage::Restore& restore = *lineage.mutable_restore();
    open = doubts;
    std::erase_if(open, [&](const std::string& doubt) {
      return std::ranges::contains(restore.doubts_agreed(), doubt);
    });
    std::vector<std::string> shown = open;
    std::erase_if(shown, [&](const std::string& doubt) {
      return !lasting && !std::ranges::contains(restore.doubts(), doubt);
    });
    if (std::ranges::equal(shown, restore.doubts())) return;
    restore.mutable_doubts()->Assign(shown.begin(), shown.end());
    put_recovery(transaction, std::move(lineage));
  });
  return open.empty();
}

void Recovery::save_tags(const Reinstatement& catalog, const Evidence& evidence) {
  for (const pb::Note::NamedTag& named : evidence.tags) {
    const std::string key = key::tags(named.dataset()) + named.name();
    if (context_.catalog.view().find(key) != nullptr) continue;
    const SnapshotId id = SnapshotId::parse(named.snapshot()).value();
    catalog.transact([&](Transaction& transaction) {
      const CatalogView& view = transaction.unguarded();
      if (transaction.get<pb::Tag>(key) || id.revision > latest_revision(view, named.dataset()) ||
          !holds_snapshot(view, replay(view, named.dataset(), {}, id.revision), id))
        return;
      pb::Tag tag;
      tag.set_snapshot(named.snapshot());
      transaction.put(key, std::move(tag));
    });
  }
}

// The notes that it read are not in the catalog, and will be deleted. So it writes them anew.
void Recovery::finish(const Reinstatement& catalog, uint32_t epoch) {
  const auto edit = [&](const std::function<void(proto::Lineage&)>& change) {
    catalog.transact([&](Transaction& transaction) {
      proto::Lineage lineage = get_recovery(transaction);
      change(lineage);
      put_recovery(transaction, std::move(lineage));
    });
  };
  edit([&](proto::Lineage& lineage) { lineage.set_epoch(epoch); });
  const std::set<std::string> datasets = datasets_in(context_.catalog.view());
  for (const std::string& dataset : datasets) note_changes(context_, dataset);
  keep_note(context_, describe_restart(context_));
  edit([](proto::Lineage& lineage) { lineage.mutable_restore()->set_recovered(true); });
  spdlog::info("the restored catalog has recovered what the disks hold");
}

}  // namespace corrow::dataset

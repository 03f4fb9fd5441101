#include "removal/actions.h"

#include <algorithm>
#include <ranges>

#include "catalog/restore.h"
#include "snapshots/expiry.h"
#include "snapshots/published.h"
#include "snapshots/request.h"
#include "snapshots/tags.h"
#include "snapshots/usage.h"
#include "snapshots/write_limits.h"
#include "writing/receipts.h"

namespace corrow::dataset {
namespace {

// Any number but 0, which marks an abandoned request.
constexpr uint64_t kNoVersion = 1;

// What one request takes away.
struct Plan {
  pb::Removal removal;
  std::vector<pb::Change::Run> runs;
  Json report = Json::object();  // Beside what goes.
};

Json report_of(const CatalogView& view, const std::map<VersionId, uint32_t>& versions, size_t snapshots,
               const Usage& usage) {
  std::vector in_order(std::from_range, versions | std::views::keys);
  std::ranges::sort(in_order, {}, [&](VersionId id) { return std::pair(id.run, versions.at(id)); });
  Json runs = Json::array();
  for (const VersionId id : in_order)
    runs.push_back({{"run", id.run},
                    {"version", versions.at(id)},
                    {"rows", view.read<pb::Version>(key::version(id))->rows()}});
  return {{"runs", std::move(runs)},
          {"snapshots", snapshots},
          {"index_bytes", usage.index_bytes},
          {"raw_bytes", usage.raw_bytes},
          {"unmeasured", usage.unmeasured}};
}

size_t newly_expired(const Lifetimes& lifetimes, const pb::Expiry& expiry) {
  return std::ranges::count_if(lifetimes.revisions(), [&](uint64_t revision) {
    return has_expired(expiry, revision) && !has_expired(lifetimes.expiry(), revision);
  });
}

// It reads every version, so a transaction that did this would seldom commit beside loads.
Json report_of(const Context& context, const CatalogView& view, const std::string& dataset,
               const RunTable& table, const Plan& plan) {
  const Lifetimes lifetimes(view, dataset);
  if (!plan.removal.has_expiry()) {
    std::map<VersionId, uint32_t> deleted;
    for (const pb::Change::Run& run : plan.runs)
      deleted[{run.write(), run.run()}] = table.find(run.run())->version;
    return report_of(view, deleted, 0,
                     usage_of(context, view, lifetimes, {std::from_range, deleted | std::views::keys}));
  }
  const std::set<VersionId> kept = lifetimes.kept(view);
  const std::set<VersionId> left =
      plan.removal.all() ? std::set<VersionId>() : lifetimes.kept(view, plan.removal.expiry());
  std::map<VersionId, uint32_t> gone = lifetimes.all();
  std::erase_if(gone,
                [&](const auto& each) { return !kept.contains(each.first) || left.contains(each.first); });
  const Usage before = usage_of(context, view, lifetimes, kept);
  const Usage after = usage_of(context, view, lifetimes, left);
  return report_of(
      view, gone, newly_expired(lifetimes, plan.removal.expiry()),
      {before.index_bytes - after.index_bytes, before.raw_bytes - std::min(before.raw_bytes, after.raw_bytes),
       before.unmeasured - std::min(before.unmeasured, after.unmeasured)});
}

std::set<uint32_t> runs_in(const Json& request) {
  if (has(request, "runs") == flag_of(request, "all"))
    fail(Fault::kInput, "give either the 'runs' to delete, or 'all'");
  if (!has(request, "runs")) return {};
  const Json& list = request["runs"];
  if (!list.is_array() || list.empty() || list.size() > kMaxRunsInLoad)
    fail(Fault::kInput, "'runs' must be a list of 1 to {} runs", kMaxRunsInLoad);
  std::set<uint32_t> runs;
  for (const Json& run : list) runs.insert(number_of({{"run", run}}, "run"));
  return runs;
}

[[noreturn]] void fail_live(uint32_t run) {
  fail(Fault::kConflict, "run {} is live, so it can't be deleted; close it first", run);
}

Plan plan_runs(const std::string& dataset, const RunTable& table, const std::set<uint32_t>& runs,
               uint64_t seen) {
  Plan plan;
  for (const uint32_t run : runs) {
    if (table.is_live(run)) fail_live(run);
    const RunTable::Entry* saved = table.find(run);
    if (saved == nullptr) fail(Fault::kInput, "dataset '{}' has no run {}", dataset, run);
    if (saved->changed > seen)
      fail(Fault::kConflict, "run {} has just become version {}; delete it again if that is to go too", run,
           saved->version);
    plan.runs.push_back(run_change(saved->id, 0, std::nullopt));
  }
  return plan;
}

// The dataset's revisions that may not expire, with who holds them.
using Holders = std::multimap<uint64_t, std::string>;

Holders holders_of(Context& context, const Caller& caller, const CatalogView& view,
                   const std::string& dataset) {
  // Release 0.9.0 let a tag or a result name a snapshot of a published name.
  if (context.tables.latest(view, dataset)->is_published) return {};
  Holders held = published_holds(context.tables, view, dataset, [&](const std::string& name, uint64_t write) {
    return context.readers.may_read_write(view, caller, name, write);
  });
  held.insert_range(held_revisions(view, dataset, {}, [&](const std::string& owner) {
    return context.readers.may_read(view, caller, owner);
  }));
  return held;
}

Plan plan_all(const std::string& dataset, const RunTable& table, const Holders& held, uint64_t seen) {
  if (table.live) fail_live(table.live->id.run);
  if (!held.empty())
    fail(Fault::kConflict, "{} holds a snapshot of dataset '{}'; untag or unpublish it first",
         held.begin()->second, dataset);
  if (table.shown_revision > seen)
    fail(Fault::kConflict, "dataset '{}' has just changed; delete it again if that is to go too", dataset);
  Plan plan;
  plan.removal.set_all(true);
  // Its own revision makes no snapshot.
  plan.removal.mutable_expiry()->set_before(table.revision + 2);
  return plan;
}

struct Age {
  Nanos least = 0;
  Nanos now = 0;
};

// What a report has shown, or else everything.
pb::Expiry expiry_in(const Json& request) {
  pb::Expiry expiry;
  expiry.set_before(UINT64_MAX);
  if (!has(request, "expiry")) return expiry;
  const Json& given = request["expiry"];
  if (!given.is_array() || given.empty() || !std::ranges::all_of(given, &Json::is_number_unsigned) ||
      !std::ranges::is_sorted(given.get<std::vector<uint64_t>>()))
    fail(Fault::kInput, "'expiry' must be as the report gave it, not {:.60}", given.dump());
  for (const uint64_t revision : given) expiry.add_spared(revision);
  expiry.set_before(given.back());
  return expiry;
}

// The revisions of the tags that were removed after `seen`.
std::set<uint64_t> untagged_since(const CatalogView& view, const std::string& dataset, uint64_t seen) {
  std::set<uint64_t> revisions;
  for (uint64_t step = latest_revision(view, dataset); step > seen; --step) {
    const auto tag =
        view.read<pb::Tag>(key::untagged(dataset, change_at(view, dataset, step)->removal().tag()));
    if (const auto id = tag ? SnapshotId::parse(tag->snapshot()) : std::nullopt)
      revisions.insert(id->revision);
  }
  return revisions;
}

// A snapshot is superseded by the next change of the table. Only those up to `seen` count.
Plan plan_expiry(const CatalogView& view, const std::string& dataset, std::optional<Age> age,
                 const Holders& held, const pb::Expiry& shown, uint64_t seen) {
  const Lifetimes lifetimes(view, dataset);
  const auto after_seen = std::ranges::upper_bound(lifetimes.revisions(), seen);
  uint64_t before = after_seen == lifetimes.revisions().begin() ? 0 : *std::prev(after_seen);
  bool is_dated = true;
  if (age) {
    const std::vector<Nanos> dates = lifetimes.dates(age->now);
    const size_t old = std::ranges::upper_bound(dates, age->now - age->least) - dates.begin();
    before = std::min(before, old == 0 ? 0 : lifetimes.revisions()[old - 1]);
    is_dated = dates.size() == lifetimes.revisions().size();
  }
  Plan plan;
  pb::Expiry& expiry = *plan.removal.mutable_expiry();
  expiry.set_before(std::max(before, lifetimes.expiry().before()));
  const std::set<uint64_t> untagged = untagged_since(view, dataset, seen);
  std::set<std::string> holders;
  for (const uint64_t revision : lifetimes.revisions()) {
    if (revision >= expiry.before() || has_expired(lifetimes.expiry(), revision)) continue;
    if (const auto [first, end] = held.equal_range(revision); revision < before)
      holders.insert_range(std::ranges::subrange(first, end) | std::views::values);
    if (revision >= before || held.contains(revision) || untagged.contains(revision) ||
        !has_expired(shown, revision))
      expiry.add_spared(revision);
  }
  plan.report = {{"held_by", holders}, {"expiry", std::vector(std::from_range, expiry.spared())}};
  plan.report["expiry"].push_back(expiry.before());
  // A change that takes nothing still starts the clock for those that have no time.
  if (newly_expired(lifetimes, expiry) == 0 && is_dated) plan.removal.clear_expiry();
  return plan;
}

// Nothing reads a name's earlier snapshots, so they expire at once, and the version's bytes are freed.
Plan plan_unpublishing(const std::string& name, const RunTable& table, uint32_t version) {
  const uint32_t run = published_version(name, table, version).id.run;
  if (table.closed.size() == 1) return plan_all(name, table, {}, table.revision);
  Plan plan = plan_runs(name, table, {run}, table.revision);
  plan.removal.mutable_expiry()->set_before(table.revision + 1);
  return plan;
}

void require_dataset(const std::string& dataset, const RunTable& table) {
  if (!table.exists()) fail(Fault::kInput, "there is no dataset '{}'", dataset);
}

// `plan` gives nullopt if an earlier try has landed, though a restore has taken its receipt.
template <class Planner>
Json carry_out(Context& context, const pb::Author& author, const Json& request, const Planner& plan) {
  const std::string dataset = dataset_of(request);
  const std::string receipt = receipt_key_of(request);
  const bool acts = flag_of(request, "yes");
  const AgreedTime time = acts ? AgreedTime(context.options) : AgreedTime();
  Json answer;
  const auto decide = [&](Transaction& transaction) {
    answer = Json::object();
    if (acts && is_done(transaction, receipt)) return;
    const auto table = context.tables.latest(transaction, dataset);
    const uint64_t seen = std::min(table->revision, dataset_revision_of(request).value_or(table->revision));
    std::optional<Plan> planned = plan(transaction.unguarded(), dataset, *table, seen);
    if (!planned) return;
    if (!acts) {
      answer = report_of(context, transaction.unguarded(), dataset, *table, *planned);
      answer.update(planned->report);
      answer["dataset_revision"] = seen;
      return;
    }
    put_receipt(transaction, receipt, kNoVersion);
    if (planned->removal.has_expiry() || !planned->runs.empty())
      put_removal(transaction, dataset, *table, time, std::move(planned->removal), planned->runs);
    sign_change(transaction, dataset, *table, author);
  };
  with_usage(context, [&] { context.catalog.transact(decide); });
  return answer;
}

// Whether a change after `seen` has deleted just these runs, or with none, the dataset.
bool was_deleted(const CatalogView& view, const std::string& dataset, const RunTable& table,
                 const std::set<uint32_t>& runs, uint64_t seen) {
  return std::ranges::any_of(std::views::iota(seen + 1, table.revision + 1), [&](uint64_t revision) {
    const auto change = change_at(view, dataset, revision);
    return change->has_removal() && changes_table(*change) && !change->has_imported() &&
           std::ranges::equal(change->runs(), runs, {}, &pb::Change::Run::run);
  });
}

Json usage_report(const Context& context, const Caller& caller, const std::string& dataset) {
  const CatalogView view = context.catalog.view();
  require_recovered(view);
  const Lifetimes lifetimes(view, dataset);
  const std::set<VersionId> kept = lifetimes.kept(view);
  const Usage usage = usage_of(context, view, lifetimes, kept);
  const size_t unfreed = std::ranges::count_if(lifetimes.all() | std::views::keys, [&](VersionId id) {
    return !kept.contains(id) && !view.read<pb::Version>(key::version(id))->freed();
  });
  return {{"index_bytes", usage.index_bytes},
          {"raw_bytes", usage.raw_bytes},
          {"unmeasured", usage.unmeasured},
          {"versions", kept.size()},
          {"to_free", unfreed},
          {"quota", caller.quota > 0 ? Json(caller.quota) : Json()},
          {"owned_bytes", bytes_owned(context, view, caller)}};
}

}  // namespace

Json untag(Context& context, const pb::Author& author, const Json& request) {
  const std::string dataset = dataset_of(request);
  const std::string name = text_of(request, "name");
  context.catalog.transact([&](Transaction& transaction) {
    const auto table = context.tables.latest(transaction, dataset);
    if (transaction.get<pb::Tag>(key::untagged(dataset, name))) return;
    if (!transaction.get<pb::Tag>(key::tags(dataset) + name))
      fail(Fault::kInput, "dataset '{}' has no tag {:.200?}", dataset, name);
    pb::Removal removal;
    removal.set_tag(name);
    put_removal(transaction, dataset, *table, AgreedTime(), std::move(removal));
    sign_change(transaction, dataset, *table, author);
  });
  return Json::object();
}

Json delete_runs(Context& context, const Caller& caller, const pb::Author& author, const Json& request) {
  const std::set<uint32_t> runs = runs_in(request);
  return carry_out(context, author, request,
                   [&](const CatalogView& view, const std::string& dataset, const RunTable& table,
                       uint64_t seen) -> std::optional<Plan> {
                     if (was_deleted(view, dataset, table, runs, seen)) return std::nullopt;
                     if (!runs.empty() || !table.staged) require_dataset(dataset, table);
                     return runs.empty()
                                ? plan_all(dataset, table, holders_of(context, caller, view, dataset), seen)
                                : plan_runs(dataset, table, runs, seen);
                   });
}

Json expire(Context& context, const Caller& caller, const pb::Author& author, const Json& request) {
  const Json age = request.value("older_than", Json());
  if (!age.is_number_integer() || age < 0 || age > INT64_MAX)
    fail(Fault::kInput, "'older_than' must be a whole number of nanoseconds, and not negative; not {:.60}",
         age.dump());
  // No clock has a say in what is older than 0.
  const auto wanted = age == 0
                          ? std::nullopt
                          : std::optional(Age{age.get<Nanos>(), std::min(context.options.cluster_clock(),
                                                                         context.options.agreed_clock())});
  return carry_out(
      context, author, request,
      [&](const CatalogView& view, const std::string& dataset, const RunTable& table, uint64_t seen) {
        require_dataset(dataset, table);
        Holders held = holders_of(context, caller, view, dataset);
        for (const auto& [original, id] : last_import(view, dataset, table).cited())
          held.emplace(SnapshotId::parse(id).value().revision, "a result at the first site");
        // An unfinished import has superseded nothing.
        return plan_expiry(view, dataset, wanted, held, expiry_in(request),
                           table.staged ? std::min(seen, table.shown_revision) : seen);
      });
}

Json unpublish(Context& context, const pb::Author& author, const Json& request) {
  const uint32_t version = number_of(request, "version");
  Json confirmed = request;
  confirmed["yes"] = true;
  return carry_out(context, author, confirmed,
                   [&](const CatalogView& view, const std::string& name, const RunTable& table,
                       uint64_t seen) -> std::optional<Plan> {
                     const auto has_it = [&](const RunTable& each) {
                       return each.is_published &&
                              std::ranges::contains(each.closed, version, &RunTable::Entry::version);
                     };
                     if (!has_it(table) && has_it(replay(view, name, {}, seen))) return std::nullopt;
                     return plan_unpublishing(name, table, version);
                   });
}

Json report_usage(Context& context, const Caller& caller, const Json& request) {
  const std::string dataset = dataset_of(request);
  context.catalog.sync();
  Json answer;
  with_usage(context, [&] { answer = usage_report(context, caller, dataset); });
  return answer;
}

}  // namespace corrow::dataset

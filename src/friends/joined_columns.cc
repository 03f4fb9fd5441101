#include "friends/joined_columns.h"

#include <algorithm>
#include <ranges>

#include "base/column_finder.h"
#include "expr/suggest.h"
#include "friends/joined_rows.h"
#include "index/joined.h"
#include "load/late_checks.h"

namespace corrow::dataset {
namespace {

// What the parts of a friend's run were added to.
struct AddedTo {
  const Friend* owner;
  std::set<uint64_t> shown;    // The writes of those versions.
  std::set<uint64_t> pending;  // Likewise.

  // Throws kInput unless the values hold for that version.
  void require(const Numberings& numberings, VersionId version) const {
    const auto agrees = [alike = numberings.alike(version.write)](uint64_t write) {
      return alike.contains(write);
    };
    if (std::ranges::any_of(pending, agrees)) {
      fail(Fault::kInput,
           "friends: run {1} may have been renumbered, and only some of the values that '{0}' had there have "
           "been added again. Add the others too, if only as nulls. Or drop them all, with `corrow delete "
           "{1} --dataset {0} --yes`, and then add those that you want.",
           owner->name.dataset, version.run);
    }
    if (const auto other = std::ranges::find_if_not(shown, agrees); other != shown.end()) {
      fail(Fault::kInput,
           "friends: '{}' was added to another version of run {}, and its events may have been renumbered "
           "since. Search the snapshot that it was added to, leave the run out, or add the columns to this "
           "version.{}",
           owner->name.dataset, version.run,
           numberings.how_to_vouch(owner->of_dataset, *other, version.write));
    }
  }
};

class JoinedColumns : public Joined {
 public:
  JoinedColumns(Context& context, std::vector<std::shared_ptr<const Friend>> friends, Position position,
                std::string name)
      : context_(context),
        friends_(std::move(friends)),
        position_(std::move(position)),
        name_(std::move(name)) {
    for (const auto& each : friends_) {
      for (const Field& field : each->columns) {
        const auto [other, is_new] = owners_.emplace(field.name, each.get());
        if (!is_new) {
          fail(Fault::kInput, "friends: '{}' and '{}' both have a column '{}'. Leave one of them out.",
               other->second->name.dataset, each->name.dataset, field.name);
        }
        nullable_.insert(position_.inner(field.name));
      }
    }
  }

  Timeline lay_out(const CatalogView& view, const Snapshot& base) {
    const Timeline& stored = *base.timeline;
    Timeline timeline{stored.snapshot, stored.watermark, {}, stored.segments};
    std::set<std::string> names(std::from_range, owners_ | std::views::keys);
    std::shared_ptr<const Schema> schema;
    std::optional<std::string> shared_name;
    for (Timeline::Run run : stored.runs) {
      if (run.like_before == 0) {
        schema = std::make_shared<const Schema>(widened(*run.schema));
        names.insert_range(*run.schema | std::views::transform(&Field::name));
        shared_name = name_of_both(*run.schema);
      }
      if (shared_name) {
        refusals_[run.number] = std::format(
            "friends: '{}' has a column '{}', and so has run {}. Leave out the friend, or the run.",
            owners_.at(*shared_name)->name.dataset, *shared_name, run.number);
      }
      check_numbers(view, *base.table, run.number);
      run.schema = schema;
      timeline.add(std::move(run));
    }
    for (const std::string& name : position_.columns()) {
      if (position_.is_usual() || names.contains(name) || stored.segments.empty()) continue;
      fail(Fault::kInput, "position: there is no column {}. {}", expr::quote(name),
           expr::suggest(name, std::vector(std::from_range, names), "columns"));
    }
    return timeline;
  }

  const std::string& name() const override { return name_; }
  std::vector<std::string> friends() const override {
    return {std::from_range,
            friends_ | std::views::transform([](const auto& each) { return each->name.text(); })};
  }
  const std::set<std::string, std::less<>>& nullable() const override { return nullable_; }
  std::string shown(const std::string& column) const override { return position_.outer(column); }
  bool admits_all() const override { return refusals_.empty() && trials_.empty(); }

  void admit(uint32_t run) const override {
    if (refusals_.contains(run)) throw Error(Fault::kInput, refusals_.at(run));
  }

  void admit_by_rows(uint32_t run) const override {
    admit(run);
    if (!trials_.contains(run)) return;
    Trial& trial = trials_.at(run);
    const std::lock_guard lock(trial.mutex);
    if (trial.friends.empty()) return;
    const Numberings numberings =
        checked_numberings(context_, trial.friends[0].owner->of_dataset, run, [] {});
    for (const AddedTo& each : trial.friends) each.require(numberings, {trial.write, run});
    trial.friends.clear();
  }

  std::unique_ptr<JoinedLayer> join(const Timeline::Run& run, LayerReader& stored,
                                    SegmentCache& cache) const override {
    return std::make_unique<JoinedRows>(sources_of(run, stored.index().schema), stored, cache);
  }

 private:
  // What is yet to be settled when a search reaches a run. A refusal is not kept, since the owner may vouch.
  struct Trial {
    std::mutex mutex;
    uint64_t write = 0;
    std::vector<AddedTo> friends;
  };

  std::vector<JoinedRows::Source> sources_of(const Timeline::Run& run, const Schema& stored) const {
    admit_by_rows(run.number);
    std::vector<JoinedRows::Source> sources;
    ColumnFinder finder(stored);
    for (const Field& field : *run.schema) {
      JoinedRows::Source& source = sources.emplace_back(Field{position_.outer(field.name), field.type});
      if (const auto owner = owners_.find(source.field.name); owner != owners_.end()) {
        source.parts = parts_in(*owner->second, run.number);
      } else {
        source.stored = finder.index_of(source.field.name);
      }
    }
    return sources;
  }

  static std::span<const Part> parts_in(const Friend& owner, uint32_t run) {
    const auto found = owner.runs.find(run);
    return found == owner.runs.end() ? std::span<const Part>() : before_pending(found->second.parts);
  }

  std::optional<std::string> name_of_both(const Schema& stored) const {
    for (const Field& field : stored)
      if (owners_.contains(field.name)) return field.name;
    return std::nullopt;
  }

  Schema widened(Schema schema) const {
    const std::set stored(std::from_range, schema | std::views::transform(&Field::name));
    for (const auto& each : friends_)
      for (const Field& field : each->columns)
        if (!stored.contains(field.name)) schema.insert(schema.end() - 1, field);
    for (Field& field : schema) {
      field.name = position_.inner(field.name);
      if (Position::is_axis(field.name) && !is_float(field.type)) field.type = Type::kFloat64;
    }
    return schema;
  }

  void check_numbers(const CatalogView& view, const RunTable& table, uint32_t run) {
    const RunTable::Entry& entry = table.is_live(run) ? *table.live : *table.find(run);
    for (const auto& each : friends_) {
      const auto own = each->runs.find(run);
      if (own == each->runs.end()) continue;
      const std::span parts = own->second.parts;
      const size_t shown = before_pending(parts).size();
      AddedTo added{each.get()};
      for (size_t index = 0; index < parts.size(); ++index)
        (index < shown ? added.shown : added.pending)
            .insert(added_to(context_.histories, view, each->of_dataset, parts[index], run));
      if (shown == 0) added.shown.insert(0);
      added.shown.erase(entry.id.write);
      if (!added.shown.empty()) {
        for (const uint64_t write :
             Numberings(context_.histories, view, each->of_dataset, run).alike(entry.id.write))
          added.shown.erase(write);
      }
      if (added.shown.empty() && added.pending.empty()) continue;
      trials_[run].write = entry.id.write;
      trials_[run].friends.push_back(std::move(added));
    }
  }

  Context& context_;
  const std::vector<std::shared_ptr<const Friend>> friends_;
  const Position position_;
  const std::string name_;
  std::map<std::string, const Friend*> owners_;  // By the user's names of their columns.
  std::set<std::string, std::less<>> nullable_;
  std::map<uint32_t, std::string> refusals_;
  mutable std::map<uint32_t, Trial> trials_;
};

}  // namespace

std::shared_ptr<const Timeline> join(Context& context, const Snapshot& base,
                                     std::vector<std::shared_ptr<const Friend>> friends, Position position,
                                     std::string name) {
  auto joined =
      std::make_shared<JoinedColumns>(context, std::move(friends), std::move(position), std::move(name));
  auto timeline = std::make_shared<Timeline>(joined->lay_out(context.catalog.view(), base));
  timeline->joined = std::move(joined);
  return timeline;
}

}  // namespace corrow::dataset

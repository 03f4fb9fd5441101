#include "snapshots/numberings.h"

#include <algorithm>
#include <ranges>

namespace corrow::dataset {

std::optional<int64_t> rows_of(const pb::Version& version) {
  if (!version.freed()) return version.rows();
  return version.has_freed_rows() ? std::optional(version.freed_rows()) : std::nullopt;
}

bool has_same_events(const pb::Version& one, const pb::Version& other) {
  return one.fields_digest() != 0 && one.fields_digest() == other.fields_digest() &&
         (one.raw_digest() == other.raw_digest() || one.raw_digest() == 0 || other.raw_digest() == 0);
}

pb::Numbering kept_numbering(uint64_t write) {
  pb::Numbering numbering;
  numbering.set_same_as(write);
  return numbering;
}

History whole_history(const CatalogView& view, const std::string& dataset) {
  History history;
  for (uint64_t step = 1, latest = latest_revision(view, dataset); step <= latest; ++step) {
    const auto change = change_at(view, dataset, step);
    for (const pb::Change::Run& run : change->runs())
      if (run.has_span()) history[run.run()].push_back(run);
  }
  return history;
}

Numberings::Numberings(const CatalogView& view, std::span<const pb::Change::Run> history,
                       const Checks& checks) {
  for (uint64_t current = 0; const pb::Change::Run& made : history) {
    const uint64_t before = std::exchange(current, made.write());
    if (find(current) != nullptr) continue;
    Version version{{current, made.run()}, made.version(), made.version() > 1 ? before : 0};
    const auto saved = view.read<pb::Version>(key::version(version.id));
    if (saved) version.rows = rows_of(*saved);
    if (const auto later = view.get<pb::Numbering>(key::numbering(version.id))) {
      version.stated = *later;
    } else if (checks.contains(current)) {
      version.stated = checks.at(current);
    } else if (saved && (saved->has_numbering() || version.replaced == 0)) {
      version.stated = saved->numbering();
    }
    const pb::Numbering stated = version.stated.value_or(pb::Numbering());
    const bool keeps =
        find(stated.same_as()) != nullptr && (!stated.gains() || is_complete(stated.same_as()));
    version.numbering = keeps ? numbering_of(stated.same_as()) : current;
    versions_.push_back(std::move(version));
  }
}

const Numberings::Version* Numberings::find(uint64_t write) const {
  const auto found = std::ranges::find(versions_, write, [](const Version& each) { return each.id.write; });
  return found == versions_.end() ? nullptr : &*found;
}

uint64_t Numberings::numbering_of(uint64_t write) const {
  const Version* version = find(write);
  return version != nullptr ? version->numbering : write;
}

bool Numberings::all_agree_with(uint64_t write) const {
  return std::ranges::all_of(versions_, [&](const Version& each) { return agree(each.id.write, write); });
}

// A step that keeps a numbering only loses events, or only gains them and starts from a complete version. So
// the largest version has all the numbers. That can't be said of steps that were merely vouched for.
bool Numberings::is_complete(uint64_t write) const {
  const Version* own = find(write);
  return own != nullptr && std::ranges::all_of(versions_, [&](const Version& each) {
           return each.rows && each.rows <= own->rows && !(each.stated && each.stated->is_vouched());
         });
}

bool Numberings::times_mislead() const {
  return std::ranges::any_of(versions_ | std::views::drop(1), [](const Version& each) {
    const bool is_new = each.numbering == each.id.write;
    return is_new && (each.replaced == 0 || !each.stated || each.stated->times_mislead());
  });
}

std::string Numberings::how_to_vouch(const std::string& dataset, uint64_t one, uint64_t other) const {
  if (find(one) == nullptr || find(other) == nullptr) return "";
  const Version* first = std::min(find(one), find(other));
  const std::span later(first + 1, versions_.data() + versions_.size());
  if (std::ranges::contains(later, uint64_t{0}, &Version::replaced)) return "";  // The run was deleted.
  return std::format(
      " If columns tell its events of one time apart, the owner of '{0}' can have the versions compared by "
      "those: `corrow vouch {1} --key COLUMN --dataset {0}`. If every number has meant the same event from "
      "version {2} on, they can say so: `corrow vouch {1} --since {2} --dataset {0}`.",
      dataset, first->id.run, first->number);
}

}  // namespace corrow::dataset

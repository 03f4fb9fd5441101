#include "snapshots/numberings.h"

#include <algorithm>
#include <ranges>

#include "base/text.h"

namespace corrow::dataset {
namespace {

// These places, and all that the edges lead to.
std::set<size_t> reached(const std::multimap<size_t, size_t>& edges, std::set<size_t> places) {
  for (std::vector open(std::from_range, places); !open.empty();) {
    auto [edge, end] = edges.equal_range(open.back());
    for (open.pop_back(); edge != end; ++edge)
      if (places.insert(edge->second).second) open.push_back(edge->second);
  }
  return places;
}

}  // namespace

std::optional<int64_t> rows_of(const pb::Version& version) {
  if (!version.freed()) return version.rows();
  return version.has_freed_rows() ? std::optional(version.freed_rows()) : std::nullopt;
}

bool may_have_same_events(const pb::Version& one, const pb::Version& other) {
  return one.fields_digest() != 0 && one.fields_digest() == other.fields_digest() &&
         (one.raw_digest() == other.raw_digest() || one.raw_digest() == 0 || other.raw_digest() == 0);
}

pb::Numbering kept_numbering(uint64_t write) {
  pb::Numbering numbering;
  numbering.set_same_as(write);
  numbering.set_is_final(true);
  return numbering;
}

void put_findings(Transaction& transaction, const std::string& dataset, const RunTable& table,
                  const AgreedTime& time, std::span<const pb::Finding> findings) {
  put_removal(transaction, dataset, table, time, {});  // Readers rely on a change having that or runs.
  const std::string key = key::change(dataset, table.revision + 1);
  pb::Change change = *transaction.get<pb::Change>(key);
  change.mutable_findings()->Add(findings.begin(), findings.end());
  transaction.put(key, std::move(change));
}

Numberings::Numberings(RunHistories& histories, const CatalogView& view, const std::string& dataset,
                       uint32_t run, std::span<const pb::Finding> unsaved) {
  std::map<uint64_t, std::set<uint64_t>> vouched;  // As release 0.9.0 has them: by each group's first.
  std::set<uint64_t> checked;                      // Those that have a final finding.
  const auto state = [&](Version& version, const pb::Numbering& numbering) {
    // A node of release 0.9.0 answers a vouch by key with a link that is not final.
    const bool is_first_link =
        numbering.same_as() != 0 && version.compared.same_as() == 0 && !checked.contains(version.id.write);
    if (&version == versions_.data()) is_renumbered_elsewhere_ = numbering.times_mislead();
    if (numbering.is_vouched()) {
      vouched[numbering.same_as()].insert({numbering.same_as(), version.id.write});
    } else if (numbering.is_final() || !version.compared.is_final() || is_first_link) {
      version.compared = numbering;
      version.is_settled = true;
    }
  };
  std::vector<std::shared_ptr<const pb::Version>> records;
  for (uint64_t current = 0; const pb::Change::Run& made : histories.whole(view, dataset, run)) {
    const uint64_t before = std::exchange(current, made.write());
    if (!places_.emplace(current, versions_.size()).second) continue;
    Version& version =
        versions_.emplace_back(VersionId{current, run}, made.version(), made.version() > 1 ? before : 0);
    const auto saved = records.emplace_back(view.read<pb::Version>(key::version(version.id)));
    version.is_settled = version.replaced == 0 || (saved && saved->has_numbering());
    if (saved && saved->has_numbering()) state(version, saved->numbering());
    if (const auto later = view.get<pb::Numbering>(key::numbering(version.id))) state(version, *later);
  }

  std::vector<pb::Finding> findings = histories.findings(view, dataset, run);
  findings.append_range(unsaved);
  std::vector<std::set<uint64_t>> named;
  for (const pb::Finding& finding : findings) {
    if (places_.contains(finding.write())) state(versions_[places_[finding.write()]], finding.numbering());
    if (finding.numbering().is_final()) checked.insert(finding.write());
    if (finding.has_renumbered_elsewhere()) is_renumbered_elsewhere_ = finding.renumbered_elsewhere();
    if (!finding.alike().empty()) named.emplace_back(std::from_range, finding.alike());
  }
  named.append_range(vouched | std::views::values);

  for (auto&& [own, version] : std::views::enumerate(versions_)) {
    const auto other = places_.find(version.compared.same_as());
    if (other == places_.end() || !records[own] || !records[other->second]) continue;
    const pb::Version &later = *records[own], &earlier = *records[other->second];
    if (!version.compared.is_final() && has_own_records(later) && earlier.raw_digest() != 0) {
      version.is_settled = false;
      continue;
    }
    const bool are_equal = rows_of(later) && rows_of(later) == rows_of(earlier);
    if (are_equal || !version.compared.gains()) add_within(own, other->second);
    if (are_equal || version.compared.gains()) add_within(other->second, own);
  }

  writes_.assign_range(versions_ | std::views::transform([](const Version& each) { return each.id.write; }));
  for (const auto& [own, record] : std::views::enumerate(records)) {
    if (!record || record->original().empty()) continue;
    const size_t original = place_for(leading_number<uint64_t>(record->original().substr(0, 16), 16));
    add_within(own, original);
    if (!record->original().ends_with("_live")) add_within(original, own);
  }
  for (const std::set<uint64_t>& writes : named) {
    const size_t group = writes_.size();
    writes_.push_back(0);
    for (const uint64_t write : writes) add_within(place_for(write), group);
  }
}

size_t Numberings::place_for(uint64_t write) {
  const auto [found, is_new] = places_.try_emplace(write, writes_.size());
  if (is_new) writes_.push_back(write);
  return found->second;
}

void Numberings::add_within(size_t part, size_t whole) {
  wholes_.emplace(part, whole);
  parts_.emplace(whole, part);
}

const Numberings::Version* Numberings::find(uint64_t write) const {
  const auto found = places_.find(write);
  return found != places_.end() && found->second < versions_.size() ? &versions_[found->second] : nullptr;
}

std::set<uint64_t> Numberings::writes_within(std::set<size_t> places) const {
  std::set<uint64_t> writes;
  for (const size_t place : reached(parts_, std::move(places)))
    if (writes_[place] != 0) writes.insert(writes_[place]);
  return writes;
}

bool Numberings::are_settled() const { return std::ranges::all_of(versions_, &Version::is_settled); }

std::set<uint64_t> Numberings::alike(uint64_t write) const {
  return places_.contains(write) ? writes_within(reached(wholes_, {places_.at(write)})) : std::set{write};
}

bool Numberings::all_agree_with(uint64_t write) const {
  return std::ranges::includes(alike(write), places_ | std::views::keys);
}

bool Numberings::is_complete(uint64_t write) const {
  return places_.contains(write) && writes_within({places_.at(write)}) == alike(write);
}

std::set<std::set<uint64_t>> Numberings::groups() const {
  std::set<std::set<uint64_t>> groups;
  for (const size_t whole : parts_ | std::views::keys) {
    std::set<uint64_t> group = writes_within({whole});
    if (std::ranges::any_of(groups, [&](const auto& other) { return std::ranges::includes(other, group); }))
      continue;
    std::erase_if(groups, [&](const auto& other) { return std::ranges::includes(group, other); });
    groups.insert(std::move(group));
  }
  return groups;
}

// Each version was compared only with the one before. That speaks for versions further apart only if no other
// step has stirred the times.
bool Numberings::times_mislead() const {
  std::set<uint64_t> parting, stirring;
  for (const Version& each : versions_ | std::views::drop(1)) {
    if (each.compared.stirs_times()) stirring.insert(each.id.write);
    // Whether it has parted from a version that the one before it agreed with.
    if (each.replaced != 0 && std::ranges::includes(alike(each.id.write), alike(each.replaced))) continue;
    if (each.replaced == 0 || !each.is_settled || each.compared.times_mislead()) return true;
    parting.insert(each.id.write);
  }
  return is_renumbered_elsewhere_ ||
         (!parting.empty() && !stirring.empty() && (parting.size() > 1 || parting != stirring));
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

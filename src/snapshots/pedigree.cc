#include "snapshots/pedigree.h"

#include <algorithm>
#include <ranges>

#include "verdict.pb.h"

namespace corrow::dataset {
namespace {

VersionId id_of(const pb::Change::Run& change) { return {change.write(), change.run()}; }

bool follows_an_expiry(const CatalogView& view, const std::string& dataset, VersionId id) {
  if (view.find(key::expiry(dataset)) == nullptr) return false;
  for (uint64_t step = 1;; ++step) {
    const auto change = change_at(view, dataset, step);
    if (change->removal().has_expiry()) return true;
    if (std::ranges::contains(change->runs(), id, id_of)) return false;
  }
}

std::string verdict_key(VersionId id) { return std::format("verdict/{:016x}/{}", id.write, id.run); }

}  // namespace

std::optional<bool> find_slip(const CatalogView& view, VersionId made) {
  const auto verdict = view.get<pb::Verdict>(verdict_key(made));
  return verdict ? std::optional(verdict->slipped()) : std::nullopt;
}

void put_slip(Transaction& transaction, VersionId made, bool slipped) {
  pb::Verdict verdict;
  verdict.set_slipped(slipped);
  transaction.put(verdict_key(made), verdict);
}

std::optional<int64_t> rows_of(const pb::Version& version) {
  if (!version.freed()) return version.rows();
  return version.has_freed_rows() ? std::optional(version.freed_rows()) : std::nullopt;
}

Pedigree::Pedigree(const CatalogView& view, const std::string& dataset,
                   std::span<const pb::Change::Run> history) {
  for (const auto& [place, made] : std::views::enumerate(history)) {
    if (steps_.contains(made.write())) continue;
    const auto version = version_of(view, id_of(made));
    Step step{version->descent().from(), version->descent().gained(), version->descent().reuses()};
    if (!version->has_descent() && version->numbered_by() != 0 && place > 0)
      step = unrecorded_step(view, dataset, history.first(place), made);
    if (!steps_.contains(step.from)) step.from = 0;  // A restore may bring a version back alone.
    steps_[made.write()] = step;
    digests_[made.write()] = version->fields_digest();
    if (!version->freed()) stored_.push_back(made.write());
  }
}

// Release 0.7.0 compared a version with the one that it replaced. Only if it inherited records was it
// compared with the others that had not expired; and if it came with its own, then only by those.
Pedigree::Step Pedigree::unrecorded_step(const CatalogView& view, const std::string& dataset,
                                         std::span<const pb::Change::Run> before,
                                         const pb::Change::Run& made) {
  const auto version = version_of(view, id_of(made));
  const bool inherited = version->inherits_from() != 0 && version->raw_digest() != 0;
  for (const VersionId id : before | std::views::transform(id_of)) {
    const auto other = version_of(view, id);
    if (other->fields_digest() == version->fields_digest() &&
        numbering_of(id, *other) == version->numbered_by())
      return {id.write, 0};
  }
  const pb::Change::Run& replaced = before.back();
  const auto rows = rows_of(*version), rows_before = rows_of(*version_of(view, id_of(replaced)));
  const std::optional<bool> slipped = find_slip(view, id_of(made));
  if (slipped == true) return {};
  Step step{.from = replaced.write(),
            .is_unchecked = version->inherits_from() == 0 && version->raw_digest() != 0 && !slipped};
  if (rows && rows_before) {
    step.gained = *rows - *rows_before;
    if (version->inherits_from() == 0 && step.gained != 0) return {};
  } else if (made.span().start() == replaced.span().start() && made.span().end() < replaced.span().end()) {
    step.gained = -1;
  }
  step.reuses = step.gained > 0 && (!inherited || follows_an_expiry(view, dataset, id_of(made)));
  return step;
}

std::vector<uint64_t> Pedigree::line_of(uint64_t write) const {
  std::vector line{write};
  while (steps_.contains(line.back()) && steps_.at(line.back()).from != 0)
    line.push_back(steps_.at(line.back()).from);
  return line;
}

Pedigree::Doubts Pedigree::doubts() const {
  Doubts doubts;
  std::set<uint64_t> seen;
  for (const uint64_t later : stored_) {
    const std::vector line = line_of(later);
    const auto earlier = std::ranges::find_first_of(line | std::views::drop(1), stored_);
    if (earlier == line.end()) continue;
    for (const uint64_t made : std::ranges::subrange(line.begin(), earlier))
      if (steps_.at(made).is_unchecked && seen.insert(made).second) doubts.insert({made, *earlier, later});
  }
  return doubts;
}

Pedigree::Doubts Pedigree::doubts_between(uint64_t one, uint64_t other) const {
  Doubts between = doubts();
  std::erase_if(between, [up = line_of(one), down = line_of(other)](const Doubt& doubt) {
    return std::ranges::contains(up, doubt.made) == std::ranges::contains(down, doubt.made);
  });
  return between;
}

std::optional<std::vector<Pedigree::Step>> Pedigree::way(uint64_t from, uint64_t to) const {
  std::vector up = line_of(from), down = line_of(to);
  if (up.back() != down.back()) return std::nullopt;
  for (; !up.empty() && !down.empty() && up.back() == down.back(); down.pop_back()) up.pop_back();
  std::vector<Step> steps;
  std::vector<uint64_t> starts;  // The digest before each.
  const auto take = [&](const Step& step, uint64_t start, uint64_t end) {
    steps.push_back(step);
    starts.push_back(digests_.at(start));
    starts.erase(std::ranges::find(starts, digests_.at(end)), starts.end());
    steps.resize(starts.size());
  };
  for (const uint64_t write : up) {
    Step back = steps_.at(write);
    back.gained = -back.gained.value_or(1);  // A revert may have taken back new events.
    take(back, write, back.from);
  }
  for (const uint64_t write : down | std::views::reverse)
    take(steps_.at(write), steps_.at(write).from, write);
  return steps;
}

bool Pedigree::agree(uint64_t one, uint64_t other) const {
  const auto steps = way(one, other);
  if (!steps) return false;
  for (const auto& [place, later] : std::views::enumerate(*steps)) {
    for (const Step& earlier : std::span(*steps).first(place)) {
      // A step of which nothing is known is most likely a calibration.
      if (earlier.gained.value_or(0) < 0 && later.gained > 0 && (earlier.reuses || later.reuses))
        return false;
    }
  }
  return true;
}

bool Pedigree::has_all_of(uint64_t whole, uint64_t part) const {
  const auto steps = way(part, whole);
  return steps && std::ranges::all_of(*steps, [](const Step& step) { return step.gained >= 0; });
}

}  // namespace corrow::dataset

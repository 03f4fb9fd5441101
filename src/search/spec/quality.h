#pragma once

#include "search/spec/entry.h"

// A search's key `quality`: what a person declares about the detector. See docs/live-time.md.
namespace corrow {

// Times that differ by part. They are those of `all`, and for a part also its `own`.
struct PartTimes {
  TimeSet all;
  std::vector<TimeSet> own;  // For each part; or empty, if no entry names one.

  bool operator==(const PartTimes&) const = default;
  TimeSet of(size_t part) const;
  TimeSet of_any(std::span<const uint32_t> parts) const;  // Without `all`.
};

struct PromptScope;

struct Quality {
  static constexpr size_t kMostParts = 16'384;

  struct Column {
    std::string name;
    std::vector<int64_t> values;  // Ascending and distinct; at least one.
  };
  // It holds where all that it gives holds.
  struct Entry {
    std::optional<std::vector<uint32_t>> parts;  // Nullopt: the whole detector.
    std::optional<TimeSet> runs;                 // Their numbers, as intervals. They need not exist.
    TimeSet times{kAllTime};
  };

  std::optional<Nanos> longest_gap;
  bool is_accepted =
      false;  // On an earlier snapshot, so an entry's run may since have ended before its times.
  // Ordered by name. The parts are all combinations of their values, numbered from 0 with the last column
  // varying fastest. Without columns, the detector is part 0.
  std::vector<Column> columns;
  std::vector<Entry> off;
  std::vector<Entry> quiet;
  std::vector<Entry> undecided;

  size_t parts() const;
  // Of the three lists: their entries, intervals and ranges of runs.
  size_t size() const;
  // A value for each column, and back. Nullopt for a part that is not listed.
  std::vector<int64_t> values_of(size_t part) const;
  std::optional<size_t> part_with(std::span<const int64_t> values) const;

  // When `entries`, one of the three lists, hold. A run lasts from its first event or recorded time to its
  // last. Throws kInput for a time that looks like a date in a coarser unit, or an entry that can never
  // hold, if its runs or times lie in the `scope`.
  PartTimes times_of(std::span<const Entry> entries, const Timeline& timeline,
                     const PromptScope* scope = nullptr) const;
  // The cut on one event that fails it in the `own` times of its part.
  expr::Expression outside_own(const PartTimes& times) const;
  // As the key `quality` gives them: the parts, and as `off` what `times` has in common with `within`.
  Json as_off(const PartTimes& times, const TimeSet& within) const;
};

// Throws kInput.
std::shared_ptr<const Quality> read_quality(const SpecEntry& entry);

// The cuts on one event that a prompt, and a delayed event, must pass for its own part, and each of the
// search's `needed_parts`, not to be off. `off` is that of the search's quality.
std::array<expr::Expression, 2> part_cuts(const SearchSpec& search, const PartTimes& off);
// Adds to the members' cuts all that prompt_scope() leaves of their scope: those, and delayed_scope().
void keep_members_in_scope(SearchSpec& search, const PartTimes& off, const Timeline& timeline);

// Each interval is longer by `margin`.
TimeSet prolonged(TimeSet times, Nanos margin);
PartTimes prolonged(PartTimes times, Nanos margin);

}  // namespace corrow

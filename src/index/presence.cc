#include "index/presence.h"

#include <algorithm>
#include <bit>
#include <ranges>
#include <unordered_map>

#include "index/footer.h"

namespace corrow {
namespace {

constexpr uint32_t kTooMany = UINT32_MAX;

template <class T>
int64_t label_of(T value) {
  if constexpr (std::is_integral_v<T>) return static_cast<int64_t>(+value);
  return 0;
}

Label label_at(std::span<const ColumnValues> columns, size_t row) {
  Label label;
  for (const auto& [type, values] : columns)
    label.push_back(
        visit_type(type, [&]<class T>(T) { return label_of(static_cast<const T*>(values)[row]); }));
  return label;
}

// Equal labels have equal marks, and others do with a chance of 1 in 2^64, or for one column never.
void mark(std::span<uint64_t> marks, std::span<const ColumnValues> columns, size_t first) {
  std::ranges::fill(marks, 0);
  for (const auto& [type, values] : columns)
    visit_type(type, [&]<class T>(T) {
      for (size_t row = 0; row < marks.size(); ++row)
        marks[row] =
            ((marks[row] ^ marks[row] >> 32) + label_of(static_cast<const T*>(values)[first + row])) *
            0x9E3779B97F4A7C15;
    });
}

// As add() for each, of which there is at least one.
void add_all(Presence& presence, std::span<const Nanos> times) {
  presence.add(times.front());
  uint64_t longest = presence.longest;
  const uint64_t listed_over = presence.listed_over;
  for (size_t row = 1; row < times.size(); ++row) {
    const uint64_t gap = time_between(times[row - 1], times[row]);
    longest = std::max(longest, gap);
    ++presence.gaps[std::bit_width(gap)];
    if (gap > listed_over) [[unlikely]]
      presence.listed.push_back({times[row - 1] + 1, times[row]});
  }
  presence.count += times.size() - 1;
  presence.last = times.back();
  presence.longest = longest;
}

}  // namespace

void Presence::add(Nanos time) {
  if (count++ == 0) [[unlikely]] {
    first = last = time;
    return;
  }
  const uint64_t gap = time_between(last, time);
  longest = std::max(longest, gap);
  ++gaps[std::bit_width(gap)];
  if (gap > listed_over) [[unlikely]]
    listed.push_back({last + 1, time});
  last = time;
}

void Presence::append(const Presence& later) {
  if (later.count == 0) return;
  add(later.first);
  count += later.count - 1;
  last = later.last;
  longest = std::max(longest, later.longest);
  std::ranges::transform(gaps, later.gaps, gaps.begin(), std::plus());
  listed.append_range(later.listed);
}

void add_events(Presences& presences, std::span<const Nanos> times, std::span<const ColumnValues> columns,
                size_t most_labels, uint64_t listed_over) {
  if (!presences || times.empty()) return;
  auto of = [&](const Label& label) -> Presence& {
    return presences->try_emplace(label, Presence{.listed_over = listed_over}).first->second;
  };
  if (columns.empty()) {
    add_all(of({}), times);
    return;
  }
  constexpr size_t kRecentBits = 8, kLongStretch = 64;
  std::unordered_map<uint64_t, Presence*> known;
  std::array<std::pair<uint64_t, Presence*>, 1 << kRecentBits> recent{};
  std::vector<uint64_t> marks;
  for (size_t first = 0; first < times.size(); first += kBlockRows) {
    marks.resize(std::min<size_t>(kBlockRows, times.size() - first));
    mark(marks, columns, first);
    for (size_t row = 0; row < marks.size(); ++row) {
      auto& [its_mark, presence] = recent[marks[row] >> (64 - kRecentBits)];
      if (its_mark != marks[row] || !presence) [[unlikely]] {
        const auto [entry, is_new] = known.try_emplace(marks[row]);
        if (is_new) entry->second = &of(label_at(columns, first + row));
        if (presences->size() > most_labels) return presences.reset();
        its_mark = entry->first, presence = entry->second;
      }
      size_t end = row + kLongStretch;
      if (row % kLongStretch > 0 || end > marks.size() ||
          !std::all_of(&marks[row], &marks[end - 1] + 1, [&](uint64_t each) { return each == its_mark; })) {
        presence->add(times[first + row]);
        continue;
      }
      add_all(*presence, times.subspan(first + row, kLongStretch));
      row = end - 1;
    }
  }
}

void put_presences(Bytes& out, const Presences& presences) {
  if (!presences) return put(out, kTooMany);
  put<uint32_t>(out, presences->size());
  for (const auto& [label, presence] : *presences) {
    put_all(out, label);
    put(out, std::array{presence.first, presence.last});
    uint64_t used = 0;
    for (size_t bit = 0; bit < 64; ++bit) used |= uint64_t{presence.gaps[bit + 1] > 0} << bit;
    put(out, std::array{presence.longest, used});
    put<uint32_t>(out, presence.count);
    for (; used != 0; used &= used - 1) put<uint32_t>(out, presence.gaps[std::countr_zero(used) + 1]);
    put<uint32_t>(out, presence.listed.size());
    put_all(out, presence.listed);
  }
}

Presences get_presences(WireReader& in, size_t columns) {
  auto values = in.get<uint32_t>();
  if (values == kTooMany) return std::nullopt;
  std::map<Label, Presence> presences;
  for (; values > 0; --values) {
    Presence& presence = presences[in.get_all<int64_t>(columns)];
    presence.first = in.get<Nanos>();
    presence.last = in.get<Nanos>();
    presence.longest = in.get<uint64_t>();
    auto used = in.get<uint64_t>();
    presence.count = in.get<uint32_t>();
    presence.gaps[0] = std::max<uint64_t>(presence.count, 1) - 1;
    for (; used != 0; used &= used - 1)
      presence.gaps[0] -= presence.gaps[std::countr_zero(used) + 1] = in.get<uint32_t>();
    presence.listed = in.get_all<Interval>(in.get<uint32_t>());
  }
  return presences;
}

Bytes encode_presences(const Table& rows) {
  Bytes piece;
  for (const auto& [index, column] : std::views::enumerate(rows.columns)) {
    Presences presences;
    if (index == kTimeColumn ||
        (std::cmp_greater_equal(index, kFirstSelectionColumn) && has_presences(column.field.type)))
      presences.emplace();
    const ColumnValues values{column.field.type, column.data.data()};
    add_events(presences, rows.columns[kTimeColumn].values<Nanos>(),
               {&values, index == kTimeColumn ? 0U : 1U}, kFewValues);
    put_presences(piece, presences);
  }
  return piece;
}

}  // namespace corrow

#include "index/presence.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <ranges>

#include "index/footer.h"

namespace corrow {
namespace {

constexpr uint32_t kTooMany = UINT32_MAX;

template <class T>
bool add_values(std::map<int64_t, Presence>& presences, std::span<const Nanos> times, const T* values,
                size_t most) {
  constexpr int kSlotBits = 10;
  std::array<std::pair<int64_t, Presence*>, 1 << kSlotBits> recent{};
  for (size_t row = 0; row < times.size(); ++row) {
    int64_t value = 0;
    if constexpr (std::is_floating_point_v<T>) {
      if (std::isnan(values[row])) continue;
      value = std::bit_cast<int64_t>(values[row] + 0.0);
    } else if constexpr (std::is_integral_v<T>) {
      value = static_cast<int64_t>(+values[row]);
    }
    auto& [known, presence] = recent[static_cast<uint64_t>(value) * 0x9E3779B97F4A7C15 >> (64 - kSlotBits)];
    if (known != value || presence == nullptr) [[unlikely]] {
      known = value;
      presence = &presences[value];
      if (presences.size() > most) return false;
    }
    presence->add(times[row]);
  }
  return true;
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

void add_events(Presences& presences, std::span<const Nanos> times, Type type, const void* values,
                size_t most_values) {
  if (!presences) return;
  std::map<int64_t, Presence>& all = *presences;
  if (values == nullptr) {
    for (Presence& whole = all[0]; const Nanos time : times) whole.add(time);
  } else if (!visit_type(type, [&]<class T>(T) {
               return add_values(all, times, static_cast<const T*>(values), most_values);
             })) {
    presences.reset();
  }
}

void put_presences(Bytes& out, const Presences& presences) {
  if (!presences) return put(out, kTooMany);
  put<uint32_t>(out, presences->size());
  for (const auto& [value, presence] : *presences) {
    put(out, std::array{value, presence.first, presence.last});
    uint64_t used = 0;
    for (size_t bit = 0; bit < 64; ++bit) used |= uint64_t{presence.gaps[bit + 1] > 0} << bit;
    put(out, std::array{presence.longest, used});
    put<uint32_t>(out, presence.count);
    for (; used != 0; used &= used - 1) put<uint32_t>(out, presence.gaps[std::countr_zero(used) + 1]);
    put<uint32_t>(out, presence.listed.size());
    put_all(out, presence.listed);
  }
}

Presences get_presences(WireReader& in) {
  auto values = in.get<uint32_t>();
  if (values == kTooMany) return std::nullopt;
  std::map<int64_t, Presence> presences;
  for (; values > 0; --values) {
    Presence& presence = presences[in.get<int64_t>()];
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
    add_events(presences, rows.columns[kTimeColumn].values<Nanos>(), column.field.type,
               index == kTimeColumn ? nullptr : column.data.data(), kFewValues);
    put_presences(piece, presences);
  }
  return piece;
}

}  // namespace corrow

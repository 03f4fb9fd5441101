#include "load/own_records.h"

#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <ranges>

#include "snapshots/events.h"

namespace corrow::dataset {
namespace {

// Among so many records two checksums seldom agree by chance.
constexpr size_t kRecordsCompared = 4096;

}  // namespace

uint64_t print_of(const Table& events, uint32_t row) {
  const Address& address = events.columns.back().values<Address>()[row];
  return address.volume == 0 ? 0 : ((uint64_t{address.length} + 1) << 32) | address.checksum;
}

std::vector<OwnRecords::Verdict> OwnRecords::judge(const Table& events, const Table& stored,
                                                   const SameEvents& same) {
  using enum Verdict;
  std::vector verdicts(same.rows.size(), kNone);
  std::vector<hwy::K64V64> kept;
  for (size_t at = 0; at < verdicts.size(); ++at) {
    const uint64_t now = print_of(events, same.rows[at]), before = print_of(stored, same.stored_rows[at]);
    if (now == 0 || before == 0) continue;
    if (now != before) verdicts[at] = kOther;
    if (now == before && now >> 32 > 1) kept.push_back({.value = at, .key = now});
  }
  for (const std::span some : std::span(kept) | std::views::chunk(kRecordsCompared)) {
    hwy::VQSort(some.data(), some.size(), hwy::SortAscending());
    for (const auto equal :
         some | std::views::chunk_by([](const auto& a, const auto& b) { return a.key == b.key; }))
      if (equal.size() == 1) verdicts[equal.front().value] = kSame;
  }

  const auto now = [&, times = times_of(events)](size_t at) { return times[same.rows[at]]; };
  const auto before = [&, times = times_of(stored)](size_t at) { return times[same.stored_rows[at]]; };
  // A record that another has too still tells, if it stays between the same two events.
  for (const size_t at : kept | std::views::transform(&hwy::K64V64::value)) {
    const auto stays_beside = [&](size_t other) {
      return other < verdicts.size() && verdicts[other] == kSame &&
             (now(at) <=> now(other)) == (before(at) <=> before(other));
    };
    if (verdicts[at] == kNone && stays_beside(at - 1) && stays_beside(at + 1)) verdicts[at] = kSame;
  }

  const auto shift_of = [&](size_t at) {
    return static_cast<uint64_t>(now(at)) - static_cast<uint64_t>(before(at));
  };
  if (const auto first = std::ranges::find(verdicts, kSame); first != verdicts.end())
    shift_ = shift_of(first - verdicts.begin());
  for (size_t at = 0; at < verdicts.size(); ++at) {
    if (verdicts[at] == kSame) shift_ = shift_of(at);
    if (verdicts[at] == kNone && shift_ == shift_of(at)) verdicts[at] = kMovedAlike;
  }
  return verdicts;
}

}  // namespace corrow::dataset

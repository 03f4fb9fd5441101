#include "index/skim_writer.h"

#include <algorithm>

#include "base/parallel.h"
#include "index/encode_kernels.h"
#include "index/pair_skims.h"
#include "index/skim_parts.h"

namespace corrow {
namespace {

// All skims together take at most so many bytes for each of the segment's rows. Those of pairs have the first
// claim on some, and the other lists go by size.
constexpr size_t kBytesPerRow = 8;
constexpr size_t kPairBytesPerRow = 4;
// The lists of one column hold from one row in so many to one in so many, each at most a third of the last.
constexpr size_t kLongestList = 6;
constexpr size_t kShortestList = 2048;
constexpr size_t kListRatio = 3;

// `codes` has one for each row, and `counts` says how many rows have each.
void add_lists(Skim skim, std::span<const uint8_t> codes, std::span<const size_t> counts,
               std::vector<ChosenSkim>& lists) {
  const size_t first = lists.size();
  size_t most = codes.size() / kLongestList, rows = codes.size();
  for (size_t code = 0; code < counts.size() && rows > 0; rows -= counts[code++]) {
    if (rows > most) continue;
    skim.least = code;
    std::vector<uint32_t> own;
    if (lists.size() == first)
      own = EncodeKernels::best().outside(codes, 0, code - 1, rows);
    else
      std::ranges::copy_if(lists.back().rows, std::back_inserter(own),
                           [&](uint32_t row) { return codes[row] >= code; });
    lists.emplace_back(skim, std::move(own));
    if (rows <= codes.size() / kShortestList) break;
    most = rows / kListRatio;
  }
}

std::vector<ChosenSkim> choose_lists(const CodedRows& rows, const RareRows& rare) {
  std::vector<ChosenSkim> lists;
  std::array<size_t, kRarest + 1> by_rarity{};
  for (Rarity rarity = 0; rarity <= kRarest; ++rarity)
    by_rarity[rarity] = std::ranges::count(rare.of_row, rarity);
  add_lists({.kind = Skim::kOfRarity}, rare.of_row, by_rarity, lists);
  for (const uint32_t column : rare.marks) {
    const Book& book = *rows.books[column];
    std::vector<size_t> counts(book.size());
    for (size_t code = 0; code < counts.size(); ++code) counts[code] = book[code].rows;
    add_lists({.column = column, .kind = Skim::kOfCodes}, rows.codes[column], counts, lists);
  }
  return lists;
}

ChosenSkim followers_of_rarest(const CodedRows& rows, const Pace& pace, const RareRows& rare) {
  const std::span<const Nanos> times = rows.times;
  ChosenSkim followers{
      {.span = static_cast<Nanos>(pace.horizon), .kind = Skim::kOfFollowers, .least = kRarest}};
  size_t end = 0;
  auto follow = [&](size_t row) {
    size_t next = std::max(row, end);
    while (next > end && times[next - 1] == times[row]) --next;
    for (; next < times.size() && (next < row || time_between(times[row], times[next]) <= pace.horizon);
         ++next)
      followers.rows.push_back(next);
    end = next;
  };
  follow(0);
  for (const uint32_t row : rare.rarest()) follow(row);
  follow(times.size() - 1);
  return followers;
}

}  // namespace

PiecePlace write_skims(const CodedRows& rows, Bytes& object, ThreadPool* helpers) {
  const Pace pace(rows.times);
  const RareRows rare(rows, pace);
  // Live time needs the exact times of vetoing events, which come from lists.
  std::vector<std::span<const uint8_t>> without_time = rows.codes;
  for (const size_t byte : {0, 1}) without_time[rows.footer.time_byte_column(byte)] = {};
  const size_t entry_bytes = 6 +
                             std::ranges::count(without_time, rows.size(), &std::span<const uint8_t>::size) -
                             rare.marks.size() * 3 / 4;

  std::vector<ChosenSkim> chosen =
      choose_pair_skims(rows, pace, rare, rows.size() * kPairBytesPerRow / entry_bytes);
  const size_t pair_skims = chosen.size();
  chosen.push_back(followers_of_rarest(rows, pace, rare));
  std::ranges::move(choose_lists(rows, rare), std::back_inserter(chosen));
  std::ranges::stable_sort(std::span(chosen).subspan(pair_skims), {},
                           [](const ChosenSkim& each) { return each.rows.size(); });
  size_t room = rows.size() * kBytesPerRow;
  std::erase_if(chosen, [&](const ChosenSkim& each) {
    const size_t bytes = each.rows.size() * entry_bytes;
    if (each.rows.empty() || bytes > room || each.rows.size() > rows.size() / 3) return true;
    return room -= bytes, false;
  });
  std::ranges::stable_sort(chosen, {}, [](const ChosenSkim& each) { return each.rows.size(); });

  std::vector<Bytes> pieces(chosen.size());
  for_each_index(helpers, chosen.size(), [&](size_t index) {
    const Skim::Kind kind = chosen[index].skim.kind;
    pieces[index] =
        SkimParts::encode(chosen[index].rows, rows.times,
                          kind == Skim::kOfCodes || kind == Skim::kOfRarity ? rows.codes : without_time);
  });
  Skims skims{.rarities = rare.tables, .bursts = pace.bursts, .key = rare.key};
  for (size_t index = 0; index < chosen.size(); ++index) {
    Skim& skim = skims.all.emplace_back(chosen[index].skim);
    skim.rows = chosen[index].rows.size();
    skim.place = append_piece(pieces[index], object);
  }
  return append_piece(skims.encode(), object);
}

}  // namespace corrow

#include "index/rarity.h"

#include <algorithm>
#include <bit>
#include <numeric>

#include "index/encode_kernels.h"

namespace corrow {
namespace {

using Counts = std::array<uint64_t, Book::kCodes>;

// A size, such as an energy or a number of hits, has a long tail: one value in so many is this many times the
// median. A pulse shape has none.
constexpr uint64_t kTailShare = 512;
constexpr double kTailRatio = 4;
// A mark stands for the rarest rows, as a muon's flag does, if one of so many that have it is among them.
constexpr uint64_t kTellingShare = 4;
constexpr size_t kMostKeyValues = 64;

uint64_t sum_of(std::span<const uint64_t> counts) { return std::reduce(counts.begin(), counts.end()); }

Counts sample_of(std::span<const uint8_t> codes, const Pace& pace) {
  Counts counts{};
  for (const uint32_t first : pace.sample)
    for (const uint8_t code : codes.subspan(first, std::min<size_t>(kStretchRows, codes.size() - first)))
      ++counts[code];
  return counts;
}

bool is_size(const Book& book, const Counts& counts) {
  const uint64_t numbers = sum_of(std::span(counts).subspan(1));
  auto with_above = [&](uint64_t wanted) {
    size_t code = Book::kCodes - 1;
    for (uint64_t above = counts[code]; above <= wanted && code > 1;) above += counts[--code];
    return book[code].least;
  };
  const double median = with_above(numbers / 2);
  return median > 0 && with_above(numbers / kTailShare) > kTailRatio * median;
}

// By the share of rows that have the code or a higher one.
Skims::Rarities by_tail(uint32_t column, const Counts& counts) {
  Skims::Rarities table{column, {}};
  const uint64_t all = sum_of(counts);
  for (uint64_t code = Book::kCodes - 1, tail = 0; code > 0; --code) {
    tail += counts[code];
    table.of_code[code] = tail == 0 ? kRarest : std::min<int>(kRarest, std::bit_width(all / tail) - 1);
  }
  return table;
}

// The codes of a mark that stand for the rarest rows: by themselves, or by a bit that they may have.
Skims::Rarities by_company(uint32_t column, const Book& book, const Counts& rarest, bool has_bits) {
  auto tells = [&](auto is_among) {
    uint64_t rows = 0, rare = 0;
    for (size_t code = 0; code < book.size(); ++code)
      if (is_among(code)) rows += book[code].rows, rare += rarest[code];
    return rare > 0 && rare * kTellingShare >= rows;
  };
  uint64_t bits = 0;
  for (uint64_t bit = has_bits; bit != 0; bit <<= 1)
    if (tells([&](size_t code) { return (book[code].ones & bit) != 0; })) bits |= bit;
  Skims::Rarities table{column, {}};
  for (size_t code = 0; code < book.size(); ++code)
    if ((book[code].bits & bits) != 0 ||
        (rarest[code] > 0 && rarest[code] * kTellingShare >= book[code].rows))
      table.of_code[code] = kRarest;
  return table;
}

}  // namespace

RareRows::RareRows(const CodedRows& rows, const Pace& pace) : of_row(rows.size()) {
  auto add = [&](const Skims::Rarities& table) {
    if (std::ranges::max(table.of_code) == 0) return;
    tables.push_back(table);
    std::ranges::transform(
        rows.codes[table.column], of_row, of_row.begin(),
        [&](uint8_t code, Rarity so_far) { return std::max(so_far, table.of_code[code]); });
  };
  const Schema& schema = rows.footer.schema;
  const auto axes = position_columns(schema);
  double fewest_equal = 1;  // The chance that two rows have the same key.
  for (uint32_t column = 0; column < schema.size(); ++column) {
    if (!rows.books[column] || (axes && std::ranges::contains(*axes, column))) continue;
    const Counts counts = sample_of(rows.codes[column], pace);
    const uint64_t all = sum_of(counts);
    if (2 * std::ranges::max(counts) > all) marks.push_back(column);
    if (2 * std::ranges::max(counts) <= all && is_size(*rows.books[column], counts)) {
      add(by_tail(column, counts));
    } else if (!axes && !is_float(schema[column].type) &&
               Book::kCodes - std::ranges::count(counts, 0U) <= kMostKeyValues) {
      double equal = 0;
      for (const uint64_t count : counts)
        equal += std::pow(static_cast<double>(count) / static_cast<double>(all + 1), 2);
      if (schema[column].name == "module") equal = 0;  // As live time takes it too.
      if (equal < fewest_equal) fewest_equal = equal, key = column;
    }
  }
  const std::vector<uint32_t> by_size = rarest();
  for (const uint32_t column : marks) {
    Counts counts{};
    for (const uint32_t row : by_size) ++counts[rows.codes[column][row]];
    add(by_company(column, *rows.books[column], counts, !is_float(schema[column].type)));
  }
}

std::vector<uint32_t> RareRows::rarest() const {
  return EncodeKernels::best().outside(of_row, 0, kRarest - 1, std::ranges::count(of_row, kRarest));
}

}  // namespace corrow

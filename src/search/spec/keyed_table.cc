#include "search/spec/keyed_table.h"

#include <algorithm>
#include <cmath>
#include <format>
#include <ranges>

#include "search/spec/bins.h"

namespace corrow {
namespace {

// Cuts the rows' ranges of one key wherever any of them begins or ends.
expr::Keys pieces_of(const KeyRows& rows, size_t key, size_t keys) {
  std::vector<std::pair<int64_t, int>> changes;  // From which value on, and by how many, more rows hold it.
  for (size_t at = 2 * key; at < rows.size(); at += 2 * keys) {
    changes.emplace_back(rows[at], 1);
    changes.emplace_back(rows[at + 1] + 1, -1);
  }
  std::ranges::sort(changes);
  expr::Keys pieces;
  int holding = 0;
  for (const auto& [change, next] : changes | std::views::pairwise) {
    holding += change.second;
    if (holding == 0 || change.first == next.first) continue;
    pieces.first.push_back(change.first);
    pieces.last.push_back(next.first - 1);
  }
  return pieces;
}

// Replaces `found` with the combinations of keys that `row` stands for.
void find_combinations(std::span<const expr::Keys> keys, std::span<const int64_t> row,
                       std::vector<size_t>& found) {
  found.assign(1, 0);
  for (const auto& [key, pieces] : std::views::enumerate(keys)) {
    const size_t first = pieces.find(row[2 * key]), last = pieces.find(row[2 * key + 1]);
    for (size_t index = 0, count = found.size(); index < count; ++index) {
      const size_t before = found[index] * pieces.size();
      found[index] = before + first;
      for (size_t piece = first + 1; piece <= last; ++piece) found.push_back(before + piece);
    }
  }
}

std::string describe(std::span<const expr::Expression> names, std::span<const expr::Keys> keys,
                     size_t combination) {
  std::string text;
  for (size_t key = keys.size(); key-- > 0; combination /= keys[key].size())
    text.insert(0, std::format("{}{} {}", key > 0 ? ", " : "", names[key].text(),
                               keys[key].first[combination % keys[key].size()]));
  return text;
}

}  // namespace

expr::Lookup keyed_table(const std::string& name, const SpecEntry& table,
                         std::span<const expr::Expression> keys, const KeyRows& rows,
                         std::vector<expr::Edges> axes, const expr::Cells& values) {
  if (rows.empty()) table.refuse(std::format("this lists no {}.", keys.front().text()));
  for (size_t at = 0; at < rows.size(); at += 2) {
    const std::string_view key = keys[at / 2 % keys.size()].text();
    if (rows[at] > rows[at + 1])
      table.refuse(std::format("the range of {} from {} to {} is reversed.", key, rows[at], rows[at + 1]));
    // Larger values of a column are looked up as the largest, and so must not be found.
    if (rows[at] == INT64_MIN || rows[at + 1] == INT64_MAX)
      table.refuse(std::format("a value of {} is too large for a key.", key));
  }
  const size_t bins = values.real.size() / (rows.size() / (2 * keys.size()));
  size_t cells = bins;
  std::vector<expr::Keys> pieces;
  while (pieces.size() < keys.size()) {
    pieces.push_back(pieces_of(rows, pieces.size(), keys.size()));
    cells *= pieces.back().size();
    if (cells > kMaxBins)
      table.refuse(
          std::format("with all combinations of its keys, this is over the limit of {} cells.", kMaxBins));
  }
  expr::Cells spread{std::vector<double>(cells, NAN), std::vector<int64_t>(values.whole.empty() ? 0 : cells)};
  std::vector<bool> listed(cells / bins);
  std::vector<size_t> combinations;
  for (size_t row = 0; row * bins < values.real.size(); ++row) {
    find_combinations(pieces, std::span(rows).subspan(2 * keys.size() * row), combinations);
    for (const size_t combination : combinations) {
      if (listed[combination])
        table.refuse(std::format("{} is listed twice.", describe(keys, pieces, combination)));
      listed[combination] = true;
      std::copy_n(&values.real[row * bins], bins, &spread.real[combination * bins]);
      if (!values.whole.empty())
        std::copy_n(&values.whole[row * bins], bins, &spread.whole[combination * bins]);
    }
  }
  return {name, std::move(pieces), std::move(axes), std::move(spread), std::move(listed)};
}

}  // namespace corrow

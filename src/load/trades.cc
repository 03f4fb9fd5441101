#include "load/trades.h"

#include <algorithm>
#include <map>
#include <ranges>

#include "snapshots/events.h"

namespace corrow::dataset {
namespace {

// For each event whose value has changed, a stored row of the crowd that has that value to spare. Empty if
// one has none.
std::vector<std::pair<Match, uint32_t>> sources_in(const Crowd& crowd, const SharedColumn& column) {
  if (crowd.first + 1 == crowd.end) return {};
  std::multimap<std::string_view, uint32_t> spare;
  for (auto match = crowd.matches.begin(); const uint32_t at : std::views::iota(crowd.first, crowd.end)) {
    const bool is_matched = match != crowd.matches.end() && match->at == at;
    if (!is_matched || !column.keeps(*match)) spare.emplace(column.stored(at), at);
    match += static_cast<int>(is_matched);
  }
  std::vector<std::pair<Match, uint32_t>> sources;
  for (const Match match : crowd.matches) {
    if (column.keeps(match)) continue;
    const auto source = spare.find(column.given(match.row));
    if (source == spare.end()) return {};
    sources.emplace_back(match, source->second);
    spare.erase(source);
  }
  return sources;
}

std::optional<Slip> trade_in(Crowds& crowds, size_t index) {
  // What a crowd counts against one that has traded. A column that is made afresh has some such crowds by
  // chance, and more of the others. And some that have traded seem only to be refitted.
  constexpr double kOther = 2;
  constexpr double kRefitted = 0.25;
  const SharedColumn& column = crowds.judge().columns()[index];
  std::optional<Slip> first;
  double lead = 0;
  for (Stretch matches = crowds.matches();
       !matches.empty() && lead + static_cast<double>(matches.size()) > 0;) {
    const Crowd crowd = crowds.at_start(matches);
    matches = matches.subspan(crowd.matches.size());
    if (column.keeps(crowd.matches) || crowds.moves_with_position(index, crowd.first)) continue;
    const auto sources = sources_in(crowd, column);
    size_t traded = 0;
    size_t refitted = 0;
    for (const auto& [match, other] : sources) {
      const Crowds::Testimony testimony = crowds.hear(match, other);
      refitted += testimony.is_refitted;
      if (testimony.is_refitted || testimony.for_other <= 0) continue;
      ++traded;
      const std::span<const uint64_t> numbers = numbers_of(crowds.judge().stored());
      if (!first) first = {column.name(), numbers[match.at], numbers[other]};
    }
    lead += 2 * traded > sources.size() ? 1 : -(refitted > 0 ? kRefitted : kOther);
  }
  return lead > 0 ? first : std::nullopt;
}

}  // namespace

std::optional<Slip> find_trade(Crowds& crowds) {
  for (const auto [index, column] : crowds.judge().columns() | std::views::enumerate) {
    if (column.keeps(crowds.matches())) continue;
    if (auto trade = trade_in(crowds, index)) return trade;
  }
  return std::nullopt;
}

}  // namespace corrow::dataset

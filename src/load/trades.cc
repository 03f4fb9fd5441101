#include "load/trades.h"

#include <algorithm>
#include <map>
#include <ranges>

#include "snapshots/events.h"

namespace corrow::dataset {
namespace {

// Stored rows that follow each other closely, and the uploaded events that have their numbers.
struct Crowd {
  uint32_t first;
  uint32_t end;
  Stretch matches;
};

Crowd crowd_at_start(Stretch matches, std::span<const Nanos> times, double close) {
  const auto follows = [&](size_t at) {
    return at > 0 && at < times.size() && static_cast<long double>(times[at]) - times[at - 1] <= close;
  };
  uint32_t first = matches.front().at;
  uint32_t end = first + 1;
  while (follows(first)) --first;
  while (follows(end)) ++end;
  return {first, end,
          matches.first(std::ranges::lower_bound(matches, end, {}, &Match::at) - matches.begin())};
}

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

// Whether a column shows the event to be itself, and not the stored row `other`.
bool is_vouched_for(const StretchJudge& judge, Match match, uint32_t other) {
  return std::ranges::any_of(judge.columns(), [&](const SharedColumn& column) {
    return column.keeps(match) && !column.keeps(Match{match.row, other}) && !column.rises_around({&match, 1});
  });
}

std::optional<Slip> trade_in(const StretchJudge& judge, const SharedColumn& column, Stretch matches,
                             double close) {
  // A column that is made afresh has some such crowds by chance, and more of the others.
  constexpr size_t kTradedPerOther = 2;
  std::optional<Slip> first;
  size_t traded = 0;
  size_t others = 0;
  while (!matches.empty() && traded + matches.size() > kTradedPerOther * others) {
    const Crowd crowd = crowd_at_start(matches, times_of(judge.stored()), close);
    matches = matches.subspan(crowd.matches.size());
    if (column.keeps(crowd.matches)) continue;
    const auto sources = sources_in(crowd, column);
    const auto trade = std::ranges::find_if(
        sources, [&](const auto& source) { return !is_vouched_for(judge, source.first, source.second); });
    ++(trade == sources.end() ? others : traded);
    if (trade != sources.end() && !first) {
      const std::span<const uint64_t> numbers = numbers_of(judge.stored());
      first = {column.name(), numbers[trade->first.at], numbers[trade->second]};
    }
  }
  return traded > kTradedPerOther * others ? first : std::nullopt;
}

}  // namespace

std::optional<Slip> find_trade(const StretchJudge& judge, Stretch matches, double close) {
  for (const SharedColumn& column : judge.columns()) {
    if (column.keeps(matches)) continue;
    if (auto trade = trade_in(judge, column, matches, close)) return trade;
  }
  return std::nullopt;
}

}  // namespace corrow::dataset

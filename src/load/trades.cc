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

// What a crowd counts against one that has traded. A column that is made afresh has some such crowds by
// chance, and more of the others. And some that have traded seem only to be refitted.
constexpr double kOther = 2;
constexpr double kRefitted = 0.25;

// The crowds in which a column has changed, for and against a trade.
struct Vote {
  double lead = 0;
  std::optional<Slip> first;
};

// Two votes can refuse. In one, all columns together take the events for each other. In the other, nothing
// shows them to be themselves, as when they are numbered by a refitted measurement, which then always fits.
std::optional<Slip> trade_in(Crowds& crowds, size_t index) {
  const SharedColumn& column = crowds.judge().columns()[index];
  const std::span<const uint64_t> numbers = numbers_of(crowds.judge().stored());
  Vote shown;
  Vote unexplained;
  for (Stretch matches = crowds.matches();
       !matches.empty() &&
       std::max(shown.lead, unexplained.lead) + static_cast<double>(matches.size()) > 0;) {
    const Crowd crowd = crowds.at_start(matches);
    matches = matches.subspan(crowd.matches.size());
    if (column.keeps(crowd.matches)) continue;
    const bool is_positional = crowds.moves_with_position(index, crowd.first);
    const auto sources = sources_in(crowd, column);
    size_t traded = 0;
    size_t refitted = 0;
    bool is_explained = true;
    for (const auto& [match, other] : sources) {
      const Crowds::Testimony testimony = crowds.hear(match, other);
      const auto note = [&](Vote& vote) {
        if (!vote.first) vote.first = {column.name(), numbers[match.at], numbers[other]};
      };
      if (!testimony.keeps_own && testimony.for_other >= 0 &&
          (!testimony.is_refitted || !crowds.ranks_by_measurement(index))) {
        is_explained = false;
        note(unexplained);
      }
      refitted += testimony.is_refitted;
      if (is_positional || testimony.is_refitted || testimony.for_other <= 0) continue;
      ++traded;
      note(shown);
    }
    unexplained.lead += is_explained ? -kOther : 1;
    if (!is_positional) shown.lead += 2 * traded > sources.size() ? 1 : -(refitted > 0 ? kRefitted : kOther);
  }
  if (shown.lead > 0) return shown.first;
  return unexplained.lead > 0 ? unexplained.first : std::nullopt;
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

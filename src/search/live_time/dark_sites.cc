#include "search/live_time/dark_sites.h"

#include <algorithm>

#include "search/live_time/time_samples.h"

namespace corrow {
namespace {

using Record = Witnesses::Record;
using Move = Witnesses::Move;

// A site is dark unless so many testers pass there. One may be a stray that passes everywhere.
constexpr size_t kTesters = 64;
constexpr uint8_t kEnoughPasses = 2;
constexpr size_t kSitesPerWait = 32;
constexpr size_t kMovesAtOnce = 1024;  // Their sites stay in the cache for all testers.

class Sites {
 public:
  Sites(const Witnesses& witnesses, std::span<const Waited> waits, std::span<const expr::Input> columns,
        const RunStarts& runs)
      : witnesses_(witnesses), columns_(columns), runs_(runs) {
    for (const Waited& wait : waits)
      for (const Record& witness : wait.witnesses) all_.push_back(&witness);
  }

  std::span<const Record* const> all() const { return all_; }
  const Record* draw(uint64_t seed, uint64_t index) const {
    return all_[seeded_random(seed, index) % all_.size()];
  }

  std::vector<Move> dark_among(std::span<const Move> moves) const {
    std::vector<Move> dark;
    for (const auto some : moves | std::views::chunk(kMovesAtOnce))
      dark.append_range(dark_among_few({std::from_range, some}));
    return dark;
  }

 private:
  std::vector<Move> dark_among_few(std::vector<Move> moves) const {
    std::vector<uint8_t> passes(moves.size());
    for (size_t tester = 0; tester < kTesters && !moves.empty(); ++tester) {
      for (const uint32_t move : witnesses_.passing(*draw(0, tester), moves, std::nullopt, runs_, columns_))
        ++passes[move];
      size_t kept = 0;
      for (size_t move = 0; move < moves.size(); ++move) {
        if (passes[move] >= kEnoughPasses) continue;
        moves[kept] = moves[move];
        passes[kept++] = passes[move];
      }
      moves.resize(kept);
    }
    return moves;
  }

  const Witnesses& witnesses_;
  const std::span<const expr::Input> columns_;
  const RunStarts& runs_;
  std::vector<const Record*> all_;
};

// A moment of each wait at which some of a few sites are dark. Those with the most come first.
std::vector<Nanos> darkest_moments(const Sites& sites, std::span<const Waited> waits) {
  std::vector<Move> moves;
  for (const Waited& wait : waits) {
    const Nanos moment = moment_after(wait.times, total_time(wait.times) / 2);
    for (size_t site = 0; site < kSitesPerWait; ++site)
      moves.push_back({.time = moment, .site = sites.draw(moment, site)});
  }
  const std::vector<Move> dark = sites.dark_among(moves);
  std::vector<std::pair<size_t, Nanos>> counts;
  for (const auto same : dark | std::views::transform(&Move::time) | std::views::chunk_by(std::equal_to()))
    counts.emplace_back(same.size(), same.front());
  std::ranges::sort(counts, std::greater());
  return {std::from_range, counts | std::views::values};
}

}  // namespace

// The darkest moments may differ only a little from many others, so ever milder ones are tried too.
std::vector<std::vector<const Record*>> witnesses_at_dark_sites(const Witnesses& witnesses,
                                                                std::span<const Waited> waits,
                                                                std::span<const expr::Input> columns,
                                                                const RunStarts& runs) {
  const Sites sites(witnesses, waits, columns, runs);
  if (sites.all().size() < kEnoughPasses) return {};
  const std::vector<Nanos> moments = darkest_moments(sites, waits);
  std::vector<std::vector<const Record*>> sets;
  for (size_t rank = 1; rank <= moments.size(); rank *= 2) {
    std::vector<Move> moves;
    for (const Record* site : sites.all()) moves.push_back({.time = moments[rank - 1], .site = site});
    std::vector set(std::from_range, sites.dark_among(moves) | std::views::transform(&Move::site));
    if (!std::ranges::contains(sets, set)) sets.push_back(std::move(set));
  }
  return sets;
}

}  // namespace corrow

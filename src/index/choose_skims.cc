#include "index/choose_skims.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <ranges>

#include "index/footer.h"
#include "index/skim_bands.h"
#include "index/skim_captures.h"
#include "index/skim_muons.h"
#include "index/skim_pairs.h"
#include "index/skim_rows.h"

namespace corrow {
namespace {

// These are shares of a segment's rows.
constexpr std::array kRoomOfPairs = {0.24, 0.04};  // By ladder.
constexpr double kLeastInBands = 1.0 / 16, kMostInBands = 0.3;
constexpr double kRoomBesideBands = 0.32;  // Only very wide rows leave the bands less than the most.
constexpr double kRoomOfShortest = 0.07;
constexpr double kLongestList = 0.2;
constexpr double kShortestList = 1.0 / 4096;
constexpr double kFewNans = 0.02;
constexpr double kMostParents = 1.0 / 90;  // A list that is no longer is short.

constexpr double kListStep = 0.35;  // Each list of a column has at most this share of the last.
constexpr size_t kMostSkimsOfSegment = 96;
// A shadow should hold nearly all captures, and be no longer than a usual veto.
constexpr Nanos kShortShadow = 300'000, kLongShadow = 1'000'000;
constexpr double kQuickCapture = 80'000;  // A shorter mean delay takes the first.
constexpr size_t kMostTwins = 3;
constexpr double kLongestWithTwins = 0.015;  // A longer one is mostly of other pairs.
constexpr uint16_t kLeastUseForTwins = 100;
constexpr Nanos kFollowingSpan = 3'000'000;

// The order in which skims get room. Those of one claim go from the shortest up, but pairs by their use.
enum class Claim : uint8_t {
  kBands,
  kMainSize,
  kMuons,  // Nearly every search has a veto on them.
  kFollowers,
  kShortest,  // Of the lists of the three claims after kPairs, as many as fit kRoomOfShortest.
  kPairs,
  kFlags,
  kOtherSizes,
  kLongOfFlags,
  kRarePairs,
  kLongOfOtherSizes,
};

// What a column's lists claim, and their SkimRule::use.
struct ListKind {
  Claim of_short, of_long;
  uint16_t use;
};
constexpr ListKind kOfMainSize{Claim::kMainSize, Claim::kMainSize, 200},
    kOfMuons{Claim::kMuons, Claim::kMuons, 400}, kOfFlags{Claim::kFlags, Claim::kLongOfFlags, 100},
    kOfOtherSize{Claim::kOtherSizes, Claim::kLongOfOtherSizes, 1};

// What is known of a skim beside its rule, before its rows are.
struct Expected {
  StoredColumns columns;
  double share = 0;  // Of pairs: of the rows, by a sample.
  bool is_beside_room = false;
};

// Proposes rules from a sample, in the order of their claims.
class RuleChooser {
 public:
  RuleChooser(const Table& segment, const SkimColumns& columns, SkimRules& rules)
      : sample_(segment),
        columns_(columns),
        ladders_(find_ladders(sample_, rules.bounds)),
        flags_(find_rare_bits(sample_, rules.bounds, ladders_)),
        rules_(rules) {}

  // Returns one for each rule.
  std::vector<Expected> choose(bool with_bands) {
    rules_.edges = sample_.edges;
    if (ladders_.empty()) ladders_.emplace_back();
    const SizeLadder& main = ladders_[0];
    auto or_muons = [&](uint32_t column, ListKind kind) {
      return std::ranges::contains(no_muon_, column, &ValueLimits::column) ? kOfMuons : kind;
    };
    if (main.levels() > 1) {
      no_muon_ = unlike_muons(main);
      add_lists(main, kOfMainSize, SkimRule::kCalm, with_bands ? add_bands(main) : 1);
      if (!sample_.in_bursts.empty()) {
        SizeLadder in_bursts = main;
        in_bursts.count_levels(sample_, sample_.in_bursts);
        add_lists(in_bursts, kOfMainSize, SkimRule::kBursts);
      }
    }
    add_pairs(main, kRoomOfPairs[0], Claim::kPairs);
    if (ladders_.size() > 1 && ladders_[1].is_eventful)
      add_pairs(ladders_[1], kRoomOfPairs[1], Claim::kRarePairs);
    const std::vector<SparseColumns> sparse = find_sparse_columns(sample_, rules_.bounds, kMostParents);
    for (const auto& [blank, share] : sparse) {
      double last = 1;
      add_list({blank}, SkimRule::kAll, share, or_muons(blank[0].column, kOfFlags), last);
    }
    for (const SizeLadder& other : ladders_ | std::views::drop(1)) {
      const uint32_t column = other.sizes[0].column;
      if (!std::ranges::contains(sparse | std::views::transform(&SparseColumns::blank) | std::views::join,
                                 column, &ValueLimits::column))
        add_lists(other, or_muons(column, kOfOtherSize), SkimRule::kAll);
    }
    for (const RareBits& flags : flags_) {
      add_lists(flags, or_muons(flags.column, kOfFlags));
      add_unflagged_in_bursts(flags.column);
    }
    if (main.levels() > 1) add_followers(main, no_muon_), add_unshaded(main, no_muon_);

    sort_proposals();
    for (double left = kRoomOfShortest; Proposal& each : proposals_) {
      if (each.claim <= Claim::kPairs || each.claim > Claim::kLongOfFlags) continue;
      left -= each.room;
      if (left >= 0) each.claim = Claim::kShortest;
    }
    sort_proposals();
    double listed = 0;
    std::vector<Expected> expected;
    for (Proposal& proposal : proposals_) {
      if (rules_.all.size() == kMostSkimsOfSegment || listed + proposal.room > columns_.room()) continue;
      listed += proposal.room;
      if (expected.emplace_back(proposal.expected).columns.empty())
        expected.back().columns = columns_.of_short_skim();
      SkimRule& rule = rules_.all.emplace_back(proposal.rule);
      rule.rows = set_without(proposal.rows), rule.prompts = set_without(proposal.prompts);
      rule.delayed = set_without(proposal.delayed);
    }
    return expected;
  }

 private:
  using Boxes = std::vector<Box>;
  struct Proposal {
    Claim claim;
    double room;  // That it takes, or 0 if that is not known.
    Boxes rows, prompts, delayed;
    SkimRule rule;
    Expected expected;  // With no columns for the usual ones.
  };

  void sort_proposals() {
    std::ranges::stable_sort(proposals_, {},
                             [](const Proposal& each) { return std::pair(each.claim, each.room); });
  }

  static Boxes under(const SizeLadder& ladder, size_t level, bool or_huge = false) {
    Boxes boxes;
    if (level > 0) boxes.push_back(ladder.below(level));
    if (or_huge && ladder.huge) boxes.push_back(ladder.huge_rows());
    return boxes;
  }

  RowSet set_without(const Boxes& boxes) {
    RowSet set;
    for (auto [number, box] : std::views::zip(set.without, boxes)) {
      number = std::ranges::find(rules_.boxes, box) - rules_.boxes.begin();
      if (number == rules_.boxes.size()) rules_.boxes.push_back(box);
    }
    return set;
  }

  // Returns the share of the calm rows that lie in the bands of the largest sizes.
  double add_bands(const SizeLadder& ladder) {
    Box named = ladder.below(1);
    named.append_range(no_muon_);
    const StoredColumns columns = columns_.of_band(named);
    const double share = (columns_.room() - kRoomBesideBands) / columns_.weight_of(columns);
    const Bands bands = choose_bands(sample_, ladder, std::clamp(share, kLeastInBands, kMostInBands));
    const SkimRule rule{.span = SkimRule::kBand, .use = kOfMainSize.use, .part = SkimRule::kCalm};
    for (const Box& box : bands.boxes)
      proposals_.emplace_back(Claim::kBands, 0, Boxes{bands.below}, Boxes(!box.empty(), box), Boxes(), rule,
                              Expected{columns});
    return bands.top_share;
  }

  // `share` is among the rows of `part`, and `last` is that of the column's last list.
  void add_list(Boxes without, SkimRule::Part part, double share, ListKind kind, double& last) {
    const size_t sampled = std::array{&sample_.all, &sample_.calm, &sample_.in_bursts}[part]->size();
    const double of_all = static_cast<double>(sampled) / static_cast<double>(sample_.all.size());
    const double shortest =
        std::max(kShortestList, 64 / (of_all * static_cast<double>(sample_.segment.rows)));
    if (share > std::min(part == SkimRule::kBursts ? 1 : kLongestList, last * kListStep) || last < shortest)
      return;
    const bool is_short = share * of_all <= kMostParents;
    Box named = without[0];
    if (kind.of_long == Claim::kMuons) named.append_range(no_muon_);  // A veto may ask for any of these.
    const StoredColumns columns = is_short || kind.of_long == Claim::kMainSize ? columns_.of_short_skim()
                                                                               : columns_.of_long_list(named);
    proposals_.push_back({.claim = is_short ? kind.of_short : kind.of_long,
                          .room = share * of_all * columns_.weight_of(columns),
                          .rows = std::move(without),
                          .rule = {.use = kind.use, .part = part},
                          .expected = {columns}});
    last = share;
  }

  void add_lists(const SizeLadder& ladder, ListKind kind, SkimRule::Part part, double last = 1) {
    double last_band = last;
    for (size_t level = 1; level < ladder.levels(); ++level) {
      add_list(under(ladder, level), part, ladder.shares[level], kind, last);
      if (level < ladder.huge && ladder.band_shares[level] < ladder.shares[level] * kListStep)
        add_list(under(ladder, level, /*or_huge=*/true), part, ladder.band_shares[level], kind, last_band);
    }
  }

  void add_lists(const RareBits& flags, ListKind kind) {
    double last = 1;
    for (const auto& [bits, share] : flags.steps | std::views::reverse)
      add_list({{flags.usual_in(bits)}}, SkimRule::kAll, share, kind, last);
  }

  // A source or a sparking tube sets some flag in most of its burst, and most searches reject that flag.
  void add_unflagged_in_bursts(uint32_t column) {
    if (sample_.in_bursts.empty()) return;
    const std::vector<uint64_t> calm = sample_.words(column, sample_.calm),
                                in_bursts = sample_.words(column, sample_.in_bursts);
    const ValueLimits& all = rules_.bounds[column];
    for (uint64_t left = all.low < 0 ? 0 : ~(all.ones | all.zeros); left != 0; left &= left - 1) {
      const uint64_t bit = left & -left;
      auto share_set = [&](std::span<const uint64_t> words) {
        return static_cast<double>(
                   std::ranges::count_if(words, [&](uint64_t word) { return (word & bit) != 0; })) /
               static_cast<double>(words.size());
      };
      const double usually = share_set(calm), in_burst = share_set(in_bursts);
      if (std::abs(usually - in_burst) < 1 - kListStep) continue;
      const bool is_set = in_burst > usually;
      double last = 1;
      add_list({{{.ones = is_set ? bit : 0, .zeros = is_set ? 0 : bit, .column = column}}}, SkimRule::kBursts,
               is_set ? 1 - in_burst : in_burst, kOfMainSize, last);
    }
  }

  // Whether many huge rows are failed fits, far outside the detector. A correction by place may bring those
  // into any range, so no search could prove an upper limit. And they are close to no prompt.
  // Any one size counts: the others' limits are set by its shares, and then lie among ordinary events.
  bool are_huge_wild(const SizeLadder& ladder) const {
    size_t huge = 0, wild = 0;
    for (const auto [row, rank] : std::views::zip(sample_.calm, ladder.ranks(sample_, sample_.calm)))
      if (ladder.huge && rank.level >= ladder.huge) ++huge, wild += sample_.is_wild(row);
    return 8 * wild > huge;
  }

  void add_pairs(const SizeLadder& ladder, double room, Claim claim) {
    const bool are_wild = are_huge_wild(ladder);
    const size_t first = proposals_.size();
    const bool is_main = &ladder == &ladders_[0];
    const std::vector<Capture> captures = find_captures(sample_, ladder);
    if (is_main) captures_ = captures;
    for (const PairSkim& skim :
         choose_pair_skims(sample_, ladder, captures, find_key(sample_, ladder), room, is_main)) {
      Proposal& own = proposals_.emplace_back(
          claim, 0, under(ladder, skim.around_level), under(ladder, skim.prompt_level),
          under(ladder, skim.delayed_level, /*or_huge=*/!are_wild || skim.rule.reach == INFINITY), skim.rule,
          Expected{{}, skim.share, skim.is_beside_room});
      own.rule.use /= is_main ? 1 : 4;
      auto members_of = [](const Proposal& each) {
        return std::tie(each.prompts, each.delayed, each.rule.span, each.rule.reach, each.rule.key);
      };
      if (is_main && twins_.size() < kMostTwins && own.rule.use >= kLeastUseForTwins &&
          skim.share < kLongestWithTwins && !std::ranges::contains(twins_, members_of(own), members_of))
        twins_.push_back(own);
    }
    if (proposals_.size() == first || ladder.nan_share > kFewNans) return;
    // A cut such as `not energy < 1` passes NaN, so the most useful one comes again with those rows.
    Proposal lenient = proposals_[first];
    lenient.claim = Claim::kRarePairs, lenient.rule.nan_is_close = 1, lenient.rule.use /= 8;
    for (Boxes* boxes : {&lenient.rows, &lenient.prompts, &lenient.delayed})
      for (ValueLimits& limits : *boxes | std::views::join) limits.has_nan = 0;
    if (ladder.nan_share > 0 || proposals_[first].rule.nan_is_close == 0)
      proposals_.push_back(std::move(lenient));
  }

  // The rows that are not like muons. Those are the largest, and what has a flag or another size that mostly
  // comes with them.
  Box unlike_muons(const SizeLadder& main) const {
    auto top_of = [](const SizeLadder& ladder) -> size_t {
      const auto top =
          std::ranges::find_if(ladder.shares, [](double share) { return share <= kMostParents; });
      return std::min<size_t>(top - ladder.shares.begin(), ladder.levels() - 1);
    };
    const std::vector<double>& limits = main.sizes[0].limits;
    const bool are_wild = are_huge_wild(main);
    const size_t top = std::max<size_t>(are_wild ? 1 : top_of(main),
                                        std::ranges::upper_bound(limits, 2.5 * main.scale) - limits.begin());
    const std::vector<SizeLadder::Rank> ranks = main.ranks(sample_, sample_.calm);
    auto comes_with_largest = [&](auto has) {
      size_t rows = 0, largest = 0, wild = 0;
      for (size_t at = 0; at < ranks.size(); ++at)
        if (has(at)) ++rows, largest += ranks[at].level >= top, wild += sample_.is_wild(sample_.calm[at]);
      return 4 * largest >= rows && (!are_wild || 8 * wild <= rows) &&
             static_cast<double>(rows) < kMostParents * static_cast<double>(ranks.size());
    };
    Box box;
    for (const SizeLadder& other : ladders_ | std::views::drop(1)) {
      const std::vector<SizeLadder::Rank> own = other.ranks(sample_, sample_.calm);
      if (comes_with_largest([&, least = top_of(other)](size_t at) { return own[at].level >= least; }))
        box.append_range(other.below(top_of(other)));
    }
    for (const RareBits& flags : flags_) {
      const std::vector<uint64_t> words = flags.words(sample_, sample_.calm);
      uint64_t bits = 0;
      for (uint64_t left = flags.steps.back().bits; left != 0; left &= left - 1) {
        const uint64_t bit = left & -left;
        auto has = [&](size_t at) { return ((words[at] ^ flags.usual) & bit) != 0; };
        if (std::ranges::any_of(std::views::iota(0UZ, words.size()), has) && comes_with_largest(has))
          bits |= bit;
      }
      if (bits != 0) box.push_back(flags.usual_in(bits));
    }
    if (box.empty() || !are_wild) box.append_range(main.below(top));
    return box;
  }

  // Muons and what follows them at any distance, such as neutrons.
  void add_followers(const SizeLadder& ladder, const Box& others) {
    const SkimRule rule{.span = kFollowingSpan, .use = 200, .part = SkimRule::kCalm};
    for (const size_t level : {ladder.level_with(1.0 / 8), 0UZ})
      proposals_.emplace_back(Claim::kFollowers, 0, under(ladder, level), Boxes{others}, under(ladder, level),
                              rule);
  }

  // In a clean detector most pairs are of a muon's neutrons, which nearly every search vetoes. So the
  // likeliest skims come again without those.
  void add_unshaded(const SizeLadder& ladder, Box marks) {
    std::erase_if(marks, [&](const ValueLimits& limits) {
      return limits.gate != 0 ||
             std::ranges::contains(ladder.sizes, limits.column, &SizeLadder::Size::column);
    });
    const Box muons = twins_.empty() ? Box() : find_muons(sample_, rules_.bounds, ladder, marks);
    if (muons.empty()) return;
    const bool are_quick =
        std::ranges::any_of(captures_, [](const Capture& each) { return each.delay < kQuickCapture; });
    rules_.shadow = {are_quick ? kShortShadow : kLongShadow, set_without({muons}).without[0]};
    for (Proposal& twin : twins_) {
      twin.rule.around = SkimRule::kNone;  // Or one late capture would bring in its whole shower.
      for (const SkimRule::Member member : {SkimRule::kPrompt, SkimRule::kDelayed})
        proposals_.emplace_back(twin).rule.unshaded = member;
    }
  }

  RowSample sample_;
  const SkimColumns& columns_;
  std::vector<SizeLadder> ladders_;
  std::vector<RareBits> flags_;
  SkimRules& rules_;
  Box no_muon_;
  std::vector<Proposal> proposals_;
  std::vector<Capture> captures_;  // By the main size.
  std::vector<Proposal> twins_;    // Those that may come again without shadows.
};

}  // namespace

ChosenSkims choose_skims(const Table& segment, ThreadPool* helpers, uint8_t format) {
  ChosenSkims chosen{{.bounds = bounds_of(segment, helpers)}};
  if (segment.rows < kLeastSkimmedRows) return chosen;
  const SkimColumns columns(segment, /*may_leave_out=*/format > kColumnFormat);
  const std::vector<Expected> expected =
      RuleChooser(segment, columns, chosen.rules).choose(/*with_bands=*/format > kColumnFormat);
  std::vector<std::vector<uint32_t>> rows = rows_by_rules(segment, chosen.rules, helpers);

  // Pairs made their claims before their rows were known. With NaN one may be as long as a list, and serve
  // far fewer.
  std::vector<size_t> in_turn(std::from_range, std::views::iota(0UZ, rows.size())), kept;
  std::ranges::stable_partition(in_turn, [&](size_t skim) {
    const SkimRule& rule = chosen.rules.all[skim];
    return !rule.is_of_pairs() || static_cast<double>(rows[skim].size()) / static_cast<double>(segment.rows) <
                                      std::max({1.0 / 12, rule.use / 1000.0, 1.5 * expected[skim].share});
  });
  double room = columns.room();
  for (const size_t skim : in_turn) {
    const double share = static_cast<double>(rows[skim].size()) / static_cast<double>(segment.rows),
                 own = share * columns.weight_of(expected[skim].columns);
    if (expected[skim].is_beside_room && share < kLongestList)
      kept.push_back(skim);
    else if (chosen.rules.all[skim].is_band() ? share > 0
                                              : own <= room)  // Bands keep their promise together.
      kept.push_back(skim), room -= own;
  }
  std::ranges::stable_sort(kept, {}, [&](size_t skim) { return rows[skim].size(); });
  const std::vector<SkimRule> proposed = std::exchange(chosen.rules.all, {});
  for (const size_t skim : kept) {
    chosen.rules.all.push_back(proposed[skim]);
    chosen.rows.push_back(std::move(rows[skim]));
    chosen.columns.push_back(expected[skim].columns);
  }
  return chosen;
}

}  // namespace corrow

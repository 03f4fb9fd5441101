#include "search/coarse/hand_over.h"

#include "search/exact/plan.h"

namespace corrow::coarse {
namespace {

// In nanoseconds: see journal/counting-without-pairs.md. The first is the coarse pass's.
constexpr double kCostOfPair = 1200;
constexpr double kCostOfMember = 130;
constexpr double kCostOfRow = 10;

// In rows. A shorter window has skims of its pairs, and few candidates for each member.
constexpr double kLongPairWindow = 16;
// Codes settle few looks by distance or track into a window of more.
constexpr double kLongLook = 1 << 19;

}  // namespace

bool is_better_exact(Pass& pass, size_t rows, size_t pairs) {
  if (pairs == 0) return false;
  const SegmentInfo& stored = pass.segment().stored;
  const double rate =
      stored.rows / (static_cast<double>(time_between(stored.first_time, stored.last_time)) + 1);
  if (const Plan& plan = pass.plan(); !pass.exact().search().window) {
    auto is_long = [&](const Look& look) {
      return (look.match.sphere || look.match.tube) &&
             static_cast<double>(look.to.offset - look.from.offset) * rate > kLongLook;
    };
    auto has_long = [&](const auto& each) { return std::ranges::any_of(each.looks, is_long); };
    return std::ranges::any_of(plan.vetoes, has_long) || std::ranges::any_of(plan.near, has_long) ||
           std::ranges::any_of(
               plan.filters[corrow::Plan::kPromptRole].classes,
               [&](const Filter::Literal& each) { return is_long(plan.classes[each.index].look); });
  }
  if (static_cast<double>(pass.exact().span().high) * rate < kLongPairWindow) return false;
  const double members = static_cast<double>(pass.sieve(corrow::Plan::kPromptRole).most_rows()) +
                         pass.sieve(corrow::Plan::kDelayedRole).most_rows();
  return kCostOfPair * static_cast<double>(pairs) >
         static_cast<double>(rows) * (kCostOfRow + kCostOfMember * members / stored.rows);
}

}  // namespace corrow::coarse

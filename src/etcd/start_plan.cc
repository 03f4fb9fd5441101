#include "etcd/start_plan.h"

#include <format>
#include <ranges>

namespace corrow::etcd {
namespace {

using Plan = std::expected<StartPlan, std::string>;

template <class... Args>
std::unexpected<std::string> wait(std::format_string<Args...> format, Args&&... args) {
  return std::unexpected(std::format(format, std::forward<Args>(args)...));
}

auto progress(const Report& report) {
  return std::tuple(report.generation(), report.log().last_term(), report.log().last_index());
}

// Founding writes its entries in term 1, and the first election starts term 2.
bool shows_a_past(const Report& report) {
  return report.founded() || report.generation() > 0 || report.log().last_term() > 1;
}

uint32_t latest_generation(const Reports& reports) {
  return std::ranges::max(reports | std::views::values | std::views::transform(&Report::generation));
}

Plan plan_founding(const std::vector<NodeId>& founders, const Reports& reports) {
  std::set<NodeId> absent;
  size_t running = 0;
  for (NodeId node : founders) {
    if (!reports.contains(node)) {
      absent.insert(node);
    } else if (reports.at(node).running()) {
      ++running;
    }
  }
  if (!absent.empty()) return wait("the first start needs every founder, and nodes {} do not answer", absent);
  return StartPlan{.kind = Order::FOUND,
                   .nodes = {founders.begin(), founders.end()},
                   .under_way = running >= quorum(founders.size())};
}

Plan plan_restoring(const std::vector<NodeId>& founders, const Reports& reports, uint32_t backup) {
  std::set<NodeId> lacking;
  for (NodeId node : founders) {
    auto found = reports.find(node);
    if (found == reports.end() || !found->second.has_backup() || found->second.backup() != backup)
      lacking.insert(node);
  }
  if (!lacking.empty())
    return wait("a restore needs the same restore.db on every founder, and nodes {} lack it", lacking);
  return StartPlan{.kind = Order::RESTORE,
                   .nodes = {founders.begin(), founders.end()},
                   .generation = latest_generation(reports) + 1};
}

// The voters of one membership, by what has become of their logs.
struct Roll {
  std::vector<NodeId> present;  // The furthest first.
  std::set<NodeId> gone;
  std::set<NodeId> absent;
};

Roll call_roll(const Voters& voters, const Reports& reports, const std::set<NodeId>& lost,
               uint32_t generation) {
  Roll roll;
  for (const Seat& seat : voters.seats()) {
    auto found = reports.find(seat.node());
    if (found == reports.end()) {
      (lost.contains(seat.node()) ? roll.gone : roll.absent).insert(seat.node());
    } else if (found->second.log().member() == seat.member() && found->second.generation() == generation) {
      roll.present.push_back(seat.node());
    } else {
      roll.gone.insert(seat.node());
    }
  }
  std::ranges::sort(roll.present, std::greater(), [&](NodeId node) {
    return std::tuple(progress(reports.at(node)), reports.at(node).log().term(), node);
  });
  return roll;
}

// A bare quorum of the furthest. Those that tie with the very furthest lack nothing, so they may start too.
std::set<NodeId> choose(std::vector<NodeId> ranked, size_t needed, const Reports& reports,
                        const Report& furthest) {
  // An old disk has also forgotten its votes. With the latest term among the chosen, no term has two leaders.
  auto latest =
      std::ranges::max_element(ranked, {}, [&](NodeId node) { return reports.at(node).log().term(); });
  if (needed > 1 && latest >= ranked.begin() + needed) std::iter_swap(latest, ranked.begin() + needed - 1);
  std::set<NodeId> chosen(ranked.begin(), ranked.begin() + needed);
  for (NodeId node : ranked) {
    if (progress(reports.at(node)) == progress(furthest)) chosen.insert(node);
  }
  return chosen;
}

Plan plan_resuming(size_t tolerated, const Reports& reports, const std::set<NodeId>& lost) {
  StartPlan plan{.generation = latest_generation(reports)};
  const Report furthest = std::ranges::max(reports | std::views::values, {}, progress);
  if (!furthest.has_log())
    return wait("no node that answers has the catalog's log; start the others, or restore a backup");

  // A change of members at the end of the log may or may not have taken effect, so satisfy both sides of it.
  for (const Voters& voters : furthest.log().voters()) {
    const size_t needed = quorum(voters.seats_size());
    const Roll roll = call_roll(voters, reports, lost, plan.generation);
    if (roll.present.size() + roll.absent.size() < needed || roll.gone.size() >= needed) {
      return wait("nodes {} have lost their logs, which leaves no quorum of the {} voters; restore a backup",
                  roll.gone, voters.seats_size());
    }
    const size_t doubtful = roll.absent.size() + std::max(tolerated, roll.gone.size());
    if (roll.present.size() < needed || (doubtful >= needed && !roll.absent.empty())) {
      return wait("nodes {} do not answer and may hold the latest commits; start them, or declare them lost",
                  roll.absent);
    }
    plan.nodes.merge(choose(roll.present, needed, reports, furthest));
    plan.hears_all &= roll.absent.empty();
    auto runs = [&](NodeId node) { return reports.at(node).running(); };
    plan.under_way = std::cmp_greater_equal(std::ranges::count_if(roll.present, runs), needed);
  }
  return plan;
}

}  // namespace

Plan plan_start(const std::vector<NodeId>& founders, const Reports& reports, const std::set<NodeId>& lost) {
  for (NodeId node : founders) {
    if (reports.contains(node) && reports.at(node).has_backup())
      return plan_restoring(founders, reports, reports.at(node).backup());
  }
  if (std::ranges::none_of(reports | std::views::values, shows_a_past))
    return plan_founding(founders, reports);
  return plan_resuming(failures_tolerated(founders.size()), reports, lost);
}

}  // namespace corrow::etcd

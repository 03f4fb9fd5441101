#include "etcd/start_plan.h"

#include <format>
#include <ranges>

#include "etcd/names.h"
#include "etcd/spread.h"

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

// Founding and restoring write their entries in term 1, and the first election starts term 2.
bool has_been_led(const Report& report) { return report.log().last_term() > 1; }

bool shows_a_past(const Report& report) {
  return report.founded() || report.generation() > 0 || report.has_mark() || report.has_backup() ||
         has_been_led(report);
}

uint32_t latest_generation(const Reports& reports) {
  return std::ranges::max(reports | std::views::values | std::views::transform(&Report::generation));
}

// Above all that any node remembers. In case they have all forgotten one, it also keeps up with most clocks.
uint32_t next_generation(const Reports& reports) {
  uint32_t highest = 0;
  std::vector<uint32_t> clocks;
  for (const Report& report : reports | std::views::values) {
    highest = std::max({highest, report.generation(), report.highest_generation(), report.mark().number(),
                        report.served().generation(), last_fork(report.served()).number});
    if (report.has_generation_by_clock()) clocks.push_back(report.generation_by_clock());
  }
  std::ranges::sort(clocks);
  return std::max(highest + 1, clocks.empty() ? 0 : clocks[clocks.size() / 2]);
}

Mark mark_of(uint32_t number, const std::set<NodeId>& nodes) {
  Mark mark;
  mark.set_number(number);
  mark.mutable_nodes()->Assign(nodes.begin(), nodes.end());
  return mark;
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

Plan plan_restoring(const std::vector<NodeId>& founders, const Reports& reports, uint32_t backup,
                    bool may_repeat) {
  std::set<NodeId> lacking;
  size_t running = 0;
  for (NodeId node : founders) {
    auto found = reports.find(node);
    if (found == reports.end() || !found->second.has_backup() || found->second.backup() != backup ||
        (found->second.backup_taken() && !may_repeat)) {
      lacking.insert(node);
    } else if (found->second.running()) {
      ++running;
    }
  }
  if (!lacking.empty()) {
    return wait("a restore needs the same restore.db on every founder, and nodes {} lack it or do not answer",
                lacking);
  }
  StartPlan plan{.kind = Order::RESTORE,
                 .nodes = {founders.begin(), founders.end()},
                 .generation = next_generation(reports),
                 .under_way = running >= quorum(founders.size())};
  plan.mark = mark_of(plan.generation, {});
  return plan;
}

// A log names its voters by its own node's list, which may lack some. Any other log may know them.
NodeId node_of(const Seat& seat, const Reports& reports) {
  if (seat.node() != kUnknownNode) return seat.node();
  for (const auto& [node, report] : reports) {
    if (report.log().member() == seat.member()) return node;
    for (const Voters& voters : report.log().voters()) {
      for (const Seat& other : voters.seats()) {
        if (other.member() == seat.member() && other.node() != kUnknownNode) return other.node();
      }
    }
  }
  return kUnknownNode;
}

// The voters of one membership, by what has become of their logs.
struct Roll {
  std::vector<NodeId> present;  // The furthest first.
  std::set<NodeId> gone;
  std::multiset<NodeId> absent;  // Several may be unknown.
  size_t needed = 0;             // For a quorum.
  std::set<uint64_t> members;
};

std::set<uint64_t> members_of(const Voters& voters) {
  return {std::from_range, voters.seats() | std::views::transform(&Seat::member)};
}

Roll call_roll(const Voters& voters, const Reports& reports, const std::set<NodeId>& lost,
               uint32_t generation) {
  Roll roll{.needed = quorum(voters.seats_size()), .members = members_of(voters)};
  for (const Seat& seat : voters.seats()) {
    const NodeId node = node_of(seat, reports);
    auto found = reports.find(node);
    if (found == reports.end() && !lost.contains(node)) {
      roll.absent.insert(node);
    } else if (found != reports.end() && found->second.log().member() == seat.member() &&
               found->second.generation() == generation) {
      roll.present.push_back(node);
    } else {
      roll.gone.insert(node);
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

// Whether each quorum of `chosen` and the absent voters has a member that is sure to have every commit, and
// one that is sure to know the latest leader's term.
bool is_safe(const std::set<NodeId>& chosen, const Roll& roll, size_t tolerated, const Reports& reports) {
  const auto is_safe_by = [&](const auto& rank) {
    std::vector<NodeId> ranked = roll.present;
    std::ranges::sort(ranked, std::greater(), rank);
    for (size_t absent_holders = 0; absent_holders <= roll.absent.size(); ++absent_holders) {
      const size_t missing = std::max(tolerated, roll.gone.size()) + absent_holders;
      const auto enough = rank(ranked[roll.needed > missing ? roll.needed - missing - 1 : 0]);
      const size_t unsure = std::ranges::count_if(
          ranked, [&](NodeId node) { return chosen.contains(node) && rank(node) < enough; });
      if (unsure + roll.absent.size() - absent_holders >= roll.needed) return false;
    }
    return true;
  };
  return is_safe_by([&](NodeId node) { return progress(reports.at(node)); }) &&
         is_safe_by([&](NodeId node) { return reports.at(node).log().term(); });
}

// As many as may safely run, or nullopt if those are no quorum. Where only some may, they take turns.
std::optional<std::set<NodeId>> choose_widely(const std::vector<Roll>& rolls, size_t tolerated,
                                              const Reports& reports) {
  std::set<NodeId> chosen;
  std::vector<NodeId> others;
  for (const Roll& roll : rolls) {
    chosen.insert(roll.present.front());
    chosen.insert(
        std::ranges::max(roll.present, {}, [&](NodeId node) { return reports.at(node).log().term(); }));
    others.append_range(roll.present);
  }
  const auto holds = [&] {
    return std::ranges::all_of(rolls,
                               [&](const Roll& roll) { return is_safe(chosen, roll, tolerated, reports); });
  };
  // With an earlier membership, a member would count another quorum.
  const auto is_current = [&](const Voters& voters) {
    return std::ranges::contains(rolls, members_of(voters), &Roll::members);
  };
  std::erase_if(
      others, [&](NodeId node) { return !std::ranges::all_of(reports.at(node).log().voters(), is_current); });
  std::ranges::stable_sort(others, {}, [&](NodeId node) {
    return std::pair(reports.at(node).disk() == Report::SLOW, reports.at(node).starts());
  });
  for (const NodeId node : others) {
    if (chosen.insert(node).second && !holds()) chosen.erase(node);
  }
  const auto has_quorum = [&](const Roll& roll) {
    const auto is_chosen = [&](NodeId node) { return chosen.contains(node); };
    return std::cmp_greater_equal(std::ranges::count_if(roll.present, is_chosen), roll.needed);
  };
  return holds() && std::ranges::all_of(rolls, has_quorum) ? std::optional(chosen) : std::nullopt;
}

// Old disks on the many look the same as old disks on the few, if most clocks were wrong at a restore.
std::string doubt_of_rank(const Reports& reports, uint32_t latest) {
  std::set<NodeId> few;
  size_t many = 0;
  for (const auto& [node, report] : reports) {
    if (report.generation() == latest) {
      few.insert(node);
    } else if (report.generation() > 0 && has_been_led(report)) {
      ++many;
    }
  }
  if (many <= few.size()) return "";
  return std::format(
      ". But if it is nodes {} whose disks are from before the last restore, move their data/etcd away", few);
}

bool is_later(const Mark& mark, const Report& taker) {
  return mark.number() > std::max(taker.generation(), last_fork(taker).number);
}

// Those that have served in a later history than the one that `taker` has got into, or have begun a restore.
std::set<NodeId> know_better(const Reports& reports, const Report& taker) {
  // A declaration that 0.7.0 took part in may have left no fork.
  const bool hides_forks = taker.declaration() != 0 && taker.forks().ends().empty();
  const auto rank = [&](const Report& report) {
    return std::pair(report.generation(), hides_forks ? 0 : last_fork(report).number);
  };
  std::set<NodeId> nodes;
  for (const auto& [node, report] : reports) {
    if (rank(report.served()) > rank(taker) ||
        (is_later(report.mark(), taker) && report.mark().nodes().empty()))
      nodes.insert(node);
  }
  return nodes;
}

// The nodes that were to start a later history than that of `taker`. Only they can tell whether it began.
std::set<NodeId> marked_later(const Reports& reports, const Report& taker) {
  std::set<NodeId> nodes;
  for (const Report& report : reports | std::views::values) {
    if (is_later(report.mark(), taker)) nodes.insert_range(report.mark().nodes());
  }
  return nodes;
}

template <class Nodes>
std::unexpected<std::string> wait_for(const Nodes& absent) {
  return wait("nodes {} do not answer and may hold the latest commits; start them, or declare them lost",
              absent);
}

Plan plan_resuming(size_t tolerated, Reports reports, const std::set<NodeId>& lost) {
  StartPlan plan{.generation = latest_generation(reports)};
  const Report taker = std::ranges::max(reports | std::views::values, {}, [](const Report& report) {
    return std::tuple(report.generation(), last_fork(report), progress(report));
  });
  plan.forks = forks_taken(taker);
  for (Report& report : reports | std::views::values) {
    if (was_given_up(report, taker)) report.clear_log();
  }
  const Report furthest = std::ranges::max(reports | std::views::values, {}, progress);
  if (!furthest.has_log())
    return wait("no node that answers has the catalog's log; start the others, or restore a backup{}",
                doubt_of_rank(reports, plan.generation));
  if (const std::set<NodeId> later = know_better(reports, taker); !later.empty()) {
    return wait(
        "nodes {} know of a restore or a declaration that no log at hand has followed; start the "
        "others, or restore a backup",
        later | std::views::take(kMostSeats) | std::ranges::to<std::set>());
  }
  // If that start was cut short, this one takes its place, so that its marks hold up no other.
  std::set<NodeId> starters = marked_later(reports, taker);
  const bool forks = !lost.empty() || !starters.empty();
  std::erase_if(starters, [&](NodeId node) { return reports.contains(node) || lost.contains(node); });
  if (!plan.forks.empty())
    plan.declaration = (furthest.forks().ends().empty() ? furthest : taker).declaration();
  const uint32_t number = std::max(next_generation(reports), last_fork(taker).number + 1);
  if (forks) plan.forks.emplace(number, end_of(furthest.log()), furthest.declaration());

  // A change of members at the end of the log may or may not have taken effect, so satisfy both sides of it.
  std::vector<Roll> rolls;
  for (const Voters& voters : furthest.log().voters()) {
    const Roll& roll = rolls.emplace_back(call_roll(voters, reports, lost, plan.generation));
    const size_t needed = roll.needed;
    if (roll.present.size() + roll.absent.size() < needed || roll.gone.size() >= needed) {
      return wait(
          "nodes {} have lost their logs, which leaves no quorum of the {} voters; restore a backup{}",
          roll.gone, voters.seats_size(), doubt_of_rank(reports, plan.generation));
    }
    if (roll.present.size() < needed ||
        needs_absent(voters.seats_size(), roll.absent.size(), roll.gone.size(), tolerated)) {
      if (roll.absent.contains(kUnknownNode))
        return wait("a voter is missing from nodes.toml; give every node the latest list, and restart them");
      return wait_for(roll.absent);
    }
    plan.nodes.merge(choose(roll.present, needed, reports, furthest));
    plan.hears_all &= roll.absent.empty();
    auto runs = [&](NodeId node) { return reports.at(node).running(); };
    plan.under_way = std::cmp_greater_equal(std::ranges::count_if(roll.present, runs), needed);
  }
  if (!starters.empty()) return wait_for(starters);

  // A bare quorum can spare no member, so it is tried only once. The second try still keeps all that the
  // furthest log has, as if any number of disks were old.
  const uint32_t tries =
      std::ranges::max(reports | std::views::values | std::views::transform(&Report::starts));
  if (tries > 0)
    plan.nodes = choose_widely(rolls, tries == 1 ? reports.size() : tolerated, reports).value_or(plan.nodes);
  if (forks) plan.mark = mark_of(number, plan.nodes);
  return plan;
}

// Until the latest catalog has had a leader it holds no commit, so its restore is simply done again. From
// then on, only a restore.db that is new on every founder replaces it.
Plan plan_with_backups(const std::vector<NodeId>& founders, const Reports& reports,
                       const std::set<NodeId>& lost, std::vector<Report> holders) {
  const auto has_latest_log = [generation = latest_generation(reports)](const Report& report) {
    return report.has_log() && report.generation() == generation;
  };
  const bool has_worked = std::ranges::any_of(reports | std::views::values, [&](const Report& report) {
    return has_latest_log(report) && has_been_led(report);
  });
  if (!has_worked) return plan_restoring(founders, reports, holders.front().backup(), true);

  Plan resuming = plan_resuming(failures_tolerated(founders.size()), reports, lost);
  std::erase_if(holders, std::mem_fn(&Report::backup_taken));
  if (holders.empty()) return resuming;
  Plan restoring = plan_restoring(founders, reports, holders.front().backup(), false);
  if (restoring || std::ranges::any_of(holders, has_latest_log)) return restoring;
  // These founders had no part in the latest catalog, so they may just have missed the restore that made it.
  return resuming ? resuming : wait("{} ({})", resuming.error(), restoring.error());
}

}  // namespace

bool has_a_past(const Reports& reports) {
  return std::ranges::any_of(reports | std::views::values, shows_a_past);
}

Plan plan_start(const std::vector<NodeId>& founders, const Reports& reports, const std::set<NodeId>& lost) {
  std::vector<Report> holders;
  for (NodeId node : founders) {
    if (reports.contains(node) && reports.at(node).has_backup()) holders.push_back(reports.at(node));
  }
  if (!holders.empty()) return plan_with_backups(founders, reports, lost, std::move(holders));
  if (!has_a_past(reports)) return plan_founding(founders, reports);
  return plan_resuming(failures_tolerated(founders.size()), reports, lost);
}

}  // namespace corrow::etcd

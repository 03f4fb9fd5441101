#include "live_time/veto_trial.h"

#include <absl/strings/str_join.h>

#include <cmath>

#include "live_time/inquiry.h"
#include "live_time/questions.h"
#include "search/spec/friends.h"
#include "search/spec/implied_vetoes.h"

namespace corrow {
namespace {

// Standard errors by which a rate may differ by chance, and one run's of many.
constexpr double kByChance = 3, kByChanceInARun = 5;

struct Rate {
  double hertz = 0, error = 0;
};

// With no row where nothing is live.
std::vector<Json> rows_of(const VetoTrial& trial, const VetoTrial::Sample& sample, bool is_blind) {
  if (sample.times.empty()) return {};
  Json request = trial.request;
  request.update({{"output", "rates"}, {kTrialKey, true}});
  if (is_blind) request[kBlindKey] = trial.looks;
  Json &search = request["search"], &options = request["options"];
  for (const char* key : {"runs", "times", "prompt_times"}) search.erase(key);
  for (const auto& [start, end] : sample.times) search["times"].push_back({start, end});
  std::vector<std::string> cuts;
  for (const Label& part : sample.parts) cuts.push_back(trial.parts.cut_for(part));
  if (!cuts.empty())
    search["prompt"] =
        joined(SpecEntry(search, "")["prompt"], std::array{std::format("({})", absl::StrJoin(cuts, " or "))});
  if (trial.plan.search().shifts) search["scope_of"] = "both";
  options.erase("per");
  if (trial.parts.hold_pairs || trial.parts.apart.empty()) options.erase("by");
  options["parts"] = trial.parts.names();
  if (!trial.plan.request.probes.max_silence) options["max_silence"] = total_time(sample.times);
  try {
    std::vector<Json> rows = inquire(request, trial.plan.timeline, trial.ask, [](size_t) {})["rates"];
    std::erase_if(rows, [](const Json& row) { return row["live"] == 0; });
    return rows;
  } catch (const Error& error) {
    if (error.fault() != Fault::kInput) throw;
    return {};  // The search need not suit the times beside its scope.
  }
}

// The sum over the values of `by`, if the rows have those.
Rate rate_of(std::span<const Json> rows, const std::string& by, double scale = 1) {
  std::map<int64_t, std::array<double, 3>> sums;
  for (const Json& row : rows) {
    auto& [count, seconds, variance] = sums[row.value(by, int64_t{0})];
    const double own = row["live"].get<double>() / 1e9;
    count += row["count"].get<double>(), seconds += own;
    if (row["count"] != 0) variance += std::pow(row["error"].get<double>() * own, 2);
  }
  Rate rate;
  for (const auto& [count, seconds, variance] : sums | std::views::values)
    rate = {rate.hertz + scale * count / seconds,
            std::hypot(rate.error, scale * std::sqrt(std::max(variance, 1.0)) / seconds)};
  return rate;
}

std::map<uint32_t, Rate> rates_by_run(std::span<const Json> rows, const std::string& by) {
  std::map<uint32_t, Rate> rates;
  for (const auto own : rows | std::views::chunk_by([](const Json& one, const Json& next) {
                          return one["run"] == next["run"];
                        }))
    rates[own[0]["run"].get<uint32_t>()] = rate_of(own, by);
  return rates;
}

// Those by which a cut may suit only the runs in scope, but for any that a veto needs.
std::set<std::string> columns_of_the_scope(const Plan& plan) {
  std::set<std::string> names{"run", "time"};
  for (const auto& [index, field] : std::views::enumerate(plan.schema()))
    if (plan.is_nullable(index)) names.insert(field.name);
  for (const Need& need : events_needed(plan.search()))
    for (const expr::Input& input : need.is_of_veto ? need.cut.inputs() : std::vector<expr::Input>())
      names.erase(input.name);
  return names;
}

}  // namespace

VetoTrial::Verdict VetoTrial::judge(const Sample& silent, const Sample& heard, double scale) const {
  std::vector<Json> own = rows_of(*this, silent, false), vetoed = rows_of(*this, heard, false),
                    unvetoed = rows_of(*this, heard, true);
  if (own.empty() || vetoed.empty() || unvetoed.empty()) {
    if (request.contains(kWithoutKey)) return Verdict::kUnknown;
    Json looser = request;
    looser[kWithoutKey] = columns_of_the_scope(plan);
    return VetoTrial{plan, looser, parts, ask, looks, doubts}.judge(silent, heard, scale);
  }
  const std::string& by = plan.request.by_name;
  // A run with a source would hide a rise.
  const std::map<uint32_t, Rate> by_run = rates_by_run(vetoed, by);
  std::vector sorted(std::from_range, by_run | std::views::values);
  std::ranges::sort(sorted, {}, &Rate::hertz);
  for (const Rate median = sorted[(sorted.size() - 1) / 2]; std::vector<Json>* rows : {&vetoed, &unvetoed})
    std::erase_if(*rows, [&](const Json& row) {
      const auto run = by_run.find(row["run"].get<uint32_t>());
      return run == by_run.end() ||
             run->second.hertz - median.hertz > kByChanceInARun * std::hypot(run->second.error, median.error);
    });
  const Rate usual = rate_of(vetoed, by, scale), blind = rate_of(unvetoed, by, scale),
             whole = rate_of(own, by);
  // The two share the pairs that pass the veto.
  const double if_dead = blind.hertz - usual.hertz,
               its_error = std::sqrt(std::abs(usual.error * usual.error - blind.error * blind.error));
  auto may_be_spoilt = [&](const Rate& rate, double by_chance, double slight) {
    const double rise = rate.hertz - usual.hertz, chance = by_chance * std::hypot(rate.error, usual.error);
    // If the true pairs are fewer too, only a rate too low to hold the false ones shows that those are gone.
    if (rise < -chance)
      return if_dead > by_chance * std::hypot(rate.error, its_error) &&
             if_dead < rate.hertz + by_chance * std::hypot(rate.error, blind.error);
    const bool is_alive = rise < std::min(chance, if_dead - chance);
    // Without some of the cuts, the error says nothing of what is slight.
    return !is_alive &&
           (request.contains(kWithoutKey) || (if_dead > slight && rise + usual.error > by_chance * slight));
  };
  const bool is_doubted = may_be_spoilt(whole, kByChance, whole.error / std::sqrt(doubts));
  if (request.contains(kWithoutKey)) return is_doubted ? Verdict::kUnknown : Verdict::kSound;
  if (is_doubted) return Verdict::kFalsePairs;
  for (const auto& [run, rate] : rates_by_run(own, by))
    if (may_be_spoilt(rate, kByChanceInARun, rate.error)) return Verdict::kFalsePairs;
  return usual.hertz - whole.hertz > kByChanceInARun * std::hypot(whole.error, usual.error)
             ? Verdict::kFewerPairs
             : Verdict::kSound;
}

}  // namespace corrow

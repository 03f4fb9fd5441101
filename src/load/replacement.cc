#include "load/replacement.h"

#include <algorithm>
#include <ranges>

#include "snapshots/request.h"

namespace corrow::dataset {
namespace {

constexpr std::string_view kHowToKeepRecords =
    "include 'raw', or number the events as they were loaded, or if the numbers are right, say "
    "'trust_numbers' (--trust-numbers)";

std::map<std::string, Type> types_of(const pb::Version& version) {
  std::map<std::string, Type> types;
  for (Field& field : schema_of(version)) {
    if (field.name != kAddress) types.emplace(std::move(field.name), field.type);
  }
  return types;
}

std::string joined(const std::vector<std::string>& texts, std::string_view between) {
  return texts | std::views::join_with(between) | std::ranges::to<std::string>();
}

}  // namespace

Consent::Consent(const Json& request)
    : drop_columns(texts_of(request, "drop_columns")),
      drop_events(flag_of(request, "drop_events")),
      trust_numbers(flag_of(request, "trust_numbers")) {}

Replacement::Replacement(const UploadedRun& run, const pb::Version& given, const pb::Version& saved,
                         bool has_raw)
    : run_(run), saved_(saved) {
  const auto before = types_of(saved);
  const auto after = types_of(given);
  for (const auto& [name, type] : before) {
    if (const auto kept = after.find(name); kept == after.end()) {
      dropped_.push_back(name);
    } else if (kept->second != type) {
      retyped_[name] = Json::array({type_name(type), type_name(kept->second)});
    }
  }
  for (const std::string& name : after | std::views::keys) {
    if (!before.contains(name)) added_.push_back(name);
  }
  if (has_raw && (given.raw_digest() == 0) != (saved.raw_digest() == 0))
    (given.raw_digest() == 0 ? dropped_ : added_).emplace_back("raw");
}

Json Replacement::report() const {
  Json report = {{"rows_before", saved_.rows()},
                 {"added_columns", added_},
                 {"dropped_columns", dropped_},
                 {"retyped_columns", retyped_}};
  if (run_.inherited) {
    report["moved_events"] = run_.inherited->moved_events;
    report["unknown_events"] = run_.inherited->unknown_events;
  }
  return report;
}

void Replacement::check_same_events(const Consent& consent, bool numbered_by_row) const {
  if (!run_.inherited || consent.trust_numbers) return;
  if (const auto& event = run_.inherited->suspect)
    fail(Fault::kInput,
         "the events of run {} would get other events' raw records, as their times show: event {} was at {} "
         "and would be at {}; {}",
         run_.number, event->number, event->stored, event->given, kHowToKeepRecords);
  if (const auto& trade = run_.inherited->trade)
    fail(
        Fault::kInput,
        "the events of run {} would get other events' raw records: event {} has the columns of another event "
        "of the same time or nearly so, such as the '{}' of event {}; {}",
        run_.number, trade->event, trade->column, trade->other, kHowToKeepRecords);
  if (const auto& slip = run_.inherited->slip; slip && slip->column.empty())
    fail(Fault::kInput,
         "the events of run {} could get other events' raw records: "
         "neither its corrected times nor a column tell whether those from event {} on are the saved ones "
         "from event {} on; {}",
         run_.number, slip->event, slip->other, kHowToKeepRecords);
  if (const auto& slip = run_.inherited->slip)
    fail(Fault::kInput,
         "the events of run {} would get other events' raw records: those from event {} on have the '{}' of "
         "those from event {} on; {}",
         run_.number, slip->event, slip->column, slip->other, kHowToKeepRecords);
  if (const auto& event = run_.inherited->too_close; event && numbered_by_row)
    fail(Fault::kInput,
         "the events of run {} are numbered by row, and could get other events' raw records: event {} {}, "
         "and no "
         "unchanged column tells the two apart; include 'raw', or if the rows are in the order in which they "
         "were loaded, say 'trust_numbers' (--trust-numbers)",
         run_.number, event->number,
         event->alike == 0
             ? "has the same time as another"
             : std::format("is only {} ns from another, which is within the corrections of time",
                           event->alike));
}

std::optional<std::string> Replacement::objection(const Consent& consent) const {
  std::vector<std::string> reasons;
  std::vector<std::string> unnamed = dropped_;
  std::erase_if(unnamed, [&](const auto& name) { return std::ranges::contains(consent.drop_columns, name); });
  if (!unnamed.empty()) {
    reasons.push_back(std::format(
        "it would lose the columns {}; include them, or name them in 'drop_columns' (--drop-columns)",
        joined(unnamed, ", ")));
  }
  if (2 * run_.rows < saved_.rows() && !consent.drop_events) {
    reasons.push_back(std::format(
        "it would have {} events in place of {}; give the whole run, or say 'drop_events' (--drop-events)",
        run_.rows, saved_.rows()));
  }
  const uint64_t known = run_.rows - (run_.inherited ? run_.inherited->unknown_events : 0);
  if (2 * known < std::min(run_.rows, saved_.rows()) && !consent.trust_numbers) {
    reasons.push_back(
        std::format("only {} of its {} events have a saved number and so keep their raw records; {}", known,
                    run_.rows, kHowToKeepRecords));
  }
  if (reasons.empty()) return std::nullopt;
  return std::format("run {} can't be replaced: {}", run_.number, joined(reasons, ". Also, "));
}

}  // namespace corrow::dataset

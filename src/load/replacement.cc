#include "load/replacement.h"

#include <algorithm>
#include <ranges>

#include "load/saved_time.h"
#include "snapshots/request.h"

namespace corrow::dataset {
namespace {

constexpr std::string_view kHowToKeepRecords =
    "include 'raw', or number the events as they were loaded, or if the numbers are right, say "
    "'trust_numbers' (--trust-numbers)";
constexpr std::string_view kCostOfNewNumbering =
    "Unless the events match, the run gets a new numbering, for which earlier friends and results do not "
    "hold";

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

std::string explain(const Mismatch& found, Inherited::From from) {
  if (found.stored == found.claimed) {
    return std::format(
        "event {} is saved with another '{}', which is in the dataset's key. If that column "
        "was changed on purpose, give a 'key' (--key) without it",
        found.event, found.column);
  }
  if (from == Inherited::From::kColumn) {
    return std::format(
        "event {} is saved at {}, but its 'saved_time' is {}. If that is from before an earlier correction, "
        "give "
        "the times that the run has now",
        found.event, found.stored, found.claimed);
  }
  return std::format(
      "event {} is saved at {}, but its 'time' is {}. If the times were corrected, give the saved ones in a "
      "column 'saved_time', which --set can make, or correct the file's 'time' with --set",
      found.event, found.stored, found.claimed);
}

std::string explain(const Tie& tie, Inherited::From from) {
  return std::format(
      "event {} has the same time as the saved event {}, {}, and the dataset's key does not tell them apart. "
      "Name the measured columns that do, as in key=[\"module\"] (--key module), or say key=[\"event\"] if "
      "the "
      "detector gave the numbers{}",
      tie.event, tie.other, tie.time,
      from == Inherited::From::kAfterSet
          ? "; or if that is only its time before --set, add --set 'saved_time = time'"
          : "");
}

std::string explain(const std::string& column, const Trades& trades) {
  return std::format(
      "events of one time have traded their values of '{0}', as event {1} at {2} has, and kept their key. "
      "A key that was made from the rows' order does that. If '{0}' is the detector's, name it in the "
      "'key' (--key). If it only follows the rows or ranks the events, reprocess once without it "
      "(--drop-columns), and then with it",
      column, trades.first.event, trades.first.time);
}

}  // namespace

Consent::Consent(const Json& request)
    : drop_columns(texts_of(request, "drop_columns")),
      drop_events(flag_of(request, "drop_events")),
      trust_numbers(flag_of(request, "trust_numbers")) {}

Replacement::Replacement(const UploadedRun& run, const pb::Version& given, const pb::Version& saved,
                         bool has_raw)
    : run_(run), saved_(saved), goes_by_numbers_(!has_raw && given.fields_digest() != saved.fields_digest()) {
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
  if (has_raw && (given.raw_digest() == 0) != (saved.raw_digest() == 0)) {
    (given.raw_digest() == 0 ? dropped_ : added_).emplace_back("raw");
  } else if (run.compared && given.raw_digest() != saved.raw_digest()) {
    dropped_records_ = run.compared->dropped_records;
  }
}

Json Replacement::report() const {
  Json report = {{"rows_before", saved_.rows()},
                 {"added_columns", added_},
                 {"dropped_columns", dropped_},
                 {"retyped_columns", retyped_}};
  if (dropped_records_ > 0U) report["dropped_records"] = *dropped_records_;
  if (run_.inherited) {
    report["moved_events"] = run_.inherited->moved_events;
    report["unknown_events"] = run_.inherited->unknown_events;
  }
  return report;
}

void Replacement::check_same_events(const Consent& consent) const {
  if (!goes_by_numbers_ || !run_.compared) return;
  const Inherited& found = *run_.compared;
  // To trust the run's numbers says nothing of those that it no longer has.
  if (found.dropped_mismatch || found.dropped_tie) {
    fail(Fault::kInput,
         "the events of run {} could get other events' raw records, from an earlier version: {}. The run has "
         "dropped that event since. If this is a new one, give it a number that was never used, or include "
         "'raw'",
         run_.number,
         found.dropped_mismatch ? explain(*found.dropped_mismatch, found.from)
                                : explain(*found.dropped_tie, found.from));
  }
  if (consent.trust_numbers || (!found.mismatch && !found.tie && !found.traded)) return;
  const std::string cause = found.mismatch ? explain(*found.mismatch, found.from)
                            : found.tie    ? explain(*found.tie, found.from)
                                           : explain(found.traded->first, found.traded->second);
  if (run_.inherited) {
    fail(Fault::kInput, "the events of run {} could get other events' raw records: {}. Otherwise {}. {}",
         run_.number, cause, kHowToKeepRecords, kCostOfNewNumbering);
  }
  fail(Fault::kInput,
       "the events of run {} may not be the saved ones of their numbers: {}. Otherwise number the events as "
       "they were loaded, or say 'trust_numbers' (--trust-numbers). {}",
       run_.number, cause, kCostOfNewNumbering);
}

std::optional<std::string> Replacement::objection(const Consent& consent) const {
  std::vector<std::string> reasons;
  std::vector<std::string> unnamed = dropped_;
  std::erase_if(unnamed, [&](const auto& name) { return std::ranges::contains(consent.drop_columns, name); });
  if (!unnamed.empty()) {
    reasons.push_back(std::format(
        "it would lose the columns {}; include them, or name them in 'drop_columns' (--drop-columns)",
        joined(unnamed, ", ")));
    if (std::ranges::contains(unnamed, kSavedTime))
      reasons.back() += ". 'saved_time' is kept only if the upload's first run has it stored";
  }
  const bool may_drop_records = std::ranges::contains(consent.drop_columns, std::string_view("raw"));
  if (run_.inherited && run_.inherited->unmatched_records > 0 && !may_drop_records) {
    const Mismatch& first = run_.inherited->first_unmatched;
    reasons.push_back(std::format(
        "{} of its events would get no raw record, though their numbers had one before the run dropped them, "
        "as "
        "event {} had at {}. If these are the same events, give their old times in a column 'saved_time', "
        "with "
        "their old key, or include 'raw'. If they are new, name 'raw' in 'drop_columns' (--drop-columns)",
        run_.inherited->unmatched_records, first.event, first.stored));
  }
  if (dropped_records_ != 0U && !may_drop_records) {
    reasons.push_back(
        std::format("{} lose their raw records, since their 'raw' is null; give those too, or leave "
                    "'raw' out to keep the saved ones, or name it in 'drop_columns' (--drop-columns)",
                    dropped_records_ ? std::format("{} of its events would", *dropped_records_)
                                     : "it is out of reach, and some of its events might"));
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

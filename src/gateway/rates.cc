#include "gateway/rates.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <regex>

#include "base/error.h"
#include "search/search.h"
#include "search/spec/names.h"

namespace corrow {
namespace {

// A row's run, or its start and end.
std::pair<int64_t, int64_t> key_of(const Json& row) {
  if (row.contains("run")) return {row["run"], 0};
  return {row["start"], row["end"]};
}

void add_rate(Json& row, const Json& live_time, double variance) {
  row["live"] = live_time["live"];
  const double seconds = live_time["live"].get<double>() / 1e9, count = row["count"];
  row["rate"] = row["error"] = nullptr;
  if (seconds == 0) return;
  const double of_live = live_time["error"].get<double>() / 1e9 / seconds;
  row["rate"] = count / seconds;
  row["error"] = std::hypot(std::sqrt(variance), count * of_live) / seconds;
}

class Rates : public Download {
 public:
  Rates(Json request, std::function<std::unique_ptr<Download>(Json)> start,
        std::function<Admission::Ticket(size_t)> admit)
      : request_(std::move(request)),
        start_(std::move(start)),
        admit_(std::move(admit)),
        search_(start_(request_)) {
    if (const SpecEntry by = SpecEntry(request_, "")["options"]["by"]; by.given()) by_ = by.text();
  }

  std::optional<Batch> next() override {
    if (stage_ == Stage::kDone) return std::nullopt;
    Batch batch = next_of_search();
    if (!batch.note.contains("done")) return batch;
    search_.reset();
    request_["snapshot"] = batch.note["snapshot"];
    take(std::move(batch.note["report"]));
    if (stage_ != Stage::kDone) {
      batch.note.erase("done");
      batch.note.erase("report");
      return batch;
    }
    counted_["rates"] = std::move(rates_);
    for (const char* key : {"rows", "counts", "variance_per_count"}) counted_.erase(key);
    batch.note["report"] = std::move(counted_);
    return batch;
  }

 private:
  enum class Stage { kCounts, kValues, kLiveTimes, kDone };

  // The live times of all values may be too much for one sweep.
  Batch next_of_search() {
    for (;; search_.reset()) {
      try {
        if (!search_) search_ = start_(stage_ == Stage::kValues ? values_request() : live_time_request());
        return search_->next().value();
      } catch (const Error& error) {
        if (!by_ || stage_ != Stage::kLiveTimes) throw;
        if (values_at_once_ > 1 && std::string_view(error.what()).ends_with(kSplitTheSweep))
          values_at_once_ /= 2;
        else
          excuse_or_refuse(error);
      }
    }
  }

  void take(Json report) {
    if (stage_ == Stage::kLiveTimes) {
      add_rates(report);
    } else if (stage_ == Stage::kValues) {
      add_values(report["counts"]);
      begin_live_times();
    } else {
      counted_ = std::move(report);
      stage_ = Stage::kValues;
      if (!by_) begin_live_times();
    }
    if (stage_ == Stage::kLiveTimes && values_done_ == counted_["counts"].size()) stage_ = Stage::kDone;
  }

  void begin_live_times() {
    stage_ = Stage::kLiveTimes;
    values_at_once_ = counted_["counts"].size();
    const size_t rows = values_at_once_ * counted_["rows"].size();
    room_ = admit_(rows);
    rates_.resize(rows);
  }

  // Those whose live times are asked for next.
  std::span<const Json> values_in_hand() const {
    const std::span left =
        std::span(counted_["counts"].get_ref<const Json::array_t&>()).subspan(values_done_);
    return left.first(std::min(values_at_once_, left.size()));
  }

  // The search for single events, whether or not they are in a pair.
  Json prompts() const {
    Json search = request_.value("search", Json());
    if (search.is_object())
      for (const char* key :
           {"delayed", "window", "shifts", "scope_of", "vetoes", "near", "where", "columns"})
        search.erase(key);
    return search;
  }

  Json values_request() const {
    Json request = request_;
    request["search"] = prompts();
    request["options"].erase("dt");
    request[kEveryValueKey] = true;
    return request;
  }

  // Those without pairs get counts of 0.
  void add_values(Json& of_prompts) {
    std::map<int64_t, Json> by_value;
    for (Json& counts : of_prompts) {
      std::ranges::fill(counts["counts"], 0);
      by_value[counts["value"].get<int64_t>()] = counts;
    }
    for (const Json& counts : counted_["counts"]) by_value[counts["value"].get<int64_t>()] = counts;
    counted_["counts"].clear();
    for (auto& [value, counts] : by_value) counted_["counts"].push_back(std::move(counts));
  }

  // With `by` it is a sweep, whose searches each fix one value.
  Json live_time_request() const {
    Json request = request_;
    request["output"] = "live_time";
    if (!by_) return request;
    request["options"].erase("by");
    const SpecEntry prompt = SpecEntry(request_, "")["search"]["prompt"];
    std::string cut = prompt.given() ? prompt.expression().text : "";
    if (std::ranges::all_of(cut, [](unsigned char letter) { return std::isspace(letter); })) cut = "true";
    const std::string by = as_written_in(SpecEntry(request_, "")["search"], *by_);
    for (const Json& counts : values_in_hand()) {
      Json& own = request["sweep"].emplace_back();
      own["prompt"] = std::format("({}) and {} == {}", cut, by, counts["value"].dump());
      if (counts.contains("excused")) own["runs"] = Json::array();
    }
    return request;
  }

  // A value without any pair, such as that of a few broken events, does not spoil the rates of the others.
  void excuse_or_refuse(const Error& error) {
    static const std::regex kPlace(R"(^sweep\[(\d+)\])");
    std::cmatch place;
    if (!std::regex_search(error.what(), place, kPlace)) throw error;
    Json& counts = counted_["counts"].at(values_done_ + std::stoul(place[1]));
    const std::string cause =
        std::format("for {} == {}{}", *by_, counts["value"].dump(), place.suffix().str());
    if (error.fault() != Fault::kInput || counts.contains("excused") ||
        std::ranges::any_of(counts["counts"], [](const Json& count) { return count != 0; }))
      fail(error.fault(), "{}", cause);
    counts["excused"] = true;
    counted_["warnings"].push_back("There is no pair, and no live time, " + cause);
  }

  // The rows go by run or interval, and then by value.
  void add_rates(const Json& live_times) {
    const Json none{{"live", 0}};
    const size_t values = counted_["counts"].size();
    for (size_t place = 0; const Json& counts : values_in_hand()) {
      std::map<std::pair<int64_t, int64_t>, const Json*> live;
      for (const Json& row : (by_ ? live_times["sweep"][place++] : live_times)["live_time"])
        live[key_of(row)] = &row;
      for (size_t index = 0; const Json& keys : counted_["rows"]) {
        Json& row = rates_[index * values + values_done_] = keys;
        row["count"] = counts["counts"][index];
        const double squares = counts[counts.contains("squares") ? "squares" : "counts"][index++];
        if (by_) row[*by_] = counts["value"];
        const auto found = live.find(key_of(keys));
        add_rate(row, found == live.end() ? none : *found->second,
                 squares * counted_["variance_per_count"].get<double>());
      }
      ++values_done_;
    }
    for (const Json& warning : live_times["warnings"])
      if (!std::ranges::contains(counted_["warnings"], warning)) counted_["warnings"].push_back(warning);
  }

  Json request_;
  const std::function<std::unique_ptr<Download>(Json)> start_;
  const std::function<Admission::Ticket(size_t)> admit_;
  std::unique_ptr<Download> search_;  // The one under way.
  Stage stage_ = Stage::kCounts;
  std::optional<std::string> by_;
  Json counted_;  // The first one's report.
  size_t values_at_once_ = 0;
  size_t values_done_ = 0;
  Admission::Ticket room_;
  Json::array_t rates_;
};

}  // namespace

std::unique_ptr<Download> rates_download(Json request, std::function<std::unique_ptr<Download>(Json)> start,
                                         std::function<Admission::Ticket(size_t)> admit) {
  return std::make_unique<Rates>(std::move(request), std::move(start), std::move(admit));
}

}  // namespace corrow

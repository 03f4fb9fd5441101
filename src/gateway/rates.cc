#include "gateway/rates.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <regex>

#include "base/error.h"
#include "search/spec/entry.h"

namespace corrow {
namespace {

// A row's run, or its start and end.
std::pair<int64_t, int64_t> key_of(const Json& row) {
  if (row.contains("run")) return {row["run"], 0};
  return {row["start"], row["end"]};
}

void add_rate(Json& row, const Json& live_time, double variance_per_count) {
  row["live"] = live_time["live"];
  const double seconds = live_time["live"].get<double>() / 1e9, count = row["count"];
  row["rate"] = row["error"] = nullptr;
  if (seconds == 0) return;
  const double of_live = live_time["error"].get<double>() / 1e9 / seconds;
  row["rate"] = count / seconds;
  row["error"] = std::hypot(std::sqrt(count * variance_per_count), count * of_live) / seconds;
}

class Rates : public Download {
 public:
  Rates(Json request, std::function<std::unique_ptr<Download>(Json)> start)
      : request_(std::move(request)), start_(std::move(start)), search_(start_(request_)) {
    if (const SpecEntry by = SpecEntry(request_, "")["options"]["by"]; by.given()) by_ = by.text();
  }

  std::optional<Batch> next() override {
    if (!search_) return std::nullopt;
    Batch batch = naming_the_value([&] { return search_->next().value(); });
    if (!batch.note.contains("done")) return batch;
    search_.reset();
    Json& report = batch.note["report"];
    if (stage_ != Stage::kLiveTimes) {
      if (stage_ == Stage::kCounts)
        counted_ = std::move(report);
      else
        add_values(report["counts"]);
      const bool may_lack_values =
          by_ && stage_ == Stage::kCounts && prompts() != SpecEntry(request_, "")["search"].json();
      stage_ = may_lack_values ? Stage::kValues : Stage::kLiveTimes;
      if (may_lack_values || !counted_["counts"].empty()) {
        Json request = may_lack_values ? values_request() : live_time_request();
        request["snapshot"] = batch.note["snapshot"];
        search_ = naming_the_value([&] { return start_(std::move(request)); });
        batch.note.erase("done");
        batch.note.erase("report");
        return batch;
      }
      report = {{"warnings", counted_["warnings"]}};
    }
    counted_["rates"] = rows(report);
    counted_["warnings"] = std::move(report["warnings"]);
    counted_.erase("counts");
    counted_.erase("variance_per_count");
    report = std::move(counted_);
    return batch;
  }

 private:
  enum class Stage { kCounts, kValues, kLiveTimes };

  // The search for every event that passes the prompt's cut, whether or not it is in a pair.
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
    return request;
  }

  // Those without pairs get counts of 0.
  void add_values(Json& of_prompts) {
    std::map<int64_t, Json> by_value;
    for (Json& counts : of_prompts) {
      for (Json& row : counts["rows"]) row["count"] = 0;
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
    for (const Json& counts : counted_["counts"])
      request["sweep"].push_back(
          {{"prompt", std::format("({}) and `{}` == {}", cut, *by_, counts["value"].dump())}});
    return request;
  }

  template <class Call>
  std::invoke_result_t<Call> naming_the_value(Call call) const {
    try {
      return call();
    } catch (const Error& error) {
      static const std::regex kPlace(R"(^sweep\[(\d+)\])");
      std::cmatch place;
      if (!by_ || stage_ != Stage::kLiveTimes || !std::regex_search(error.what(), place, kPlace)) throw;
      fail(error.fault(), "for {} == {}{}", *by_, counted_["counts"].at(std::stoul(place[1]))["value"].dump(),
           place.suffix().str());
    }
  }

  // By run or interval, and then by value.
  Json rows(const Json& live_times) const {
    const Json& all = counted_["counts"];
    const Json none{{"live", 0}};
    Json::array_t rates(all.empty() ? 0 : all.size() * all[0]["rows"].size());
    for (size_t value = 0; value < all.size(); ++value) {
      std::map<std::pair<int64_t, int64_t>, const Json*> live;
      for (const Json& row : (by_ ? live_times["sweep"][value] : live_times)["live_time"])
        live[key_of(row)] = &row;
      for (size_t index = 0; const Json& counted : all[value]["rows"]) {
        Json& row = rates[index++ * all.size() + value] = counted;
        if (by_) row[*by_] = all[value]["value"];
        const auto found = live.find(key_of(row));
        add_rate(row, found == live.end() ? none : *found->second, counted_["variance_per_count"]);
      }
    }
    return rates;
  }

  const Json request_;
  const std::function<std::unique_ptr<Download>(Json)> start_;
  std::unique_ptr<Download> search_;  // The one under way.
  Stage stage_ = Stage::kCounts;
  std::optional<std::string> by_;
  Json counted_;  // The first one's report.
};

}  // namespace

std::unique_ptr<Download> rates_download(Json request, std::function<std::unique_ptr<Download>(Json)> start) {
  return std::make_unique<Rates>(std::move(request), std::move(start));
}

}  // namespace corrow

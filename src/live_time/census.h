#pragma once

#include <set>

#include "live_time/coded_census.h"
#include "search/outputs/output.h"

// A census gives the presences of some columns in each run. Nodes take them from the segments' footers, or
// else by a scan, and send them as rows of bytes, which come in order.
namespace corrow {

inline constexpr size_t kMostParts = 1 << 14;

// Columns of a census.
inline constexpr size_t kWhole = 0, kParts = 1;

struct CensusSpec {
  using Names = std::vector<std::string>;

  // Each joins any number of stored columns. The first has none, so it stands for all events. The second
  // names the parts, if there are any.
  std::vector<Names> columns;
  Names parts;  // Even in a census that leaves them out.
  bool parts_are_floats = false;
  // By the index of a run, of a column, and a label: the gaps that are longer than this are listed.
  std::map<std::tuple<uint32_t, uint32_t, Label>, uint64_t> listed_over;
  std::set<Names> narrow;  // Those that count only with kFewValues. The rest may have kMostParts.
  // By the index of a column: it has only the events that pass this one of watched_in() the request's search.
  std::map<size_t, size_t> watched;
  bool is_rough = false;  // Those columns may be as CodedCensus gives them.

  bool is_of_parts(size_t column) const { return !parts.empty() && columns[column] == parts; }
  size_t most_values(size_t column) const {
    return narrow.contains(columns[column]) ? kFewValues : kMostParts;
  }

  Json json() const {
    return Json::array({columns, parts, parts_are_floats, listed_over, narrow, watched, is_rough});
  }
  static CensusSpec of(const Json& json) {
    return {json.at(0).get<decltype(columns)>(),
            json.at(1).get<Names>(),
            json.at(2),
            json.at(3).get<decltype(listed_over)>(),
            json.at(4).get<decltype(narrow)>(),
            json.at(5).get<decltype(watched)>(),
            json.at(6)};
  }
};

bool has_columns(const Schema& schema, const CensusSpec::Names& names);

// Of the events that pass the plan's `prompt`, in the whole of each segment in its scope. `cuts` are the
// watched ones, by their index.
std::unique_ptr<Output> census_output(const Plan& plan, CensusSpec spec, std::map<size_t, CodedCut> cuts);

// Joins the rows of a census, and gives `on_run` each run's index and the presences of each column.
class CensusReader {
 public:
  using OnRun = std::function<void(uint32_t run, std::span<const Presences>)>;
  CensusReader(const CensusSpec& spec, OnRun on_run) : spec_(spec), on_run_(std::move(on_run)) {}

  void add(const Table& rows);
  // Call it after the last rows.
  void end_run();

 private:
  const CensusSpec& spec_;
  const OnRun on_run_;
  uint32_t run_ = 0;
  std::vector<Presences> columns_;  // Empty between runs.
};

}  // namespace corrow

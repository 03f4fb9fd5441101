#include "live_time/census.h"

#include "search/exact/scan.h"

namespace corrow {
namespace {

constexpr uint64_t kRowsPerPage = 1 << 19;

const Schema kBytes{{"bytes", Type::kUInt8}};

std::vector<Presences> nothing_yet(const CensusSpec& spec, uint32_t run) {
  std::vector<Presences> columns(spec.columns.size(), Presences(std::in_place));
  for (auto each = spec.listed_over.lower_bound({run, 0, {}}); each != spec.listed_over.end(); ++each) {
    const auto& [its_run, column, value] = each->first;
    if (its_run != run) break;
    columns.at(column).value()[value].listed_over = each->second;
  }
  return columns;
}

Buffer those_that(std::span<const uint8_t> passed, const void* values, size_t width) {
  Buffer kept(passed.size() * width);
  for (size_t row = 0, count = 0; row < passed.size(); count += passed[row++] != 0)
    std::memcpy(kept.as<char>().data() + count * width, static_cast<const char*>(values) + row * width,
                width);
  return kept;
}

class Census : public Output {
 public:
  Census(const Plan& plan, CensusSpec spec, const std::map<size_t, expr::Expression>& cuts)
      : plan_(plan), spec_(std::move(spec)) {
    for (const auto& [column, cut] : cuts) cuts_.emplace(column, plan.compile(cut));
  }

  const Schema& schema() const override { return kBytes; }

  Page run(const Slice& slice, const PageLimits& /*limits*/, Reader& reader) const override {
    const Timeline::Segment& segment = reader.segment_at(slice.from.prompt);
    const Schema& stored = *plan_.timeline->runs[segment.run].schema;
    std::vector<size_t> wanted;
    for (size_t column = 0; column < spec_.columns.size(); ++column)
      if (has_columns(stored, spec_.columns[column])) wanted.push_back(column);

    std::vector<Presences> found = nothing_yet(spec_, segment.run);
    RowRange rows{slice.from.prompt, slice.end};
    if (rows.end - rows.first != segment.stored.rows || !all_pass(rows, reader) ||
        !take_stored(segment, reader, wanted, found))
      rows.end = std::min(rows.end, rows.first + kRowsPerPage);
    if (!wanted.empty()) scan(rows, reader, wanted, found);

    Page page{Table::zeros(kBytes)};
    Bytes& bytes = page.rows.columns[0].data;
    put(bytes, segment.run);
    for (const Presences& each : found) put_presences(bytes, each);
    page.rows.rows = bytes.size();
    if (rows.end < slice.end) page.resume = Cursor{rows.end};
    return page;
  }

 private:
  // The sketch mostly shows at once that a column has no NaN.
  bool all_pass(RowRange rows, Reader& reader) const {
    if (cuts_.empty()) return !expr::can_fail(plan_.search().prompt);
    for (Scan failing(reader, Plan::kPromptRole, {kAllTime}, rows); !failing.done();) {
      const Reader::Scope scope(reader);
      if (failing.next(kBlockRows).size() > 0) return false;
    }
    return true;
  }

  // Takes out of `wanted` the columns that need no scan. False if the segment can spare none.
  bool take_stored(const Timeline::Segment& segment, Reader& reader, std::vector<size_t>& wanted,
                   std::vector<Presences>& found) const {
    const std::shared_ptr<const Footer> footer = reader.footer(segment);
    if (footer->presences.length == 0) return false;
    const std::shared_ptr<const Buffer> piece = reader.cache().piece(*footer, footer->presences);
    WireReader in({piece->as<char>().data(), footer->presences.length});
    for (const Field& field : footer->schema) {
      const auto names = field.name == "time" ? CensusSpec::Names() : CensusSpec::Names{field.name};
      const Presences stored = get_presences(in, names.size());
      auto has_gaps_to_list = [&](const auto& asked) {
        return stored->contains(asked.first) && stored->at(asked.first).longest > asked.second.listed_over;
      };
      std::erase_if(wanted, [&](size_t column) {
        if (spec_.columns[column] != names || (spec_.is_of_parts(column) && spec_.parts_are_floats))
          return false;
        if (stored ? std::ranges::any_of(found[column].value(), has_gaps_to_list)
                   : spec_.most_values(column) > kFewValues)
          return false;
        found[column] = stored;
        return true;
      });
    }
    return true;
  }

  void scan(RowRange rows, Reader& reader, std::span<const size_t> wanted,
            std::vector<Presences>& found) const {
    for (Scan scan(reader, cuts_.empty() ? Plan::kPromptRole : plan_.sample_role, {kAllTime}, rows);
         !scan.done();) {
      const Reader::Scope scope(reader);
      const Tuples chunk(expr::Subject::kEvent, scan.next(kBlockRows));
      const Events& events = chunk[expr::Subject::kEvent];
      if (events.size() == 0) continue;
      std::vector<size_t> read;
      for (const size_t column : wanted)
        for (const std::string& name : spec_.columns[column])
          if (found[column]) read.push_back(index_of(plan_.schema(), name));
      if (std::ranges::none_of(wanted, [&](size_t column) { return found[column].has_value(); })) return;
      events.load(read);
      for (const size_t column : wanted)
        if (found[column]) add_column(chunk, column, found[column]);
    }
  }

  void add_column(const Tuples& chunk, size_t column, Presences& presences) const {
    const Events& events = chunk[expr::Subject::kEvent];
    std::vector<uint8_t> passed;
    if (const auto cut = cuts_.find(column); cut != cuts_.end()) {
      passed.resize(events.size());
      cut->second.test(chunk.bind(cut->second), passed);
    }
    std::vector<Buffer> held;
    auto of_passed = [&](Type type, const void* values) -> ColumnValues {
      if (passed.empty()) return {type, values};
      return {type, held.emplace_back(those_that(passed, values, width(type))).data()};
    };
    std::vector<ColumnValues> values;
    for (const std::string& name : spec_.columns[column]) {
      const size_t index = index_of(plan_.schema(), name);
      ColumnValues own{plan_.schema()[index].type, events.values(index)};
      if (spec_.is_of_parts(column) && spec_.parts_are_floats) {
        held.push_back(
            convert_values(own.values, events.size(), own.type, Type::kFloat64, [](size_t, expr::Wide) {}));
        own = {Type::kFloat64, held.back().data()};
      }
      values.push_back(of_passed(own.type, own.values));
    }
    const auto* times = static_cast<const Nanos*>(of_passed(Type::kInt64, events.times().data()).values);
    add_events(presences, {times, events.size() - std::ranges::count(passed, 0)}, values,
               spec_.most_values(column));
  }

  const Plan& plan_;
  const CensusSpec spec_;
  std::map<size_t, expr::Program> cuts_;
};

}  // namespace

bool has_columns(const Schema& schema, const CensusSpec::Names& names) {
  return std::ranges::all_of(
      names, [&](const auto& name) { return std::ranges::contains(schema, name, &Field::name); });
}

std::unique_ptr<Output> census_output(const Plan& plan, CensusSpec spec,
                                      const std::map<size_t, expr::Expression>& cuts) {
  return std::make_unique<Census>(plan, std::move(spec), cuts);
}

void CensusReader::add(const Table& rows) {
  if (rows.rows == 0) return;
  for (WireReader in(rows.columns[0].data); !in.done();) {
    const auto run = in.get<uint32_t>();
    if (run != run_) end_run();
    run_ = run;
    if (columns_.empty()) columns_ = nothing_yet(spec_, run);
    for (auto [column, all] : std::views::enumerate(columns_)) {
      const Presences later = get_presences(in, spec_.columns[column].size());
      if (all && later)
        for (const auto& [value, presence] : *later) (*all)[value].append(presence);
      if (!later || (all && all->size() > spec_.most_values(column))) all.reset();
    }
  }
}

void CensusReader::end_run() {
  if (!columns_.empty()) on_run_(run_, std::exchange(columns_, {}));
}

}  // namespace corrow

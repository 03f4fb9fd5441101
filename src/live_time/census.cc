#include "live_time/census.h"

#include "search/exact/scan.h"

namespace corrow {
namespace {

constexpr uint64_t kRowsPerPage = 1 << 19;

const Schema kBytes{{"bytes", Type::kUInt8}};

bool is_of_parts(const CensusSpec& spec, size_t column) { return spec.has_parts && column == 1; }
size_t most_values(const CensusSpec& spec, size_t column) {
  return is_of_parts(spec, column) ? kMostParts : kFewValues;
}

std::vector<Presences> nothing_yet(const CensusSpec& spec, uint32_t run) {
  std::vector<Presences> columns(spec.columns.size(), Presences(std::in_place));
  for (auto each = spec.listed_over.lower_bound({run, 0, INT64_MIN}); each != spec.listed_over.end();
       ++each) {
    const auto [its_run, column, value] = each->first;
    if (its_run != run) break;
    columns.at(column).value()[value].listed_over = each->second;
  }
  return columns;
}

class Census : public Output {
 public:
  Census(const Plan& plan, CensusSpec spec) : plan_(plan), spec_(std::move(spec)) {}

  const Schema& schema() const override { return kBytes; }

  Page run(const Slice& slice, const PageLimits& /*limits*/, Reader& reader) const override {
    const Timeline::Segment& segment = reader.segment_at(slice.from.prompt);
    const Schema& stored = *plan_.timeline->runs[segment.run].schema;
    std::vector<size_t> wanted;
    for (size_t column = 0; column < spec_.columns.size(); ++column)
      if (index_of(stored, spec_.columns[column]) < stored.size()) wanted.push_back(column);

    std::vector<Presences> found = nothing_yet(spec_, segment.run);
    RowRange rows{slice.from.prompt, slice.end};
    if (rows.end - rows.first != segment.stored.rows || !take_stored(segment, reader, wanted, found))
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
  // Takes out of `wanted` the columns that need no scan. False if the segment can spare none.
  bool take_stored(const Timeline::Segment& segment, Reader& reader, std::vector<size_t>& wanted,
                   std::vector<Presences>& found) const {
    const std::shared_ptr<const Footer> footer = reader.footer(segment);
    if (footer->presences.length == 0 || expr::can_fail(plan_.search().prompt)) return false;
    const std::shared_ptr<const Buffer> piece = reader.cache().piece(*footer, footer->presences);
    WireReader in({piece->as<char>().data(), footer->presences.length});
    for (const Field& field : footer->schema) {
      Presences stored = get_presences(in);
      const size_t column = std::ranges::find(spec_.columns, field.name) - spec_.columns.begin();
      if (column == spec_.columns.size()) continue;
      auto has_gaps_to_list = [&](const auto& asked) {
        return stored->contains(asked.first) && stored->at(asked.first).longest > asked.second.listed_over;
      };
      if (is_of_parts(spec_, column) && (!stored || spec_.parts_are_floats)) continue;
      if (stored && std::ranges::any_of(found[column].value(), has_gaps_to_list)) continue;
      found[column] = std::move(stored);
      std::erase(wanted, column);
    }
    return true;
  }

  void scan(RowRange rows, Reader& reader, std::span<const size_t> wanted,
            std::vector<Presences>& found) const {
    for (Scan scan(reader, Plan::kPromptRole, {kAllTime}, rows); !scan.done();) {
      const Reader::Scope scope(reader);
      const Events events = scan.next(kBlockRows);
      if (events.size() == 0) continue;
      std::vector<size_t> read;
      for (const size_t column : wanted)
        if (found[column]) read.push_back(index_of(plan_.schema(), spec_.columns[column]));
      events.load(read);
      for (const size_t column : wanted)
        if (found[column]) add_column(events, column, found[column]);
    }
  }

  void add_column(const Events& events, size_t column, Presences& presences) const {
    const size_t index = index_of(plan_.schema(), spec_.columns[column]);
    Type type = plan_.schema()[index].type;
    const void* values = column == 0 ? nullptr : events.values(index);
    Buffer floats(0);
    if (is_of_parts(spec_, column) && spec_.parts_are_floats) {
      floats = convert_values(values, events.size(), std::exchange(type, Type::kFloat64), Type::kFloat64,
                              [](size_t, expr::Wide) {});
      values = floats.data();
    }
    add_events(presences, events.times(), type, values, most_values(spec_, column));
  }

  const Plan& plan_;
  const CensusSpec spec_;
};

}  // namespace

std::unique_ptr<Output> census_output(const Plan& plan, CensusSpec spec) {
  return std::make_unique<Census>(plan, std::move(spec));
}

void CensusReader::add(const Table& rows) {
  if (rows.rows == 0) return;
  for (WireReader in(rows.columns[0].data); !in.done();) {
    const auto run = in.get<uint32_t>();
    if (run != run_) end_run();
    run_ = run;
    if (columns_.empty()) columns_ = nothing_yet(spec_, run);
    for (auto [column, all] : std::views::enumerate(columns_)) {
      const Presences later = get_presences(in);
      if (all && later)
        for (const auto& [value, presence] : *later) (*all)[value].append(presence);
      if (!later || (all && all->size() > most_values(spec_, column))) all.reset();
    }
  }
}

void CensusReader::end_run() {
  if (!columns_.empty()) on_run_(run_, std::exchange(columns_, {}));
}

}  // namespace corrow

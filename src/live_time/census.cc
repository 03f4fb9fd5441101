#include "live_time/census.h"

#include <absl/hash/hash.h>

#include "search/coarse/pass.h"

namespace corrow {
namespace {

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

// As a node remembers some presences.
struct Encoded {
  Bytes presences;
  size_t bytes() const { return presences.size(); }
};

// The same for equal cuts. Nullopt if it has a table, or a column that is not among the `stored`.
std::optional<size_t> hash_of(const expr::Node& node, const Schema& stored) {
  if (node.table || (node.op == expr::Op::kInput &&
                     std::ranges::any_of(node.input.supplied(), [&](const expr::Input& input) {
                       return !has_columns(stored, {input.name});
                     })))
    return std::nullopt;
  std::vector<size_t> operands;
  for (const expr::NodePtr& operand : node.operands) {
    const std::optional<size_t> own = hash_of(*operand, stored);
    if (!own) return std::nullopt;
    operands.push_back(*own);
  }
  const expr::Fraction exact = node.number.exact.value_or(expr::Fraction());
  return absl::HashOf(node.op, operands, node.input.source, node.input.name, node.number.real,
                      node.number.integer, exact.numerator, exact.denominator);
}

// Each column of a page comes from the cheapest source that has it: the node's memory of an earlier census,
// the segment's stored presences, the sketch, or a scan.
class Census : public Output {
 public:
  Census(const Plan& plan, CensusSpec spec, std::map<size_t, CodedCut> cuts)
      : plan_(plan), spec_(std::move(spec)), cuts_(std::move(cuts)) {
    for (const auto& [index, each] : cuts_) programs_.emplace(index, plan.compile(each.cut));
  }

  const Schema& schema() const override { return kBytes; }

  Page run(const Slice& slice, const PageLimits& /*limits*/, Reader& reader) const override {
    const Timeline::Segment& segment = reader.segment_at(slice.from.prompt);
    const RowRange rows{slice.from.prompt, slice.end};
    MemoryCache& memory = reader.cache().memory();
    std::vector<std::optional<MemoryCache::Key>> keys;
    std::vector<size_t> unknown;
    for (size_t column = 0; column < spec_.columns.size(); ++column)
      if (const auto& key = keys.emplace_back(key_of(column, rows, reader)); !key || !memory.has(*key))
        unknown.push_back(column);
    const std::vector<Presences> found = take(unknown, rows, reader);

    Page page{Table::zeros(kBytes)};
    Bytes& bytes = page.rows.columns[0].data;
    put(bytes, segment.run);
    for (size_t column = 0; column < keys.size(); ++column) {
      auto encode = [&] {
        Encoded encoded;
        put_presences(encoded.presences, std::ranges::contains(unknown, column)
                                             ? found[column]
                                             : take({&column, 1}, rows, reader)[column]);
        return encoded;
      };
      const auto& key = keys[column];
      bytes += key ? memory.get(*key, encode, MemoryCache::Use::kInPassing)->presences : encode().presences;
    }
    page.rows.rows = bytes.size();
    return page;
  }

 private:
  // Nullopt unless the segment alone decides the column's presences.
  std::optional<MemoryCache::Key> key_of(size_t column, RowRange rows, Reader& reader) const {
    const Timeline::Segment& segment = reader.segment_at(rows.first);
    const coarse::Pass* pass = reader.coarse(segment);
    if (pass == nullptr || !spec_.listed_over.empty() || expr::can_fail(plan_.search().prompt))
      return std::nullopt;
    const Footer& footer = pass->sketch().footer();
    const std::optional<size_t> cut =
        spec_.watched.contains(column) ? hash_of(cuts_.at(spec_.watched.at(column)).cut.root(), footer.schema)
                                       : 0;
    if (!cut || !has_columns(footer.schema, spec_.columns[column])) return std::nullopt;
    return {{footer.address, SegmentCache::kPresences,
             absl::HashOf(spec_.columns[column], *cut, spec_.is_rough, spec_.most_values(column),
                          are_floats(column), rows.first - segment.first_row, rows.end - rows.first)}};
  }

  // Only those of the `wanted` columns are filled.
  std::vector<Presences> take(std::span<const size_t> wanted, RowRange rows, Reader& reader) const {
    const Timeline::Segment& segment = reader.segment_at(rows.first);
    std::vector<Presences> found = nothing_yet(spec_, segment.run);
    std::vector<size_t> of_all, of_some;  // The columns still wanted, by whether they are of all events.
    const bool takes_all = !expr::can_fail(plan_.search().prompt);
    for (const size_t column : wanted)
      if (has_columns(*plan_.timeline->runs[segment.run].schema, spec_.columns[column]))
        (takes_all && !spec_.watched.contains(column) ? of_all : of_some).push_back(column);
    if (!cuts_.empty() && !of_some.empty()) take_coded(rows, reader, of_all, of_some, found);
    if (rows.end - rows.first == segment.stored.rows && !of_all.empty())
      take_stored(segment, reader, of_all, found);
    of_some.append_range(of_all);
    if (!of_some.empty()) scan(rows, reader, of_some, found);
    return found;
  }

  bool are_floats(size_t column) const { return spec_.is_of_parts(column) && spec_.parts_are_floats; }

  // Takes out of `of_some` the columns that the sketch gives, and moves those that it shows to be of all
  // events.
  void take_coded(RowRange rows, Reader& reader, std::vector<size_t>& of_all, std::vector<size_t>& of_some,
                  std::vector<Presences>& found) const {
    coarse::Pass* pass = reader.coarse(reader.segment_at(rows.first));
    if (pass == nullptr) return;
    CodedCensus census(reader, *pass, rows);
    std::map<size_t, std::optional<CodedCensus::Rows>> passing;
    std::vector<size_t> taken;
    for (const size_t column : std::exchange(of_some, {})) {
      const size_t index = spec_.watched.at(column);
      if (!passing.contains(index)) passing[index] = census.passing(cuts_.at(index), programs_.at(index));
      const CensusSpec::Names& names = spec_.columns[column];
      if (!passing[index]) {
        of_all.push_back(column);
      } else if (!spec_.is_rough || are_floats(column) || !census.can_label(names)) {
        of_some.push_back(column);
      } else {
        // A failed fit leaves NaN in each of x, y and z.
        const auto same = std::ranges::find_if(taken, [&](size_t other) {
          return spec_.columns[other] == names && passing[spec_.watched.at(other)] == passing[index];
        });
        found[column] =
            same == taken.end() ? census.presences(*passing[index], names, found[column]) : found[*same];
        taken.push_back(column);
      }
    }
  }

  // Takes out of `wanted` the columns that need no scan.
  void take_stored(const Timeline::Segment& segment, Reader& reader, std::vector<size_t>& wanted,
                   std::vector<Presences>& found) const {
    const std::shared_ptr<const Footer> footer = reader.footer(segment);
    if (footer->presences.length == 0) return;
    const std::shared_ptr<const Buffer> piece = reader.cache().piece(*footer, footer->presences);
    WireReader in({piece->as<char>().data(), footer->presences.length});
    for (const Field& field : footer->schema) {
      const auto names = field.name == "time" ? CensusSpec::Names() : CensusSpec::Names{field.name};
      const Presences stored = get_presences(in, names.size());
      auto has_gaps_to_list = [&](const auto& asked) {
        return stored->contains(asked.first) && stored->at(asked.first).longest > asked.second.listed_over;
      };
      std::erase_if(wanted, [&](size_t column) {
        if (spec_.columns[column] != names || are_floats(column)) return false;
        if (stored ? std::ranges::any_of(found[column].value(), has_gaps_to_list)
                   : spec_.most_values(column) > kFewValues)
          return false;
        found[column] = stored;
        return true;
      });
    }
  }

  void scan(RowRange rows, Reader& reader, std::span<const size_t> wanted,
            std::vector<Presences>& found) const {
    for (Scan scan(reader, Plan::kPromptRole, {kAllTime}, rows); !scan.done();) {
      const Reader::Scope scope(reader);
      const Tuples chunk(expr::Subject::kEvent, scan.next(kWindowChunk));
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
    if (spec_.watched.contains(column)) {
      const expr::Program& cut = programs_.at(spec_.watched.at(column));
      passed.resize(events.size());
      cut.test(chunk.bind(cut), passed);
    }
    for (const std::string& name : spec_.columns[column]) {  // An event with null is of no part.
      const uint8_t* valid = events.bind(index_of(plan_.schema(), name)).valid;
      if (!valid) continue;
      passed.resize(events.size(), 1);
      std::transform(passed.begin(), passed.end(), valid, passed.begin(), std::logical_and());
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
      if (are_floats(column)) {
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
  const std::map<size_t, CodedCut> cuts_;
  std::map<size_t, expr::Program> programs_;
};

}  // namespace

bool has_columns(const Schema& schema, const CensusSpec::Names& names) {
  return std::ranges::all_of(
      names, [&](const auto& name) { return std::ranges::contains(schema, name, &Field::name); });
}

std::unique_ptr<Output> census_output(const Plan& plan, CensusSpec spec, std::map<size_t, CodedCut> cuts) {
  return std::make_unique<Census>(plan, std::move(spec), std::move(cuts));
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

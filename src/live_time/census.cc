#include "live_time/census.h"

#include <absl/hash/hash.h>

#include <cmath>

#include "index/joined.h"
#include "live_time/parts.h"
#include "search/coarse/pass.h"
#include "search/spec/friends.h"

namespace corrow {
namespace {

const Schema kBytes{{"bytes", Type::kUInt8}};

bool has_columns(const Schema& schema, const std::vector<std::string>& names) {
  return std::ranges::all_of(
      names, [&](const auto& name) { return std::ranges::contains(schema, name, &Field::name); });
}

// As a node remembers some presences.
struct Encoded {
  Bytes presences;
  uint64_t longest = 0;  // Of all their gaps.
  size_t bytes() const { return presences.size(); }
};

Encoded encoded(const Presences& presences) {
  Encoded made;
  put_presences(made.presences, presences);
  if (presences)
    for (const Presence& each : *presences | std::views::values)
      made.longest = std::max(made.longest, each.longest);
  return made;
}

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

// The values of a column of parts, as labels have them.
std::vector<int64_t> labels_in(const Events& events, const Field& field, size_t column) {
  const expr::Values bound = events.bind(column);
  std::vector<int64_t> labels(events.size());
  visit_type(field.type, [&]<class T>(T) {
    const T* values = static_cast<const T*>(events.values(column));
    for (size_t row = 0; row < labels.size(); ++row) {
      labels[row] = kNoValue;
      if (bound.valid && !bound.valid[row]) continue;
      if constexpr (std::is_floating_point_v<T>) {
        if (std::isnan(values[row])) continue;
        if (values[row] != std::floor(values[row]) || std::abs(values[row]) >= expr::kExactInFloat)
          fail(Fault::kInput, "quality.parts: an event's `{}` is {}, but parts have whole numbers.",
               field.name, values[row]);
      }
      if constexpr (std::is_arithmetic_v<T>) labels[row] = static_cast<int64_t>(+values[row]);
    }
  });
  return labels;
}

// One slice of a census. Each column comes from the cheapest source that has it: the node's memory of an
// earlier census, the segment's stored summary, the sketch, or a scan.
class Taking {
 public:
  struct Cut {
    CodedCut coded;
    expr::Program program;
  };

  Taking(const std::map<size_t, Cut>& cuts, RowRange rows, Reader& reader)
      : cuts_(cuts), rows_(rows), reader_(reader), segment_(reader.segment_at(rows.first)) {}

  // Gaps are looked for only where the summary has a long one.
  std::shared_ptr<const Encoded> of(const CensusSpec::Column& column) {
    const auto summary = remembered({column.need, column.parts});
    return summary->longest > column.listed_over ? remembered(column) : summary;
  }

 private:
  std::shared_ptr<const Encoded> remembered(const CensusSpec::Column& column) {
    auto make = [&] { return encoded(take(column)); };
    const std::optional<MemoryCache::Key> key = key_of(column);
    return key ? reader_.cache().memory().get(*key, make, MemoryCache::Use::kInPassing)
               : std::make_shared<const Encoded>(make());
  }

  // Those whose names mean in this search what they do in the segment. A friend or `position` may take some.
  Schema own_columns(const Footer& footer) const {
    Schema own = footer.schema;
    if (const auto& joined = reader_.plan().timeline->joined)
      std::erase_if(own, [&](const Field& field) {
        return Position::is_axis(field.name) || joined->nullable().contains(field.name);
      });
    return own;
  }

  // Nullopt unless the segment alone decides the column's presences.
  std::optional<MemoryCache::Key> key_of(const CensusSpec::Column& column) const {
    const std::shared_ptr<const Footer> footer = reader_.footer(segment_);
    const Schema own = own_columns(*footer);
    const std::optional<size_t> cut = column.need ? hash_of(cuts_.at(*column.need).coded.cut.root(), own) : 0;
    if (!cut || !has_columns(own, column.parts)) return std::nullopt;
    return {{footer->address, SegmentCache::kPresences,
             absl::HashOf(column.parts, *cut, column.listed_over, rows_.first - segment_.first_row,
                          rows_.end - rows_.first)}};
  }

  Presences take(CensusSpec::Column column) {
    if (coarse::Pass* pass = column.need ? reader_.coarse(segment_) : nullptr) {
      CodedCensus census(reader_, *pass, rows_);
      const Cut& cut = cuts_.at(*column.need);
      const auto [passing, is_new] = passing_.try_emplace(*column.need);
      if (is_new) passing->second = census.passing(cut.coded, cut.program);
      if (!passing->second)
        column.need.reset();
      else if (census.can_label(column.parts))
        return census.presences(*passing->second, column.parts, column.listed_over);
    }
    if (!column.need && column.listed_over == UINT64_MAX)
      if (Presences presences = stored(column.parts)) return presences;
    return scanned(column);
  }

  // Nullopt if the segment has no summary of these rows by those columns.
  Presences stored(const std::vector<std::string>& parts) const {
    const std::shared_ptr<const Footer> footer = reader_.footer(segment_);
    if (footer->presences.length == 0 || rows_.end - rows_.first != segment_.stored.rows ||
        !has_columns(own_columns(*footer), parts))
      return std::nullopt;
    const std::shared_ptr<const Buffer> piece = reader_.cache().piece(*footer, footer->presences);
    WireReader in({piece->as<char>().data(), footer->presences.length});
    for (const Field& field : footer->schema) {
      const auto names = field.name == "time" ? std::vector<std::string>() : std::vector{field.name};
      if (Presences presences = get_presences(in, names.size()); names == parts) return presences;
    }
    return std::nullopt;
  }

  Presences scanned(const CensusSpec::Column& column) const {
    const Schema& schema = reader_.plan().schema();
    Presences presences(std::in_place);
    for (Scan scan(reader_, Plan::kPromptRole, {kAllTime}, rows_); presences && !scan.done();) {
      const Reader::Scope scope(reader_);
      Tuples chunk(expr::Subject::kEvent, scan.next(kWindowChunk));
      if (column.need && chunk.size() > 0) chunk = chunk.take(chunk.select(cuts_.at(*column.need).program));
      if (chunk.size() == 0) continue;
      const Events& events = chunk[expr::Subject::kEvent];
      std::vector<std::vector<int64_t>> labels;
      std::vector<ColumnValues> values;
      for (const std::string& name : column.parts) {
        const size_t index = index_of(schema, name);
        values.push_back({Type::kInt64, labels.emplace_back(labels_in(events, schema[index], index)).data()});
      }
      add_events(presences, events.times(), values, Quality::kMostParts, column.listed_over);
    }
    return presences;
  }

  const std::map<size_t, Cut>& cuts_;
  const RowRange rows_;
  Reader& reader_;
  const Timeline::Segment& segment_;
  std::map<size_t, std::optional<CodedCensus::Rows>> passing_;  // By need.
};

class Census : public Output {
 public:
  Census(const Plan& plan, CensusSpec spec, const std::map<size_t, CodedCut>& cuts) : spec_(std::move(spec)) {
    for (const auto& [need, cut] : cuts) cuts_.emplace(need, Taking::Cut{cut, plan.compile(cut.cut)});
  }

  const Schema& schema() const override { return kBytes; }

  Page run(const Slice& slice, const PageLimits& /*limits*/, Reader& reader) const override {
    Page page{Table::zeros(kBytes)};
    Bytes& bytes = page.rows.columns[0].data;
    put(bytes, reader.segment_at(slice.from.prompt).run);
    Taking taking(cuts_, {slice.from.prompt, slice.end}, reader);
    for (const CensusSpec::Column& column : spec_.columns) bytes += taking.of(column)->presences;
    page.rows.rows = bytes.size();
    return page;
  }

 private:
  const CensusSpec spec_;
  std::map<size_t, Taking::Cut> cuts_;
};

}  // namespace

Json CensusSpec::json() const {
  Json all = Json::array();
  for (const auto& [need, parts, listed_over] : columns)
    all.push_back(Json::array({need ? Json(*need) : Json(), parts, listed_over}));
  return all;
}

CensusSpec CensusSpec::of(const Json& json) {
  CensusSpec spec;
  for (const Json& each : json)
    spec.columns.push_back({each.at(0).is_null() ? std::nullopt : std::optional(each.at(0).get<size_t>()),
                            each.at(1).get<std::vector<std::string>>(), each.at(2).get<uint64_t>()});
  return spec;
}

std::unique_ptr<Output> census_output(const Plan& plan, CensusSpec spec,
                                      const std::map<size_t, CodedCut>& cuts) {
  return std::make_unique<Census>(plan, std::move(spec), cuts);
}

}  // namespace corrow

#include "live_time/census.h"

#include <absl/hash/hash.h>

#include <cmath>

#include "index/joined.h"
#include "live_time/parts.h"
#include "live_time/steps.h"
#include "search/outputs/output.h"
#include "search/pipeline/scan.h"
#include "search/spec/friends.h"
#include "search/spec/implication.h"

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
// earlier census, the segment's stored summary, or a scan.
class Taking {
 public:
  Taking(RowRange rows, Reader& reader)
      : rows_(rows), reader_(reader), segment_(reader.segment_at(rows.first)) {}

  // Gaps are looked for only where the summary has a long one.
  std::vector<std::shared_ptr<const Encoded>> of(std::span<const CensusSpec::Column> columns) const {
    std::vector<CensusSpec::Column> asked;
    for (const CensusSpec::Column& column : columns) asked.emplace_back(column).listed_over = UINT64_MAX;
    const std::vector<std::shared_ptr<const Encoded>> summaries = remembered(asked);
    for (const auto [column, summary, again] : std::views::zip(columns, summaries, asked))
      if (summary->longest > column.listed_over) again = column;
    const bool lists_any =
        std::ranges::any_of(asked, [](const auto& each) { return each.listed_over < UINT64_MAX; });
    return lists_any ? remembered(asked) : summaries;
  }

 private:
  struct Scanned {
    const CensusSpec::Column* column;
    Presences presences{std::in_place};
  };

  std::vector<std::shared_ptr<const Encoded>> remembered(std::span<const CensusSpec::Column> columns) const {
    MemoryCache& memory = reader_.cache().memory();
    std::vector<std::optional<MemoryCache::Key>> keys;
    std::vector<Scanned> scans;
    for (const CensusSpec::Column& column : columns)
      if (const auto& key = keys.emplace_back(key_of(column)); !(key && memory.has(*key)) && !stored(column))
        scans.push_back({&column});
    for (Scanned& each : scans) find_witnesses(each);
    scan(std::ranges::stable_partition(scans, [](const Scanned& each) { return !each.presences->empty(); }));
    std::vector<std::shared_ptr<const Encoded>> all;
    for (const auto [column, key] : std::views::zip(columns, keys)) {
      auto make = [&] {
        if (const auto own = std::ranges::find(scans, &column, &Scanned::column); own != scans.end())
          return encoded(own->presences);
        Scanned late{&column, stored(column)};
        if (!late.presences) scan({&(late = {&column}), 1});  // It was forgotten meanwhile.
        return encoded(late.presences);
      };
      all.push_back(key ? memory.get(*key, make, MemoryCache::Use::kInPassing)
                        : std::make_shared<const Encoded>(make()));
    }
    return all;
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
    const std::optional<size_t> cut = hash_of(reader_.plan().roles[role_of(column)].cut.root(), own);
    if (!cut || !has_columns(own, column.parts)) return std::nullopt;
    return {{footer->address, SegmentCache::kPresences,
             absl::HashOf(column.parts, *cut, column.listed_over, column.witnessed,
                          rows_.first - segment_.first_row, rows_.end - rows_.first)}};
  }

  size_t role_of(const CensusSpec::Column& column) const {
    return column.need ? reader_.plan().vetoes[*column.need].looks.front().role : Plan::kPromptRole;
  }

  // Nullopt if the segment has no summary of these rows by those columns.
  Presences stored(const CensusSpec::Column& column) const {
    if (column.need || column.listed_over < UINT64_MAX) return std::nullopt;
    const std::vector<std::string>& parts = column.parts;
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

  // In the shortest list by size that has enough of them, if that is far shorter than the role's own layer.
  void find_witnesses(Scanned& to) const {
    constexpr uint64_t kLeastInGap = 24;
    const auto gap = static_cast<uint64_t>(to.column->witnessed);
    if (gap == 0 || !reader_.uses_skims || !reader_.plan().request.skims) return;
    const std::shared_ptr<const Footer> footer = reader_.footer(segment_);
    const uint64_t most = entries_in(reader_.layers(segment_, role_of(*to.column)).in(0), *footer) / 2;
    const uint64_t gaps = time_between(segment_.stored.first_time, segment_.stored.last_time) / gap;
    auto is_dense = [&](const Presence& each) {
      return each.count / kLeastInGap > gaps && each.longest < gap;
    };
    for (uint32_t layer = 1; layer < footer->layers.size() && footer->layers[layer].entries < most; ++layer) {
      const SkimRule& rule = footer->skims.all[layer - 1];
      if (rule.is_of_pairs() || rule.part != SkimRule::kCalm ||
          footer->layers[layer].entries / kLeastInGap <= gaps)
        continue;
      scan({&to, 1}, layer);
      if (to.presences && !to.presences->empty() &&
          std::ranges::all_of(*to.presences | std::views::values, is_dense))
        return;
      to.presences.emplace();
    }
  }

  // All roles go through the same rows in turn, so that a column is read once.
  void scan(std::span<Scanned> all, std::optional<uint32_t> layer = std::nullopt) const {
    const uint64_t at_once = layer ? rows_.end - rows_.first : 1 << 16;
    auto share_role = [&](const Scanned& a, const Scanned& b) { return a.column->need == b.column->need; };
    for (uint64_t first = rows_.first; first < rows_.end && !all.empty(); first += at_once) {
      const RowRange rows{first, std::min(first + at_once, rows_.end)};
      for (const auto some : all | std::views::chunk_by(share_role)) {
        Scan scan(reader_, role_of(*some.front().column), {kAllTime}, rows);
        if (layer) scan.only_in(*layer);
        while (!scan.done())
          if (const Events events = scan.next(kWindowChunk); events.size() > 0)
            for (Scanned& each : some) add(events, each);
      }
    }
  }

  void add(const Events& events, Scanned& to) const {
    const Schema& schema = reader_.plan().schema();
    std::vector<std::vector<int64_t>> labels;
    std::vector<ColumnValues> values;
    for (const std::string& name : to.column->parts) {
      const size_t index = index_of(schema, name);
      values.push_back({Type::kInt64, labels.emplace_back(labels_in(events, schema[index], index)).data()});
    }
    add_events(to.presences, events.times(), values, Quality::kMostParts, to.column->listed_over);
  }

  const RowRange rows_;
  Reader& reader_;
  const Timeline::Segment& segment_;
};

class Census : public Output {
 public:
  // Here a column's `need` is the index of the plan's veto that has its events.
  explicit Census(CensusSpec spec) : spec_(std::move(spec)) {}

  const Schema& schema() const override { return kBytes; }

  Page run(const Slice& slice, const PageLimits& /*limits*/, Reader& reader) const override {
    Page page{Table::zeros(kBytes)};
    Bytes& bytes = page.rows.columns[0].data;
    put(bytes, reader.segment_at(slice.from.prompt).run);
    for (const auto& each : Taking({slice.from.prompt, slice.end}, reader).of(spec_.columns))
      bytes += each->presences;
    page.rows.rows = bytes.size();
    return page;
  }

 private:
  const CensusSpec spec_;
};

}  // namespace

Json CensusSpec::json() const {
  Json all = Json::array();
  for (const auto& [need, parts, listed_over, witnessed] : columns)
    all.push_back(Json::array({need ? Json(*need) : Json(), parts, listed_over, witnessed}));
  return all;
}

Search census_search(const Json& request, const std::shared_ptr<const Timeline>& timeline) {
  const SearchRequest whole = parse_search_request(request);
  const std::vector<Watch> needs = events_watched(whole.search);
  SearchRequest census{.search = {.runs = whole.search.runs}, .output = whole.output, .skims = whole.skims};
  CensusSpec spec;
  for (const Json& each : request[kCensusKey]) {
    spec.columns.push_back(
        {std::nullopt, each.at(1), each.at(2), each.size() > 3 ? each[3].get<Nanos>() : 0});
    if (each.at(0).is_null()) continue;
    const Watch& need = needs.at(each.at(0));
    std::vector<LookSpec>& vetoes = census.search.vetoes;
    if (vetoes.empty() || !is_same(vetoes.back().events, need.watched))
      vetoes.push_back({.name = need.name, .events = need.watched});
    spec.columns.back().need = vetoes.size() - 1;
  }
  return {std::move(census), timeline,
          [&](const Plan&, std::span<const SearchSpec>) { return std::make_unique<Census>(spec); }};
}

}  // namespace corrow

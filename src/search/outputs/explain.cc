#include "search/outputs/output.h"
#include "search/pipeline/prompt_rows.h"

namespace corrow {
namespace {

// What a role reads in a segment. The numbers are in the keys of a tally, which older releases read too.
enum Reading : uint8_t { kList, kPairSkim, kUnserved, kNoSkims, kSkimsOff, kReadings };

struct Words {
  const char* layer;
  std::string_view reason;
};
constexpr std::array<Words, kReadings> kWords = {{
    {"skim", "its cut passes only large or flagged events, or none, so it tests a skim of those"},
    {"skim", "a skim holds all pairs that are so close and so rare, and it tests that"},
    {"exact",
     "no skim holds events so common, or their pairs at such a distance and time, so it tests all rows"},
    {"exact", "their segments are too short or too old for skims, so it tests all rows"},
    {"exact", "skims are off, so it tests all rows"},
}};

// About how many of a layer's entries lie among some rows. The shares add up to the same, however it is
// sliced.
uint64_t share_of(const SegmentIndex& index, size_t layer, uint64_t first, uint64_t end) {
  const SkimRule::Part part = layer == 0 ? SkimRule::kAll : index.skims.all[layer - 1].part;
  const uint64_t in_bursts = index.skims.rows_in_bursts(index.rows);
  const uint64_t covered = std::array<uint64_t, 3>{index.rows, index.rows - in_bursts, in_bursts}[part];
  return end * index.layers[layer].entries / covered - first * index.layers[layer].entries / covered;
}

// Reads only the segments' rules. Tallies, for each role and way of reading, the rows that it would test.
class Explain : public Output {
 public:
  explicit Explain(const Plan& plan) : plan_(plan) {}

  Page run(const Slice& slice, const PageLimits& /*limits*/, Reader& reader) const override {
    const Timeline::Segment& segment = reader.segment_at(slice.from.prompt);
    const std::shared_ptr<const SegmentIndex> index = reader.cache().index(segment.stored);
    const std::vector<SkimRules::Edge>& edges = index->skims.edges;
    Page page;
    PromptRows scope(reader, {slice.from.prompt, slice.end});
    while (const std::optional<RowRange> range = scope.next()) {
      page.count(kEntriesKey, range->end - range->first);
      for (size_t stretch = 0; stretch <= edges.size(); ++stretch) {
        const uint64_t from = stretch > 0 ? edges[stretch - 1].row : 0;
        const uint64_t to = stretch < edges.size() ? edges[stretch].row : index->rows;
        const uint64_t first = std::clamp(range->first - segment.first_row, from, to);
        const uint64_t end = std::clamp(range->end - segment.first_row, from, to);
        for (size_t role = 0; first < end && role < plan_.roles.size(); ++role) {
          const RoleLayers chosen = reader.layers(segment, role);
          const uint64_t own = key(role, reading_of(chosen, stretch, index->skims));
          uint64_t rows = 0;
          for (const uint16_t layer : chosen.in(stretch))
            rows += chosen.has_events ? share_of(*index, layer, first, end) : 0;
          page.count(own, rows);
          page.count(own + kEntries, end - first);
          page.count(key(role, kList) + kPassing, rows);
        }
      }
    }
    return page;
  }

  void report(const Tally& total, Json& report) const override {
    Json roles = Json::array();
    int64_t scanned = 0;
    for (size_t role = 0; role < plan_.roles.size(); ++role) {
      roles.push_back(describe(role, total));
      if (plan_.is_member(role)) scanned += roles.back()["rows"].get<int64_t>();
    }
    report["explain"] = {{"roles", roles}, {"rows", scanned}};
  }

 private:
  // Added to a key, these count the entries in scope for which the layer serves, and those that may pass.
  static constexpr uint64_t kEntries = kFirstOutputKey;
  static constexpr uint64_t kPassing = 2 * kFirstOutputKey;

  static uint64_t key(size_t role, size_t reading) { return kFirstOutputKey + role * kReadings + reading; }

  Reading reading_of(const RoleLayers& chosen, size_t stretch, const SkimRules& rules) const {
    if (!plan_.request.skims) return kSkimsOff;
    if (!chosen.has_events) return kList;
    const size_t layer = chosen.in(stretch).front();
    if (layer == 0) return rules.all.empty() ? kNoSkims : kUnserved;
    return rules.all[layer - 1].is_of_pairs() ? kPairSkim : kList;
  }

  Json describe(size_t role, const Tally& total) const {
    Json layers = Json::object();
    int64_t rows = 0;
    std::string why;
    for (size_t reading = 0; reading < kReadings; ++reading) {
      const auto [name, reason] = kWords[reading];
      const int64_t entries = total.at(key(role, reading) + kEntries);
      if (entries == 0) continue;
      layers[name] = layers.value(name, int64_t{0}) + total.at(key(role, reading));
      rows += total.at(key(role, reading));
      if (!why.empty()) why += "; ";
      if (entries < total.at(kEntriesKey)) why += std::format("for {} entries, ", entries);
      why += reason;
    }
    return {{"role", plan_.roles[role].name},
            {"skim", layers.contains("skim") ? Json("skim") : Json()},
            {"why", why.empty() ? "no event is in scope" : why},
            {"rows", rows},
            {"leaves", total.at(key(role, kList) + kPassing)},
            {"layers", layers}};
  }

  const Plan& plan_;
};

}  // namespace

std::unique_ptr<Output> explain_output(const Plan& plan) { return std::make_unique<Explain>(plan); }

}  // namespace corrow

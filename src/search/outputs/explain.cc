#include "search/pipeline/prompt_rows.h"
#include "search/outputs/output.h"

namespace corrow {
namespace {

// What a role reads in a segment. The numbers are in the keys of a tally, where release 0.4.0 has their like.
enum Layer : uint8_t { kSkim, kPairSkim, kSketch, kOnlySketch, kExact, kLayers };

struct Words {
  Layer layer;
  const char* name;
  std::string_view reason;
};
constexpr std::array<Words, kLayers> kWords = {{
    {kSkim, "skim", "its cut passes only large, flagged or following events, so it tests a skim of those"},
    {kPairSkim, "skim", "a skim holds all pairs that are so close and so rare, and it tests that"},
    {kSketch, "sketch",
     "no skim holds events so common, or their pairs at such a distance and time, so it tests the whole "
     "sketch"},
    {kOnlySketch, "sketch",
     "their segments are too short or too old for skims, so it tests the whole sketch"},
    {kExact, "exact", "it reads exact values, since skims are off or few rows are in scope"},
}};

// Reads footers and books only. Tallies, for each role and layer, the rows that it would test.
class Explain : public Output {
 public:
  explicit Explain(const Plan& plan) : plan_(plan) {}

  Page run(const Slice& slice, const PageLimits& /*limits*/, Reader& reader) const override {
    Page page;
    PromptRows scope(reader, {slice.from.prompt, slice.end});
    while (const std::optional<RowRange> range = scope.next()) {
      page.count(kEntriesKey, range->end - range->first);
      for (size_t role = 0; role < plan_.roles.size(); ++role) {
        const Layer layer = kExact;
        page.count(key(role, layer), range->end - range->first);
        page.count(key(role, layer) + kEntries, range->end - range->first);
        page.count(key(role, kSkim) + kPassing, range->end - range->first);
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

  static uint64_t key(size_t role, Layer layer) { return kFirstOutputKey + role * kLayers + layer; }

  Json describe(size_t role, const Tally& total) const {
    Json layers = Json::object();
    int64_t rows = 0;
    std::string why;
    for (const auto& [layer, name, reason] : kWords) {
      const int64_t entries = total.at(key(role, layer) + kEntries);
      if (entries == 0) continue;
      layers[name] = layers.value(name, int64_t{0}) + total.at(key(role, layer));
      rows += total.at(key(role, layer));
      if (!why.empty()) why += "; ";
      if (entries < total.at(kEntriesKey)) why += std::format("for {} entries, ", entries);
      why += reason;
    }
    return {{"role", plan_.roles[role].name},
            {"skim", layers.contains("skim") ? Json("skim") : Json()},
            {"why", why.empty() ? "no event is in scope" : why},
            {"rows", rows},
            {"leaves", total.at(key(role, kSkim) + kPassing)},
            {"layers", layers}};
  }

  const Plan& plan_;
};

}  // namespace

std::unique_ptr<Output> explain_output(const Plan& plan) { return std::make_unique<Explain>(plan); }

}  // namespace corrow

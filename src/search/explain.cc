#include <algorithm>

#include "search/layer_choice.h"
#include "search/output.h"
#include "search/prompt_rows.h"

namespace corrow {
namespace {

constexpr std::array kLayerNames = {"low band", "high band",        "neighbours", "high-band neighbours",
                                    "flagged",  "close neighbours", "core"};
static_assert(kLayerNames.size() == kLayerKinds);

const char* name_of(LayerKind kind) { return kLayerNames[std::to_underlying(kind)]; }

// Reads footers only. Tallies, for each role, the rows of each kind of layer that would serve it.
class Explain : public Output {
 public:
  explicit Explain(const Plan& plan) : plan_(plan) {}

  Page run(const Slice& slice, const PageLimits& /*limits*/, Reader& reader) const override {
    Page page;
    const Timeline::Segment& segment =
        plan_.timeline->segments[plan_.timeline->segment_of(slice.from.prompt)];
    auto footer = reader.cache().footer(segment.stored);
    PromptRows scope(reader, {slice.from.prompt, slice.end});
    while (const std::optional<RowRange> range = scope.next()) {
      page.count(kEntriesKey, range->end - range->first);
      // Shares of the layer that add up to the whole, however the segment is sliced.
      auto before = [&](const Layer* layer, uint64_t row) {
        return (row - segment.first_row) * layer->rows / segment.stored.rows;
      };
      for (size_t role = 0; role < plan_.roles.size(); ++role)
        for (const Layer* layer : layers_for(plan_, role, *footer)) {
          const uint64_t rows_key = key(role, std::to_underlying(layer->kind));
          page.count(rows_key, before(layer, range->end) - before(layer, range->first));
          page.count(rows_key + kChosen, 1);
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
  // Added to a key, it counts how often the layer was chosen, since its share of rows may be 0.
  static constexpr uint64_t kChosen = kFirstOutputKey;
  static uint64_t key(size_t role, size_t kind) { return kFirstOutputKey + role * kLayerKinds + kind; }

  Json describe(size_t role, const Tally& total) const {
    Json layers = Json::object();
    Json skim;
    int64_t rows = 0;
    int64_t most = -1;
    for (size_t kind = 0; kind < kLayerKinds; ++kind) {
      if (total.at(key(role, kind) + kChosen) == 0) continue;
      const int64_t share = total.at(key(role, kind));
      layers[kLayerNames[kind]] = share;
      rows += share;
      if (is_band(static_cast<LayerKind>(kind)) || share <= most) continue;
      skim = kLayerNames[kind];
      most = share;
    }
    return {{"role", plan_.roles[role].name},
            {"skim", skim},
            {"why", why(plan_.roles[role], skim, layers)},
            {"rows", rows},
            {"layers", layers}};
  }

  std::string why(const Role& role, const Json& skim, const Json& layers) const {
    bool low = layers.contains(name_of(LayerKind::kLowBand));
    bool high = layers.contains(name_of(LayerKind::kHighBand));
    if (layers.empty()) return "no event in scope can pass its cut";
    if (!skim.is_null()) {
      std::string reason = skim == name_of(LayerKind::kFlagged)
                               ? "its cut passes only events with a rare flag"
                           : skim == name_of(LayerKind::kCore)
                               ? "its cut keeps away from the detector's wall, or passes only rare energies"
                               : "only events with another close by in time and space can matter";
      return reason + (low || high ? "; some segments lack that skim, as in a burst" : "");
    }
    std::string_view reason = !plan_.request.skims ? "skims are off"
                              : role.needs_lone_events.empty()
                                  ? "these segments are too crowded to have a neighbour skim"
                                  : role.needs_lone_events;
    return std::format(
        "{}; {}", reason,
        low ? "its cut passes low energies, so it reads the low band" : "its cut needs only the high band");
  }

  const Plan& plan_;
};

}  // namespace

std::unique_ptr<Output> explain_output(const Plan& plan) { return std::make_unique<Explain>(plan); }

}  // namespace corrow

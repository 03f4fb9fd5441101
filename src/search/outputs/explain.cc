#include <algorithm>

#include "search/exact/prompt_rows.h"
#include "search/outputs/output.h"
#include "search/shortlists/listed_pairs.h"
#include "search/shortlists/shortlists.h"

namespace corrow {
namespace {

// What serves a role in some rows.
enum Source : uint8_t { kOwnList, kWiderList, kNoListYet, kCrowded, kNeverListed, kSources };

constexpr std::array<std::string_view, kSources> kReasons = {
    "a search like it left a shortlist",
    "a wider search left a shortlist",
    "no shortlist serves it yet, so it reads the bands",
    "too many pairs pass to keep a list of them, so it reads the bands",
    "it reads the bands, since shortlists are off or of no use to it",
};

// Reads footers only, and makes nothing. Tallies, for each role and source, the rows that it would test.
class Explain : public Output {
 public:
  explicit Explain(const Plan& plan) : plan_(plan) {}

  Page run(const Slice& slice, const PageLimits& /*limits*/, Reader& reader) const override {
    Page page;
    PromptRows scope(reader, {slice.from.prompt, slice.end});
    while (const std::optional<RowRange> range = scope.next()) {
      page.count(kEntriesKey, range->end - range->first);
      for (uint64_t first = range->first; first < range->end;) {
        const auto found = plan_.shortlists ? plan_.shortlists->look_up(reader, first)
                                            : Shortlists::Found{.end = range->end};
        const RowRange rows{first, std::min(found.end, range->end)};
        for (size_t role = 0; role < plan_.roles.size(); ++role) tally(reader, role, found, rows, page);
        first = rows.end;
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
  // Added to a key, it counts the entries in scope for which the source serves.
  static constexpr uint64_t kEntries = kFirstOutputKey;
  static uint64_t key(size_t role, size_t source) { return kFirstOutputKey + role * kSources + source; }

  // Shares that add up to the whole, however `among` is sliced.
  static uint64_t share(uint64_t whole, RowRange part, RowRange among) {
    auto before = [&](uint64_t row) { return (row - among.first) * whole / (among.end - among.first); };
    return before(part.end) - before(part.first);
  }

  // Nullopt if the list has nothing for the role.
  std::optional<uint64_t> listed_rows(const Listed& listed, size_t role, RowRange rows) const {
    if (plan_.is_member(role))
      return first_pair_from(listed, {rows.end}) - first_pair_from(listed, {rows.first});
    const Shortlist& list = *listed.list;
    if (!listed.fit->suffices) return std::nullopt;
    size_t most = 0;
    for (size_t other : listed.fit->witnesses[role])
      most = std::max(most, list.witnesses[other].events.size());
    return share(most, rows, {listed.segment->first_row + list.first, listed.segment->first_row + list.end});
  }

  void tally(Reader& reader, size_t role, const Shortlists::Found& found, RowRange rows, Page& page) const {
    Source source = !plan_.shortlists                  ? kNeverListed
                    : found.sought && !found.in_making ? kCrowded
                                                       : kNoListYet;
    std::optional<uint64_t> tested = found.listed ? listed_rows(*found.listed, role, rows) : std::nullopt;
    if (tested) {
      source = found.listed->fit->suffices ? kOwnList : kWiderList;
    } else {
      const Timeline::Segment& segment = reader.segment_at(rows.first);
      const auto footer = reader.footer(segment);
      uint64_t whole = 0;
      for (const Band& band : footer->bands)
        whole += plan_.roles[role].sieve.tests_for(plan_, *footer, band) ? band.rows : 0;
      tested = share(whole, rows, {segment.first_row, segment.first_row + segment.stored.rows});
    }
    page.count(key(role, source), *tested);
    page.count(key(role, source) + kEntries, rows.end - rows.first);
  }

  Json describe(size_t role, const Tally& total) const {
    Json layers = Json::object();
    int64_t rows = 0;
    std::string why;
    for (size_t source = 0; source < kSources; ++source) {
      const int64_t entries = total.at(key(role, source) + kEntries);
      if (entries == 0) continue;
      const char* layer = source <= kWiderList ? "shortlist" : "bands";
      layers[layer] = layers.value(layer, int64_t{0}) + total.at(key(role, source));
      rows += total.at(key(role, source));
      if (!why.empty()) why += "; ";
      if (entries < total.at(kEntriesKey)) why += std::format("for {} entries, ", entries);
      why += kReasons[source];
    }
    return {{"role", plan_.roles[role].name},
            {"skim", layers.contains("shortlist") ? Json("shortlist") : Json()},
            {"why", why.empty() ? "no event is in scope" : why},
            {"rows", rows},
            {"layers", layers}};
  }

  const Plan& plan_;
};

}  // namespace

std::unique_ptr<Output> explain_output(const Plan& plan) { return std::make_unique<Explain>(plan); }

}  // namespace corrow

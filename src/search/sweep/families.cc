#include "search/sweep/families.h"

#include <algorithm>
#include <map>
#include <ranges>

#include "search/pipeline/common_schema.h"
#include "search/spec/quality.h"
#include "search/spec/reach.h"
#include "search/spec/shifts.h"
#include "search/sweep/hulls.h"
#include "search/sweep/sharing.h"

namespace corrow {
namespace {

// Of what the searches after the first expand to. A term takes as much room as about 30 numbers.
constexpr size_t kMostNumbers = 4'000'000;
constexpr size_t kMostTerms = 400'000;

// Those of which each group and each family has a copy.
size_t numbers_in(const SearchRequest& request) {
  const SearchSpec& search = request.search;
  auto size = [](const auto& list) { return list ? list->size() : 0; };
  size_t numbers = size(search.runs) + size(search.times) + size(search.events);
  if (search.quality) numbers += search.quality->size();
  if (const auto& listed = search.delayed_scope) numbers += listed->runs.size() + listed->times.size();
  if (search.shifts) numbers += search.shifts->all().size();
  if (request.per) numbers += request.per->intervals.size();
  for (const AxisSpec& axis : request.axes) numbers += axis.edges.bins();
  return numbers;
}

// Makes the family's request stand for all its variants.
void widen(Family& family) {
  SearchRequest& request = family.request;
  SearchSpec& hull = request.search;
  const std::vector<SearchSpec>& variants = family.variants;
  const Classes classes = hull.classes;
  request.stands_for_several = true;
  request.needs = needs_of(request, variants);
  std::set<const expr::Node*> defined;
  hull.defined.clear();
  for (const SearchSpec& variant : variants) {
    for (const NamedValue& each : variant.defined)
      if (defined.insert(&each.value.root()).second) hull.defined.push_back(each);
  }
  for (size_t veto = 0; veto < hull.vetoes.size(); ++veto) {
    std::vector<const LookSpec*> looks;
    for (const SearchSpec& variant : variants) looks.push_back(&variant.vetoes[veto]);
    hull.vetoes[veto] = widest(looks, classes);
    hull.sure_vetoes.push_back(narrowest(looks, classes));
  }
  auto loosen = [&](expr::Expression SearchSpec::* cut) {
    hull.*cut = loosest(std::vector(std::from_range, variants | std::views::transform(cut)), classes);
  };
  // A live time needs these two, to refuse any variant's member that lies outside the recorded time.
  loosen(&SearchSpec::prompt);
  loosen(&SearchSpec::delayed);
  if (request.output == SearchOutput::kLiveTime) return;
  loosen(&SearchSpec::where);
  for (const SearchSpec& variant : variants)
    if (hull.window)
      hull.window = {std::min(hull.window->low, variant.window->low),
                     std::max(hull.window->high, variant.window->high)};

  // A cut flow counts each variant's own pairs before `where`.
  auto has_own_pairs = [&](const SearchSpec& variant) {
    return !beyond(hull.prompt, variant.prompt, classes).empty() ||
           !beyond(hull.delayed, variant.delayed, classes).empty() ||
           (hull.window && !lies_within(*hull.window, *variant.window));
  };
  if (request.output == SearchOutput::kCutFlow && std::ranges::any_of(variants, has_own_pairs))
    hull.where = {};
}

class SweepReader {
 public:
  SweepReader(const Json& request, const Timeline& timeline)
      : request_(request), has_several_schemas_(has_several_schemas(timeline)) {}

  std::vector<Family> read() && {
    const SpecEntry sweep = SpecEntry(request_, "")["sweep"];
    if (!search_.is_null() && !search_.is_object())
      SpecEntry(search_, "search").refuse_sort("a table of keys");
    if (!sweep.json().is_array() || sweep.json().empty())
      sweep.refuse_sort(
          R"(a list of one or more changes to the search, such as [{"where": "distance < 1 m"}])");
    for (size_t place = 0; const Json& changes : sweep.list(kMostSweptSearches)) {
      if (!changes.is_object()) sweep.item(place).refuse_sort("a table of keys of a search");
      for_place(place, [&] { add(changes, place); });
      if (place++ == 0) numbers_ = terms_ = 0;
      require_room();
    }
    for (Family& family : families_)
      if (family.variants.size() > 1) widen(family);
    return std::move(families_);
  }

 private:
  // The searches that differ only in kCutKeys.
  struct Group {
    std::optional<VariantReader> reader;
    std::string kin;  // The same in groups whose searches may be of one family.
  };

  const Json& value_of(const std::string& key, const Json& changes) const {
    return SpecEntry(changes.contains(key) ? changes : search_, "")[key].json();
  }

  Group& group_for(const Json& changes) {
    const std::string has_window = value_of("window", changes).is_null() ? "-" : "+";
    std::string all = has_window, but_names = has_window;
    for (const auto& [key, value] : changes.items()) {
      if (std::ranges::contains(VariantReader::kCutKeys, key)) continue;
      const std::string text = Json(key).dump() + value.dump();
      all += text;
      if (key != "classes" && key != "define") but_names += text;
    }
    Group& group = groups_[all];
    if (group.reader) return group;
    const size_t tables_before = tables_.size();
    const SearchRequest& whole =
        group.reader.emplace(request_, SpecEntry(changes, "").over(search_), tables_).first();
    if (whole.output == SearchOutput::kRows || whole.output == SearchOutput::kExplain)
      fail(Fault::kInput, "output: a sweep gives `count`, `cut_flow`, `histogram`, `live_time` or `rates`.");
    if (whole.output == SearchOutput::kHistogram && (whole.per_run || whole.per || whole.by))
      fail(Fault::kInput, "options: the histograms of a sweep take no `per` or `by`. Make it an axis.");
    count(whole, group.reader->first_terms());
    if (tables_.size() > tables_before)
      for (const expr::Expression& table : whole.search.tables) numbers_ += table.root().table->values.size();
    // Names leave no trace in the cuts. But a near or an axis may use them too.
    group.kin = whole.search.near.empty() && whole.axes.empty() ? but_names : all;
    return group;
  }

  void add(const Json& changes, size_t place) {
    Group& group = group_for(changes);
    Variant variant =
        group.reader->vary([&](const std::string& key) -> const Json& { return value_of(key, changes); });
    const SearchRequest& request = group.reader->first();
    terms_ += variant.terms;
    const expr::Expression bearing =
        request.output == SearchOutput::kLiveTime ? bearing_on_live_time(variant.search) : expr::Expression();
    std::vector<size_t>& alike = by_form_[{group.kin, form_of(variant.search, bearing)}];
    auto found = std::ranges::find_if(
        alike, [&](size_t family) { return joins(variant, bearing, request, families_[family]); });
    if (found == alike.end()) {
      found = alike.insert(alike.end(), families_.size());
      count(families_.emplace_back(group.reader->request_for(variant)).request, group.reader->first_terms());
      families_.back().bearing = bearing;
    }
    families_[*found].variants.push_back(std::move(variant.search));
    families_[*found].places.push_back(place);
  }

  bool joins(const Variant& variant, const expr::Expression& bearing, const SearchRequest& request,
             const Family& family) const {
    return fits(variant, bearing, family) && agrees(variant, request, family, has_several_schemas_);
  }

  void count(const SearchRequest& copy, size_t terms) {
    numbers_ += numbers_in(copy);
    terms_ += terms;
  }

  void require_room() const {
    if (numbers_ > kMostNumbers)
      fail(
          Fault::kInput,
          "sweep: its searches' scopes, shifts, edges and tables are over the limit of {} entries in all. {}",
          kMostNumbers, kSplitTheSweep);
    if (terms_ > kMostTerms)
      fail(Fault::kInput,
           "sweep: with their names written out, its searches are over the limit of {} terms in all. {}",
           kMostTerms, kSplitTheSweep);
  }

  const Json& request_;
  const bool has_several_schemas_;
  const SpecEntry search_entry_ = SpecEntry(request_, "")["search"];
  const Json& search_ = search_entry_.json();
  ReadTables tables_;
  std::map<std::string, Group> groups_;
  std::map<std::pair<std::string, uint64_t>, std::vector<size_t>> by_form_;
  std::vector<Family> families_;
  size_t numbers_ = 0;
  size_t terms_ = 0;
};

}  // namespace

std::vector<Family> read_families(const Json& request, const Timeline& timeline) {
  return SweepReader(request, timeline).read();
}

}  // namespace corrow

#include "search/sweep/families.h"

#include <algorithm>
#include <map>
#include <ranges>

#include "base/mix.h"
#include "search/spec/entry.h"
#include "search/spec/variants.h"
#include "search/sweep/hulls.h"

namespace corrow {
namespace {

using expr::Expression;
using expr::Subject;

constexpr size_t kMostSearches = 1000;
// Each family has a copy of its scope.
constexpr size_t kMostScopeEntries = 4'000'000;

// A hash of all but the numbers.
class Form {
 public:
  uint64_t value = 0;

  void note(uint64_t word) { value = mix(value + word + 1); }

  void note(const expr::Node& node, bool with_numbers = false) {
    note(std::to_underlying(node.op));
    note(node.operands.size());
    if (with_numbers) note(std::bit_cast<uint64_t>(node.number.real));
    if (node.op == expr::Op::kInput) {
      note(std::hash<std::string>()(node.input.name));
      note(std::to_underlying(node.input.source));
      note(std::to_underlying(node.input.subject));
    }
    for (const expr::NodePtr& operand : node.operands) note(*operand, with_numbers);
  }

  void note(const SearchSpec& search) {
    for (const Expression* cut : {&search.prompt, &search.delayed, &search.where}) note(cut->root());
    for (const LookSpec& veto : search.vetoes) {
      note(veto.events.root());
      note(veto.where.root());
    }
  }
};

bool are_equal(const Expression& a, Classes its_classes, const Expression& b, Classes other_classes) {
  return implies(a, its_classes, b, other_classes) && implies(b, other_classes, a, its_classes);
}

bool have_same_classes(const SearchSpec& a, const SearchSpec& b) {
  return std::ranges::equal(a.classes, b.classes, [&](const ClassSpec& one, const ClassSpec& other) {
    const Expression member(std::make_shared<expr::Node>(
        expr::Node{.op = expr::Op::kInput, .input = {.source = expr::Source::kClass, .name = one.name}}));
    return one.name == other.name && are_equal(member, a.classes, member, b.classes);
  });
}

bool look_alike(const LookSpec& a, const LookSpec& b) {
  return a.name == b.name && a.around == b.around && a.from.anchor == b.from.anchor &&
         a.to.anchor == b.to.anchor && a.place == b.place;
}

// The cuts, less the plain efficiencies: tests of energy, and of how far apart the members are.
Expression bearing_on_live_time(const SearchSpec& search) {
  return search.pair_cut().relaxed([](const Expression& test) {
    const bool relates = test.uses(Subject::kPrompt) && test.uses(Subject::kDelayed);
    return !std::ranges::all_of(test.inputs(), [&](const expr::Input& input) {
      const std::string& name = input.name;
      return input.source == expr::Source::kColumn &&
             (name == "energy" || (relates && (name == "x" || name == "y" || name == "z")));
    });
  });
}

// Whether the same probes serve both, and only what vetoes ask of those differs.
bool share_probes(const SearchSpec& a, const SearchSpec& b) {
  auto is_shared = [&](const LookSpec& one, const LookSpec& other) {
    if (std::ranges::all_of(one.where.inputs(),
                            [](const expr::Input& input) { return input.subject == Subject::kEvent; }))
      return sees_no_more(one, a.classes, other, b.classes) && sees_no_more(other, b.classes, one, a.classes);
    return are_equal(one.events, a.classes, other.events, b.classes);
  };
  if (!std::ranges::equal(a.vetoes, b.vetoes, is_shared)) return false;
  if (&a.prompt.root() == &b.prompt.root() && &a.delayed.root() == &b.delayed.root() &&
      &a.where.root() == &b.where.root())
    return true;
  const Expression one = bearing_on_live_time(a), other = bearing_on_live_time(b);
  Form forms[2];
  forms[0].note(one.root(), /*with_numbers=*/true);
  forms[1].note(other.root(), /*with_numbers=*/true);
  return forms[0].value == forms[1].value && are_equal(one, a.classes, other, b.classes);
}

// Makes the family's request stand for all its variants.
void widen(Family& family) {
  SearchRequest& request = family.request;
  SearchSpec& hull = request.search;
  const std::vector<SearchSpec>& variants = family.variants;
  const Classes classes = hull.classes;
  request.stands_for_several = true;
  for (size_t veto = 0; veto < hull.vetoes.size(); ++veto) {
    std::vector<const LookSpec*> looks;
    for (const SearchSpec& variant : variants) looks.push_back(&variant.vetoes[veto]);
    hull.vetoes[veto] = widest(looks, classes);
    hull.sure_vetoes.push_back(narrowest(looks, classes));
  }
  if (request.output == SearchOutput::kLiveTime) return;
  for (auto cut : {&SearchSpec::prompt, &SearchSpec::delayed, &SearchSpec::where})
    hull.*cut = loosest(std::vector(std::from_range, variants | std::views::transform(cut)), classes);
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
  explicit SweepReader(const Json& request) : request_(request) {}

  std::vector<Family> read() && {
    const SpecEntry sweep = SpecEntry(request_, "")["sweep"];
    if (!search_.is_null() && !search_.is_object())
      SpecEntry(search_, "search").refuse_sort("a table of keys");
    if (!sweep.json().is_array() || sweep.json().empty())
      sweep.refuse_sort(
          R"(a list of one or more changes to the search, such as [{"where": "distance < 1 m"}])");
    for (size_t place = 0; const Json& changes : sweep.list(kMostSearches)) {
      if (!changes.is_object()) sweep.item(place).refuse_sort("a table of keys of a search");
      for_place(place, [&] { add(changes, place); });
      ++place;
    }
    for (Family& family : families_)
      if (family.variants.size() > 1) widen(family);
    return std::move(families_);
  }

 private:
  // The searches that differ only in kCutKeys.
  struct Group {
    Json search;  // The first of them.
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
    group.search = search_.is_null() ? Json::object() : search_;
    group.search.update(changes);
    const SearchRequest& whole = group.reader.emplace(request_, group.search).first();
    if (whole.output == SearchOutput::kRows || whole.output == SearchOutput::kExplain ||
        whole.output == SearchOutput::kRates)
      fail(Fault::kInput, "output: a sweep gives `count`, `cut_flow`, `histogram` or `live_time`.");
    count_scope(whole.search);
    // Names leave no trace in the cuts. But a near or an axis may use them too.
    group.kin = whole.search.near.empty() && whole.axes.empty() ? but_names : all;
    return group;
  }

  void add(const Json& changes, size_t place) {
    Group& group = group_for(changes);
    Variant variant =
        group.reader->vary([&](const std::string& key) -> const Json& { return value_of(key, changes); });
    Form form;
    form.note(variant.search);
    std::vector<size_t>& alike = by_form_[{group.kin, form.value}];
    auto found = std::ranges::find_if(alike, [&](size_t family) { return fits(variant, families_[family]); });
    if (found == alike.end()) {
      found = alike.insert(alike.end(), families_.size());
      count_scope(families_.emplace_back(group.reader->request_for(variant)).request.search);
    }
    families_[*found].variants.push_back(std::move(variant.search));
    families_[*found].places.push_back(place);
  }

  static bool fits(const Variant& variant, const Family& family) {
    const SearchSpec &search = variant.search, &first = family.variants.front();
    if (search.every_third) return false;
    if (!std::ranges::equal(search.vetoes, first.vetoes, look_alike) || !have_same_classes(search, first))
      return false;
    if (family.request.output == SearchOutput::kLiveTime)
      return variant.dt == family.request.probes.dt && share_probes(search, first);
    // Between windows that lie apart there would be pairs that no variant wants.
    const std::optional<Offsets> last = family.variants.back().window;
    return !last || (search.window->low <= last->high + 1 && last->low <= search.window->high + 1);
  }

  void count_scope(const SearchSpec& search) {
    auto size = [](const auto& list) { return list ? list->size() : 0; };
    scope_entries_ += size(search.runs) + size(search.times) + size(search.events);
    if (scope_entries_ > kMostScopeEntries)
      fail(
          Fault::kInput,
          "the `runs`, `times` and `events` of the sweep's searches are over the limit of {} entries in all. "
          "Split the sweep.",
          kMostScopeEntries);
  }

  const Json& request_;
  const SpecEntry search_entry_ = SpecEntry(request_, "")["search"];
  const Json& search_ = search_entry_.json();
  std::map<std::string, Group> groups_;
  std::map<std::pair<std::string, uint64_t>, std::vector<size_t>> by_form_;
  std::vector<Family> families_;
  size_t scope_entries_ = 0;
};

}  // namespace

std::vector<Family> read_families(const Json& request) { return SweepReader(request).read(); }

}  // namespace corrow

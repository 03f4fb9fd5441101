#pragma once

#include "base/json.h"
#include "support/hostile_events.h"

namespace corrow {

// A search whose limits are the values, distances and gaps of some of the events, or lie just beside those.
// Searches of one `form` differ only in their numbers.
class DrawnSearch {
 public:
  DrawnSearch(const HostileEvents& events, uint64_t form, uint64_t numbers)
      : events_(events), form_(form), numbers_(numbers), has_pairs_(!form_.one_in(6)) {}

  Json search() {
    Json search = Json::object();
    if (form_.one_in(5)) add_calibration(search);
    for (size_t left = form_.pick({0, 0, 1, 2, 3}); left > 0; --left) add_class(search);
    const char* column = skimmed_column();
    const bool share_a_column = form_.one_in(2);
    auto member = [&] {
      std::string drawn = form_.one_in(4) ? threshold() : cut(form_.pick({0, 1}));
      if (share_a_column) drawn += " and " + threshold(1, column);
      if (classes_ > 0 && form_.one_in(2)) drawn += " and " + some_class();
      return drawn;
    };
    search["prompt"] = prompt_ = member();
    if (has_pairs_) {
      search["delayed"] = member() + (form_.one_in(4) ? " and " + threshold(4) : "");
      const Nanos start = form_.one_in(3) ? gap(form_.pick({1, 1, 200})) : 0;
      search["window"] = {start, start + gap(form_.pick({1, 1, 3, 12}))};
      if (form_.one_in(6)) search["shifts"] = shifts();
    }
    std::string where =
        has_pairs_ && !form_.one_in(5) ? relation("delayed.", "prompt", "distance", "dt") : "true";
    for (size_t left = form_.pick({0, 0, 0, 1, 2}); left > 0; --left)
      where += " and " + add_near(std::format("n{}", left), search);
    if (where != "true") search["where"] = where;
    for (size_t left = form_.pick({0, 0, 1, 1, 2, 3, 10}), share = left; left > 0; --left)
      search["vetoes"].push_back(look(share));
    if (is_costly_) search["prompt"] = prompt_ + " and " + threshold(20);
    if (form_.one_in(6)) {
      std::array<Nanos, 4> ends;
      for (Nanos& end : ends) end = events_.times()[form_.below(events_.all().rows)];
      std::ranges::sort(ends);
      search["times"] = {{ends[0], ends[1] + 1}, {ends[2], ends[3] + 1}};
    }
    return search;
  }

  // One that live time does not refuse.
  Json live_time_search() {
    Json search = {{"prompt", threshold()}};
    if (has_pairs_) search["window"] = {0, gap(2)};
    if (has_pairs_ && form_.one_in(4)) search["shifts"] = shifts();
    if (form_.one_in(2)) add_class(search);
    for (size_t left = 1 + form_.below(3); left > 0; --left) {
      Json veto = {{"events", rare(2)}, {"around", "prompt"}, {"window", {-gap(10), 0}}};
      if (form_.one_in(3)) veto["where"] = std::format("distance(member) < {}", distance());
      search["vetoes"].push_back(veto);
    }
    return search;
  }

  Json histogram() {
    Json options = {{"axes", {{{"of", "prompt.energy"}, {"edges", {0, 0.5, 1, 2, 50}}}}}};
    if (has_pairs_)
      options["axes"].push_back({{"of", "dt"}, {"edges", {"0 ns", std::format("{} ns", 1 + gap(1))}}});
    if (form_.one_in(3)) options["weight"] = "prompt.module";
    return options;
  }

 private:
  size_t row() { return numbers_.below(events_.all().rows); }

  std::string written(double value, std::string_view unit = "") {
    if (numbers_.one_in(4)) value = std::nextafter(value, numbers_.pick({-INFINITY, INFINITY}));
    if (!(std::abs(value) < 1e300)) value = numbers_.pick({-1e300, 1.0, 1e300});
    return std::format("({}{})", std::abs(value) < 1e-300 ? 0.0 : value, unit);
  }

  // The greatest of so many rows' values, or the least.
  long double extreme(std::string_view name, size_t among, bool greatest) {
    long double found = events_.value(name, row());
    for (; among > 1; --among)
      found = (greatest ? std::fmaxl : std::fminl)(found, events_.value(name, row()));
    return found;
  }
  std::string limit(std::string_view name, size_t among = 1, bool greatest = true) {
    const long double value = extreme(name, among, greatest);
    const char* unit = name.size() == 1 ? " mm" : name == "time" ? " ns" : "";
    if (name != "time" && form_.one_in(4))
      return std::format("({:.1f}{})",
                         std::clamp(static_cast<double>(std::isnan(value) ? 0 : value), -1e30, 1e30), unit);
    return is_float(events_.all().find(name)->field.type) ? written(static_cast<double>(value), unit)
                                                          : std::format("({:.0f}{})", value, unit);
  }
  double length(size_t to, std::optional<size_t> from, size_t axes = 3) const {
    double sum = 0;
    for (const char* axis : std::array{"x", "y", "z"} | std::views::take(axes)) {
      const double part = static_cast<double>(events_.value(axis, to)) -
                          (from ? static_cast<double>(events_.value(axis, *from)) : 0);
      sum += part * part;
    }
    return std::sqrt(sum);
  }
  std::string distance() {
    const size_t to = std::max<size_t>(row(), 1);
    return written(length(to, to - 1), " mm");
  }
  // About so many usual gaps.
  Nanos gap(size_t rows) {
    const std::span<const Nanos> times = events_.times();
    const size_t first = row(), last = std::min(first + rows, times.size() - 1);
    const Nanos found = std::min<Nanos>(times[last] - times[first], 3 * rows * events_.usual_gap());
    return std::max<Nanos>(0, found + numbers_.pick({0, 0, 0, 1, -1}));
  }

  std::string bits(std::string_view of = "") {
    return std::format("({}{} & {})", of, form_.pick({"flags", "flags", "mask", "module", "big"}),
                       form_.pick({"1", "1", "2", "3", "20", "0x80000000", "0x8000000000000001"}));
  }
  const char* skimmed_column() { return form_.pick({"energy", "energy", "energy", "psd", "big", "z"}); }
  // The sort of cut that a skim serves.
  std::string threshold(size_t rarity = 1, const char* name = nullptr) {
    if (!name) name = skimmed_column();
    return std::format("{} {} {}", name, form_.pick({">", ">="}),
                       limit(name, rarity * form_.pick({1, 3, 8, 30})));
  }
  std::string rare(size_t rarity) {
    return form_.pick({threshold(4 * rarity), bits() + " != 0 and " + threshold(rarity),
                       threshold(2 * rarity) + " and " + cut(1)});
  }

  std::string some_class() {
    const bool negated = form_.one_in(2);
    return std::format("{}c{}", negated ? "not " : "", form_.below(classes_));
  }

  // It mostly passes.
  std::string term() {
    const char* name = form_.pick(
        {"energy", "energy", "psd", "x", "z", "flags", "module", "big", "mask", "time", "event", "run"});
    const char* less = form_.pick({"<", "<="});
    switch (form_.below(16)) {
      case 0:
        return std::format("{} {} {} {} {}", limit(name, 4, false), less, name, less, limit(name, 4));
      case 1:
        return std::format("not {} {} {}", name, less, limit(name, 3, false));
      case 2:
        return std::format("{} {} {}", name, form_.pick({"!=", "!=", "=="}), limit(name));
      case 3:
        return std::format("{} {} 0", bits(), form_.pick({"==", "==", "!="}));
      case 4:
        return std::format("r {} {}", less, written(length(row(), {}), " mm"));
      case 5:
        return std::format("not rho {} {}", less, written(length(row(), {}, 2), " mm"));
      case 6:
        return form_.pick(
            {"good", "not good", "not isnan(energy)", "not isnan(r)", "isnan(x) or isnan(psd)"});
      case 7: {
        const size_t at = row();
        const double ratio =
            static_cast<double>(events_.value("psd", at)) / static_cast<double>(events_.value("energy", at));
        return form_.one_in(2) ? std::format("psd / energy {} {}", less, written(ratio))
                               : std::format("psd {} {} * energy", less, written(ratio));
      }
      case 8:
        return std::vformat(form_.pick({"abs(x - y) {} 2 m",
                                        "x * x + y**2 {} (9 m)**2",
                                        "sqrt(energy) {} 1",
                                        "exp(psd) {} 2",
                                        "big % 3 {} 1",
                                        "mask >> 62 {} 2",
                                        "big - module {} big + 1",
                                        "min(energy, psd) {} 0.5",
                                        "max(x, z) {} 0",
                                        "(flags | module) {} 5",
                                        "(~flags & 3) == 3 or -energy {} -1",
                                        "x * x + y * y + z * z {} (9 m)**2",
                                        "sqrt((x - 0.2 m)**2 + y**2 + (z + 0.1 m)**2) {} 9 m",
                                        "(rho / 2)**2 + z**2 {} (5 m)**2",
                                        "energy**1.02 / (1 + (r / 20 m)**2) {} 1",
                                        "log(energy) + cos(psd) {} 1",
                                        "(mask & ~flags & 3) {} 1",
                                        "(~good & flags) {} 1",
                                        "(~good | module) {} 1",
                                        "where(good, energy, psd) {} 0.6"}),
                            std::make_format_args(less));
      case 9:
        return has_calibration_ ? std::format("e {} {}", form_.pick({">", "<="}), limit("energy")) : "true";
      case 10:
      case 11:
      case 12:
        return classes_ > 0 ? some_class() : "true";
      default:
        return std::format("{} {} {}", name, less, limit(name, 4));
    }
  }

  std::string cut(int depth) {
    if (depth < 0 || form_.one_in(2)) return "(" + term() + ")";
    const std::string left = cut(depth - 1), right = cut(depth - 1);
    return std::vformat(
        form_.pick({"({} and {})", "({} or {})", "({} or {})", "not ({} and not {})", "not (not {} or {})"}),
        std::make_format_args(left, right));
  }

  // Between the event that is named by the prefix `own`, and `other`.
  std::string relation(std::string_view own, std::string_view other, std::string_view apart,
                       std::string_view dt) {
    const char *less = form_.pick({"<", "<="}),
               *name = form_.pick({"module", "module", "flags", "big", "energy", "good"});
    const std::string close = std::format("{} {} {}", apart, less, distance());
    const std::string same = std::format("{0}{2} == {1}.{2}", own, other, name);
    const std::string line =
        apart == "distance"
            ? close
            : std::format("line_distance({}, x, y, z, {}) {} {}", other,
                          form_.pick({"energy, psd, 1", "energy, psd, module", "z, x, y"}), less, distance());
    const std::string squares = std::format("({0}x - {1}.x)**2 + ({1}.y - {0}y)**2", own, other);
    const std::string more = form_.pick<std::string>(
        {std::format("sqrt({0} + ({1}z - {2}.z)**2) {3} {4}", squares, own, other, less, distance()),
         std::format("sqrt({0}) {3} {4} and abs({1}z - {2}.z) < 2 m", squares, own, other, less, distance()),
         std::format("{2} and (({0}x + {1}.x) / 2)**2 + (({0}y + {1}.y) / 2)**2 < (8 m)**2", own, other,
                     close),
         std::format("abs({0}{2} - {1}.{2}) < 1", own, other, name),
         std::format("{0}{2} {3} {1}.{2}", own, other, name, less),
         std::format("abs({}) {} {} ns", dt, less, gap(2)),
         std::format("{} + {} * (1 mm / {} ns) < {}", apart, dt, events_.usual_gap(), distance()),
         std::format("not {} > {}", apart, distance()),
         std::format("{}time - {}.time != {} ns", own, other, gap(1)),
         std::format("{}.time {} {}", other, less, limit("time", 2)),
         std::format("{}.r + {}rho > {}", other, own, written(length(row(), {}), " mm")),
         classes_ > 0 ? std::format("(not {}.c0 or {}c0)", other, own) : bits(own) + " == 0", line});
    return form_.pick({close, close, line, same, more, more, close + " and " + same, close + " and " + more,
                       "(" + close + " or " + more + ")"});
  }

  Json shifts() {
    Json all = Json::array();
    Nanos shift = form_.one_in(2) ? 0 : gap(5);
    for (size_t left = 1 + form_.below(4); left > 0; --left) {
      all.push_back(shift);
      shift += 1 + form_.pick<Nanos>({gap(1), gap(20), gap(20), 11'000'000'000});
    }
    return all;
  }

  void add_calibration(Json& search) {
    search["tables"]["scale"] = {{"by", "z"}, {"edges", {"-1 km", "0 m", "2 km"}}, {"values", {0.97, 1.0}}};
    search["define"]["e"] = "energy * scale";
    has_calibration_ = true;
  }

  void add_class(Json& search) {
    Json drawn = {{"events", form_.one_in(2) ? "true" : cut(0)}};
    if (!form_.one_in(4)) {
      drawn["with"] = form_.one_in(3) ? threshold() : rare(1);
      const Nanos start = -gap(form_.pick({2, 15, 100}));
      drawn["window"] = {start, form_.pick<Nanos>({0, -1 + (start == 0), start / 2, gap(3)})};
      if (form_.one_in(3)) drawn["where"] = relation("", "other", "distance", "dt");
      if (form_.one_in(3)) drawn["at_least"] = 2;
    }
    search["classes"][std::format("c{}", classes_++)] = drawn;
  }

  Json look(size_t rarity) {
    const size_t rows = form_.pick({1, 4, 4, 30, 700});
    // Some look at many events, of which few match.
    const bool sifts = rows > 500 && rarity == 1 && form_.one_in(2);
    is_costly_ |= sifts;
    const bool is_common = rows < 10 && rarity < 3 && form_.one_in(2);
    Json drawn = {{"events", sifts       ? "true"
                             : is_common ? form_.pick({cut(0), prompt_})
                                         : rare(rarity * (1 + rows / 30))}};
    const Nanos before = gap(rows), start = -before;
    const Nanos end = form_.pick<Nanos>({0, 0, start / 2, -(before > 0), gap(2)});
    auto member = [&] { return has_pairs_ ? form_.pick({"prompt", "delayed"}) : "prompt"; };
    auto from = [](std::string_view anchor, Nanos offset) {
      return std::format("{} {} {} ns", anchor, offset < 0 ? '-' : '+', std::abs(offset));
    };
    std::string other = member();
    if (has_pairs_ && form_.one_in(2)) {
      drawn["around"] = form_.pick({"either", "either", "both", "prompt", "delayed"});
      drawn["window"] = {start, end};
      if (!form_.one_in(3)) other = "member";
    } else {
      drawn["window"] = {from(member(), start), from(member(), end)};
    }
    if (sifts)
      drawn["where"] = std::format("dt({}) > {} ns", other, before - gap(1));
    else if (form_.one_in(2))
      drawn["where"] = relation("", other, std::format("distance({})", other), std::format("dt({})", other));
    return drawn;
  }

  // Returns a cut on its columns.
  std::string add_near(const std::string& name, Json& search) {
    Json& near = search["near"][name] = look(1);
    near["pick"] = form_.pick({"last", "last", "first", "closest"});
    near["columns"] = {{"gap", "dt(prompt)"}, {"size", "energy"}};
    if (form_.one_in(3)) near["sums"] = {{"total", "module"}};
    return form_.pick<std::string>(
        {name + "_count == 0", name + "_count < 2", name + "_count > 0", "true",
         std::format("not {}_gap <= {} ns", name, gap(3)), std::format("{}_size > {}", name, limit("energy")),
         std::format("({0}_count != 1 or isnan({0}_size))", name),
         near.contains("sums") ? name + "_total != 1" : "isnan(" + name + "_gap)"});
  }

  const HostileEvents& events_;
  Dice form_;
  Dice numbers_;
  const bool has_pairs_;
  std::string prompt_;
  bool is_costly_ = false;  // For each pair.
  bool has_calibration_ = false;
  size_t classes_ = 0;
};

}  // namespace corrow

// Which layer each role of some searches gets in one segment, and what choosing costs.
#include <chrono>
#include <cmath>
#include <fstream>
#include <iostream>
#include <print>

#include "index/choose_skims.h"
#include "search/pipeline/layer_choice.h"
#include "search/pipeline/plan.h"
using namespace corrow;
double now() {
  timespec t;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &t);
  return t.tv_sec + 1e-9 * t.tv_nsec;
}
int main(int argc, char** argv) {
  const bool verbose = getenv("V");
  for (int a = 1; a < argc; ++a) {
    std::string d = std::string(getenv("TMPDIR")) + "/d/" + argv[a] + "/";
    Json meta = Json::parse(std::ifstream(d + "meta.json"));
    Table t;
    for (auto& c : meta["columns"]) {
      Column col;
      col.field.name = c[0];
      for (int k = 0; k < 11; ++k)
        if (type_name(Type(k)) == c[1].get<std::string>()) col.field.type = Type(k);
      std::ifstream f(d + col.field.name);
      f.seekg(0, std::ios::end);
      col.data.resize(f.tellg());
      f.seekg(0);
      f.read(col.data.data(), col.data.size());
      t.rows = col.data.size() / width(col.field.type);
      t.columns.push_back(std::move(col));
    }
    if (getenv("ROWS")) t = t.slice(0, atoi(getenv("ROWS")));
    t.columns.push_back({{"address", Type::kAddress}});
    if (getenv("REP"))
      for (int i = atoi(getenv("REP")); i--;) choose_skims(t);
    double t0 = now();
    ChosenSkims ch = choose_skims(t);
    double t1 = now();
    SegmentIndex index(Footer{});
    index.schema = t.schema();
    index.skims = ch.rules;
    index.layers.push_back({(uint32_t)t.rows});
    double sum = 0;
    for (auto& r : ch.rows) index.layers.push_back({(uint32_t)r.size()}), sum += r.size();
    std::println("== {}: {} rows, {} skims, {:.1f}% in all, {:.0f} ns a row", argv[a], t.rows, ch.rows.size(),
                 100 * sum / t.rows, (t1 - t0) * 1e9 / t.rows);
    auto set = [&](RowSet s) {
      std::string o;
      for (auto b : s.without)
        if (b != RowSet::kNoBox) {
          o += "[";
          for (auto& l : ch.rules.boxes[b]) {
            o += t.columns[l.column].field.name;
            if (l.ones | l.zeros)
              o += std::format("&{:x} ", l.ones | l.zeros);
            else
              o += l.high < INFINITY ? std::format(">{:.3g} ", l.high) : std::format("<{:.3g} ", l.low);
            if (&l == &ch.rules.boxes[b][0] && ch.rules.boxes[b].size() > 2 && !getenv("ALL")) {
              o += "..";
              break;
            }
          }
          o += "]";
        }
      return o.empty() ? "all" : o;
    };
    if (verbose)
      for (size_t i = 0; i < ch.rows.size(); ++i) {
        auto& r = ch.rules.all[i];
        std::print("  {:2} {:6.3f}% {}", i + 1, 100. * ch.rows[i].size() / t.rows, set(r.rows));
        if (!r.is_list())
          std::print(" P {} D {} span {} around {} reach {:.0f} key {}", set(r.prompts), set(r.delayed),
                     r.span / 1000, r.around / 1000, r.reach,
                     r.key == SkimRule::kNoKey ? "-" : t.columns[r.key].field.name);
        std::println("");
      }
    auto tl = std::make_shared<Timeline>();
    auto times = t.columns[0].values<Nanos>();
    tl->watermark = times.back() + 1;
    tl->add({.number = t.columns[1].values<uint32_t>()[0],
             .rows = t.rows,
             .schema = std::make_shared<Schema>(t.schema()),
             .recorded = {{times[0], times.back() + 1}}});
    tl->segments.push_back({0,
                            (uint32_t)t.rows,
                            0,
                            {.rows = (uint32_t)t.rows, .first_time = times[0], .last_time = times.back()}});
    std::map<std::string, std::string> lines;
    std::map<std::string, std::pair<double, int>> costs;
    std::set<size_t> used;
    double making = 0, choosing = 0;
    int n = 0;
    for (auto& s : meta["searches"]) {
      try {
        Plan plan(Json{{"search", s[1]}, {"output", "count"}}, tl);
        double a0 = now();
        LayerChooser c(plan);
        double a1 = now();
        auto got = c.choose(index, tl->runs[0].number);
        double a2 = now();
        making += a1 - a0;
        choosing += a2 - a1;
        ++n;
        auto sh = [&](size_t r) {
          used.insert(got[r].in(0));
          return got[r].has_events ? 100. * index.layers[got[r].in(0)].entries / t.rows : 0;
        };
        double worst = 0;
        size_t m = plan.search().window ? 2 : 1;
        for (size_t r = m; r < got.size(); ++r) worst = std::max(worst, sh(r));
        auto f = [](double x) { return x >= 100 ? std::string("ALL") : std::format("{:.2g}", x); };
        std::string l = f(sh(0));
        if (m == 2 && sh(1) != sh(0)) l += "+" + f(sh(1));
        l += "/" + f(worst);
        lines[s[0]] += " " + l;
        {
          double lo = std::min(sh(0), sh(m - 1)), hi = std::max(sh(0), sh(m - 1));
          auto& c = costs[s[0]];
          c.first += 0.1 + lo * .6 + hi * .4 + worst * .2;
          ++c.second;
        }
        if (getenv("W")) {
          std::print("{} {}:", n - 1, s[0].get<std::string>());
          for (size_t r = 0; r < got.size(); ++r) std::print(" {}={}", plan.roles[r].name, got[r].in(0));
          std::println("");
        }
      } catch (std::exception& e) {
        lines[s[0]] += " ?";
        if (verbose) std::println("{}", e.what());
      }
    }
    if (!getenv("Q"))
      for (auto& [k, l] : lines) std::println("  {:15}{}", k, l);
    {
      double o = 0;
      int no = 0;
      for (auto& [k, c] : costs) {
        if (k == "standard" || k == "ibd" || k == "ibd_gd")
          std::print("  STD {:.2f}", c.first / c.second);
        else
          o += std::log(c.first / c.second), ++no;
      }
      std::print(" OTHER {:.2f}", std::exp(o / no));
    }
    double u = 0;
    for (auto l : used)
      if (l) u += index.layers[l].entries;
    std::println("  used {:.1f}%; {:.1f} us a plan, {:.1f} us a segment", 100 * u / t.rows, making * 1e6 / n,
                 choosing * 1e6 / n);
  }
}

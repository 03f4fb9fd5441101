// Times planning alone: plan_bench FILE.json... Each has a `schema`, `runs` and `searches`. With COLD=1 the caches
// are emptied first.
#include <fstream>
#include <print>

#include "base/parse_json.h"
#include "search/search.h"

using namespace corrow;

double cpu_us() {
  timespec now;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
  return now.tv_sec * 1e6 + now.tv_nsec / 1e3;
}

[[gnu::noinline]] void plan_one(const std::string& request, const std::shared_ptr<const Timeline>& timeline) {
  Search(parse_json(request), timeline);
}

int main(int count, char** arguments) {
  std::vector<char> flush(getenv("COLD") ? 4 << 20 : 0);
  for (int file = 1; file < count; ++file) {
    const Json given = Json::parse(std::ifstream(arguments[file]));
    auto schema = std::make_shared<Schema>();
    for (const Json& field : given["schema"]) {
      int type = 0;
      while (type_name(Type(type)) != field[1].get<std::string>()) ++type;
      schema->push_back({field[0], Type(type)});
    }
    schema->push_back({"address", Type::kAddress});
    auto timeline = std::make_shared<Timeline>();
    const Nanos start = 1'700'000'000'000'000'000, length = 1'000'000'000'000;
    for (uint32_t run = 0; run < given["runs"].size(); ++run) {
      const Nanos first = start + run * length;
      timeline->add({given["runs"][run], 1, run * 1000000ul, 1000000, schema, {{first, first + length}}});
      timeline->segments.push_back({run * 1000000ul, 1000000, run, {1000000, first, first + length - 1, 0, 999999}});
      timeline->watermark = first + length;
    }
    std::vector<std::string> requests;
    for (const Json& each : given["searches"])
      requests.push_back(Json{{"search", each}, {"output", "count"}, {"sweep", given.value("sweep", Json())}}.dump());
    std::vector<double> turns;
    while (turns.size() < (getenv("TURNS") ? atoi(getenv("TURNS")) : 30)) {
      double sum = 0;
      for (const std::string& request : requests) {
        for (size_t at = 0; at < flush.size(); at += 64) ++flush[at];
        sum -= cpu_us();
        plan_one(request, timeline);
        sum += cpu_us();
      }
      turns.push_back(sum / requests.size());
    }
    std::ranges::sort(turns);
    std::println("{} searches: median {:.0f} us, least {:.0f}", requests.size(), turns[turns.size() / 2], turns[0]);
  }
}

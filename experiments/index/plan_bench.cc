// Times planning alone: plan_bench SCHEMA.json KINDS.json KIND... With COLD=1 the caches are emptied first.
#include <fstream>
#include <print>

#include "search/search.h"

using namespace corrow;

double cpu_us() {
  timespec now;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
  return now.tv_sec * 1e6 + now.tv_nsec / 1e3;
}

int main(int count, char** arguments) {
  auto schema = std::make_shared<Schema>();
  for (const Json& field : Json::parse(std::ifstream(arguments[1]))) {
    int type = 0;
    while (type_name(Type(type)) != field[1].get<std::string>()) ++type;
    schema->push_back({field[0], Type(type)});
  }
  schema->push_back({"address", Type::kAddress});
  auto timeline = std::make_shared<Timeline>();
  const Nanos start = 1'700'000'000'000'000'000, length = 1'000'000'000'000;
  for (uint32_t run = 0; run < (getenv("RUNS") ? atoi(getenv("RUNS")) : 8); ++run) {
    const Nanos first = start + run * length;
    timeline->add({run + 1, 1, run * 1000000ul, 1000000, schema, {{first, first + length}}});
    timeline->segments.push_back({run * 1000000ul, 1000000, run, {1000000, first, first + length - 1, 0, 999999}});
    timeline->watermark = first + length;
  }
  const Json kinds = Json::parse(std::ifstream(arguments[2]));
  std::vector<char> flush(getenv("COLD") ? 48 << 20 : 0);
  for (int kind = 3; kind < count; ++kind) {
    std::vector<std::string> requests;
    for (const Json& each : kinds[arguments[kind]]) requests.push_back(Json{{"search", each[0]}, {"output", "count"}}.dump());
    std::vector<double> turns;
    while (turns.size() < (getenv("TURNS") ? atoi(getenv("TURNS")) : 100)) {
      double sum = 0;
      for (const std::string& request : requests) {
        for (size_t at = 0; at < flush.size(); at += 64) ++flush[at];
        sum -= cpu_us();
        Search(Json::parse(request), timeline);
        sum += cpu_us();
      }
      turns.push_back(sum / requests.size());
    }
    std::ranges::sort(turns);
    std::println("{}: median {:.0f} us, least {:.0f}", arguments[kind], turns[turns.size() / 2], turns[0]);
  }
}

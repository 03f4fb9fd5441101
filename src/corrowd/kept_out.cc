#include "corrowd/kept_out.h"

#include "base/release.h"

namespace corrow {
namespace {

constexpr Duration kTimeout = 1s;

}  // namespace

void serve_release(Transport& transport) {
  transport.serve(std::string(kReleaseMethod), [](const Bytes&, const std::stop_token&) {
    const Release& own = this_release();
    return Json{{"name", own.name}, {"oldest", own.oldest}, {"level", own.level}}.dump();
  });
}

ReleaseSurvey::ReleaseSurvey(Transport& transport, const Directory& directory) {
  for (const NodeAddress& node : directory.all()) {
    asked_[node.id] = transport.start_call(node.id, kReleaseMethod, {}, kTimeout);
  }
}

void ReleaseSurvey::add_to(Json& status) {
  Json& kept_out = status["kept_out"];
  for (auto& [node, asked] : asked_) {
    if (const Reply reply = asked.get()) {
      const Json told = Json::parse(*reply);
      const Release theirs{.oldest = told["oldest"], .level = told["level"]};
      // A node that has not joined knows no level but its own.
      const bool fits = status.contains("upgrade") ? theirs.works_at(status["upgrade"]["level"])
                                                   : this_release().hears(theirs.level);
      if (!fits) kept_out.push_back({{"node", node}, {"release", told["name"]}});
    }
  }
}

}  // namespace corrow

#include "corrowd/request_log.h"

#include <algorithm>

#include "accounts/users.h"
#include "base/broadcast.h"
#include "base/text.h"
#include "snapshots/request.h"

namespace corrow {
namespace {

constexpr std::string_view kRequestsMethod = "requests";
constexpr size_t kKeptBytes = 4 << 20;  // Of each kind.
constexpr size_t kPageEntries = 1000;
constexpr size_t kPageBytes = 16 << 20;  // From all nodes together.
constexpr size_t kParsedPerByte = 8;
constexpr std::string_view kLineStart = R"({"time":)";

// In printable ASCII alone, so that the file is safe to show on a terminal.
std::string as_line(const Json& json) {
  return json.dump(-1, ' ', /*ensure_ascii=*/true, Json::error_handler_t::replace);
}

// These spare parsing the lines that are not wanted. A damaged line has the time 0.
Nanos time_of_line(std::string_view line) {
  return line.starts_with(kLineStart) ? leading_number<Nanos>(line.substr(kLineStart.size())) : 0;
}
std::string_view after_time(std::string_view line) { return line.substr(line.find(',') + 1); }

}  // namespace

RequestLog::RequestLog(const std::filesystem::path& folder, Transport& transport, const Directory& directory)
    : transport_(transport),
      directory_(directory),
      lines_{KeptLines(folder / "searches.jsonl", kKeptBytes),
             KeptLines(folder / "fetches.jsonl", kKeptBytes),
             KeptLines(folder / "actions.jsonl", kKeptBytes)} {}

void RequestLog::serve() {
  transport_.serve(std::string(kRequestsMethod), [this](const Bytes& question, const std::stop_token&) {
    return own_page(Json::parse(question)).dump();
  });
}

void RequestLog::add_operations(Api& api, const Catalog& catalog, std::function<std::set<NodeId>()> retired) {
  const auto run = [this, &catalog, retired = std::move(retired)](const Caller& caller, const Json& request) {
    const bool is_name_reused = was_ever_removed(catalog.view(), caller.user);
    return gather(caller, request, retired(), is_name_reused);
  };
  api.actions["requests"] = {Role::kRead, run};
  api.actions["requests"].hides_itself = true;
}

void RequestLog::add(Kind kind, const Json& entry) {
  lines_.at(std::to_underlying(kind)).add(as_line(entry));
}

Nanos RequestLog::last_success(const std::string& action) const {
  for (const KeptLines::Line& line :
       lines_.at(std::to_underlying(Kind::kAction)).all() | std::views::reverse) {
    if (!line->contains(action)) continue;
    Json entry = Json::parse(*line, nullptr, /*allow_exceptions=*/false);
    if (entry.is_object() && entry["operation"] == action && entry["outcome"] == "ok")
      return time_of_line(*line);
  }
  return 0;
}

// The latest that fit. `until` is the time of the next, or 0.
Json RequestLog::own_page(const Json& question) const {
  const Nanos since = question["since"];
  const Nanos until = question["until"];
  const std::string user = question["user"].is_null() ? "" : R"("user":)" + as_line(question["user"]);
  std::vector<std::pair<Nanos, KeptLines::Line>> wanted;
  Nanos kept_since = 0;
  for (const KeptLines& kept : lines_) {
    const std::vector<KeptLines::Line> lines = kept.all();
    if (!lines.empty() && kept.is_full()) kept_since = std::max(kept_since, time_of_line(*lines.front()));
    for (const KeptLines::Line& line : lines) {
      const Nanos time = time_of_line(*line);
      if (time > 0 && since <= time && time <= until && after_time(*line).starts_with(user))
        wanted.emplace_back(time, line);
    }
  }
  std::ranges::sort(wanted, std::greater());
  Json entries = Json::array();
  const size_t most_bytes = question["bytes"];
  auto next = wanted.begin();
  for (size_t bytes = 0; next != wanted.end() && entries.size() < kPageEntries && bytes < most_bytes;
       ++next) {
    bytes += next->second->size();
    Json entry = Json::parse(*next->second, nullptr, /*allow_exceptions=*/false);
    if (entry.is_object()) entries.push_back(std::move(entry));
  }
  return {{"requests", std::move(entries)},
          {"until", next == wanted.end() ? 0 : next->first},
          {"kept_since", kept_since}};
}

Json RequestLog::gather(const Caller& caller, const Json& request, const std::set<NodeId>& retired,
                        bool is_name_reused) {
  Json user = dataset::has(request, "user") ? Json(dataset::text_of(request, "user")) : Json();
  if (caller.role != Role::kAdmin) {
    if (!user.is_null() && user != caller.user)
      fail(Fault::kDenied, "user '{}' may see only their own requests", caller.user);
    user = caller.user;
  }
  constexpr size_t kLongestName = 1000;
  if (user.is_string() && user.get_ref<const std::string&>().size() > kLongestName)
    fail(Fault::kInput, "user: that is too long for a name");
  const std::vector<NodeAddress> nodes = directory_.all();
  const Json question = {{"user", user},
                         {"since", dataset::optional_time_of(request, "since").value_or(0)},
                         {"until", dataset::optional_time_of(request, "until").value_or(INT64_MAX)},
                         {"bytes", kPageBytes / nodes.size()}};
  caller.make_room(kParsedPerByte * kPageBytes);
  const std::map<NodeId, Bytes> replies = broadcast(transport_, directory_, kRequestsMethod, question.dump());

  std::vector<NodeId> silent;
  for (const NodeAddress& node : nodes)
    if (!replies.contains(node.id) && !retired.contains(node.id)) silent.push_back(node.id);
  std::multimap<Nanos, Json> entries;
  Nanos until = 0;  // All later ones are here.
  Nanos kept_since = 0;
  for (const Bytes& reply : replies | std::views::values) {
    Json page = Json::parse(reply);
    until = std::max<Nanos>(until, page["until"]);
    kept_since = std::max<Nanos>(kept_since, page["kept_since"]);
    for (Json& entry : page["requests"]) {
      const Nanos time = entry["time"];
      entries.emplace(time, std::move(entry));
    }
  }
  if (entries.size() > kPageEntries)
    until = std::max(until, std::next(entries.rbegin(), kPageEntries)->first);
  Json listed = Json::array();
  for (auto entry = entries.upper_bound(until); entry != entries.end(); ++entry) {
    Json& line = entry->second;
    // Release 0.9.0 logged only the user's name.
    const bool is_own = line.contains("account") ? line["account"] == caller.account : !is_name_reused;
    line.erase("account");
    if (caller.role == Role::kAdmin || (is_own && caller.may_read(line.value("dataset", ""))))
      listed.push_back(std::move(line));
  }
  const auto or_null = [](Nanos time) { return time > 0 ? Json(time) : Json(); };
  return {{"requests", std::move(listed)},
          {"silent", silent},
          {"until", or_null(until)},
          {"kept_since", or_null(kept_since)}};
}

}  // namespace corrow

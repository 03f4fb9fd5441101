#include "gateway/request_keys.h"

#include <algorithm>
#include <set>

#include "base/error.h"
#include "expr/suggest.h"
#include "snapshots/request.h"

namespace corrow {
namespace {

using Keys = std::vector<std::string>;

// Names the keys that a node may pass over if it does not know them. It is for clients of later releases.
constexpr const char* kIgnorable = "ignorable";

// As in docs/protocol.md. Released clients send all of these, so none may ever be taken out,
// though "expect_dates" no longer has an effect.
Keys own_keys(const std::string& operation) {
  static const Keys kOfLoads{
      "set",          "live",        "dry_run",       "expect_dates",     "survey",    "beside",
      "drop_columns", "drop_events", "trust_numbers", "dataset_revision", "time_step", "widened",
      "key",          "message",     "pointers",      "leap_seconds"};
  static const std::map<std::string, Keys> kKeys{
      {"snapshot", {"snapshot", "brief", "after"}},
      {"runs", {"snapshot", "brief", "taken_back", "changed_since"}},
      {"ranges", {"snapshot", "from", "until"}},
      {"losses", {"snapshot", "run"}},
      {"tag", {"snapshot", "name", "message"}},
      {"untag", {"name", "message"}},
      {"publish", {"kind", "suffix", "holds", "uses", "message"}},
      {"published", {"pattern", "version", "addresses"}},
      {"unpublish", {"version", "dataset_revision"}},
      {"delete", {"runs", "all", "yes", "dataset_revision", "message"}},
      {"expire", {"older_than", "yes", "dataset_revision", "expiry", "message"}},
      {"load", kOfLoads},
      {"reprocess", kOfLoads},
      {"add_columns", {"of", "replace", "set", "message"}},
      {"trim", {"run", "until", "dataset_revision", "progress", "message"}},
      {"revert", {"run", "version", "dataset_revision", "message"}},
      {"vouch", {"run", "since", "key", "dataset_revision"}},
      {"renumbered", {"snapshot", "of", "runs"}},
      {"changes", {"since", "for_export"}},
      {"datasets", {"origin"}},
      {"stored_values", {"snapshot", "run", "from"}},
      {"import_versions", {"origin", "versions", "of", "pointers"}},
      {"import_published", {"origin", "run", "version", "kind", "suffix", "holds", "uses", "message"}},
      {"import_snapshot", {"origin", "dataset_revision", "runs", "watermark"}},
      {"import",
       {"origin", "dataset_revision", "runs", "watermark", "sequence", "published", "hidden", "tags", "cited",
        "key", "friend", "lines", "numberings", "dry_run"}},
      {"open_run", {"run", "writer", "dataset_revision", "message"}},
      {"append",
       {"run", "writer", "until", "since", "left_out", "after", "set", "time_step", "widened", "confirm",
        "pointers"}},
      {"close_run", {"run", "writer", "message"}},
      {"search", {"snapshot", "search", "output", "options", "sweep", "skims", "cursor", "until", "density"}},
      {"fetch", {"snapshot", "addresses", "bulk", "pointers"}},
      {"holders", {"addresses"}},
      {"status", {"counters"}},
      {"requests", {"user", "since", "until"}},
      {"cancel", {"id"}},
      {"revision", {"of_dataset"}},
      {"drain", {"node", "undo"}},
      {"hold", {"node", "for", "undo"}},
      {"write_off", {"undo"}},
      {"remove_node", {"node", "serial"}},
      {"finalise", {"release"}},
      {"declare_lost", {"nodes"}},
      // The status's `restore` may be sent back whole.
      {"agree_to_restore", {"id", "users", "nodes", "files", "doubts", "folded", "recovery", "progress"}},
      {"unfold_review", {"doubts"}},
      {"add_user", {"name", "role", "token", "write", "quota", "expires"}},
      {"set_user", {"name", "account", "role", "write", "quota", "expires"}},
      {"restrict", {"readers"}},
      {"remove_user", {"name", "account"}},
  };
  const auto found = kKeys.find(operation);
  return found == kKeys.end() ? Keys() : found->second;
}

void check_keys(const std::string& operation, const Keys& known, const Json& request) {
  const std::set ignorable(std::from_range, dataset::texts_of(request, kIgnorable));
  for (const auto& entry : request.items()) {
    const std::string& key = entry.key();
    if (std::ranges::contains(known, key) || ignorable.contains(key)) continue;
    fail(Fault::kInput, "'{}' takes no key {}. {}", operation, expr::quote(key),
         expr::suggest(key, known, "keys"));
  }
}

template <class Signature>
void guard(Api::Operations<Signature>& operations, const Keys& of_kind) {
  for (auto& [name, operation] : operations) {
    Keys known = own_keys(name);
    known.append_range(Keys{"dataset", "op", kIgnorable});
    // They only tell tries apart, so a client may add them to all its changes.
    if (operation.needs != Role::kRead) known.append_range(Keys{"request", "revision", "clock"});
    for (const std::string& key : of_kind)
      if (!std::ranges::contains(known, key)) known.push_back(key);
    operation.run = [name, known, run = std::move(operation.run)](const Caller& caller, const Json& request,
                                                                  const auto&... upload) {
      check_keys(name, known, request);
      return run(caller, request, upload...);
    };
  }
}

}  // namespace

void refuse_unknown_keys(Api& api) {
  guard(api.actions, {});
  guard(api.uploads, {"progress", "lane_timeout", "future"});
  guard(api.downloads, {"compression"});
}

}  // namespace corrow

#include "load/copy.h"

#include <charconv>

#include "membership/upgrade.h"
#include "snapshots/request.h"

namespace corrow::dataset {

std::string version_text(uint64_t write) { return std::format("{:016x}", write); }

uint64_t version_in(const Json& request, const char* key) {
  if (!has(request, key)) return 0;
  const std::string text = text_of(request, key);
  uint64_t write = 0;
  std::from_chars(text.data(), text.data() + text.size(), write, 16);
  if (write == 0 || text != version_text(write))
    fail(Fault::kInput, "'{}' must be the id of a version, not {:.60?}", key, text);
  return write;
}

uint64_t origin_of(const CatalogView& view, const Json& request) {
  require_level(view, kLevel9, "importing");
  if (!has(request, "origin")) fail(Fault::kInput, "the request lacks 'origin'");
  return version_in(request, "origin");
}

void require_origin(const std::string& dataset, uint64_t found, uint64_t origin) {
  if (found == 0 || found == origin) return;
  fail(Fault::kConflict,
       "'{0}' has runs that are not from this export's dataset. Import under another name, or first `corrow "
       "delete --all --dataset {0}`",
       dataset);
}

pb::Change unseen_change(const std::string& dataset, const RunTable& table, uint64_t origin,
                         bool is_published) {
  require_origin(dataset, table.origin, origin);
  if (table.live)
    fail(Fault::kConflict, "run {} is live in '{}': import under another name", table.live->id.run, dataset);
  // A published name may have become a dataset at its origin. A dataset's tags keep it from the reverse.
  if (const RunTable& all = table.with_unseen();
      !all.closed.empty() && all.is_published != is_published && (is_published || table.origin != origin))
    fail(Fault::kConflict, "'{}' is a {}: import under another name", dataset,
         all.is_published ? "published name" : "dataset");
  pb::Change change;
  change.mutable_imported()->set_origin(origin);
  change.mutable_imported()->set_is_unseen(true);
  change.mutable_imported()->set_is_published(is_published);
  return change;
}

}  // namespace corrow::dataset

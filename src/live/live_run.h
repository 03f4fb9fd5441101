#pragma once

#include "snapshots/context.h"

// Opening and closing the live run, and who may write to it.
namespace corrow::dataset {

// Who asks to write to which run.
struct LiveWriter {
  explicit LiveWriter(const Json& request);

  std::string dataset;
  uint32_t run;
  uint64_t writer;
};

// The live run's entry and record. Throws kConflict or kInput unless it is this writer's.
std::pair<VersionId, std::shared_ptr<const pb::Version>> own_live_run(const CatalogView& view,
                                                                      const RunTable& table,
                                                                      const LiveWriter& who);

// The version that a fenced writer had taken at least as far as `until`, unless that has expired.
std::optional<VersionId> saved_before_fence(const CatalogView& view, const LiveWriter& who, Nanos until);

// The actions of those names. Only an author with a message is logged.
Json open_run(Context& context, const pb::Author& author, const Json& request);
Json close_run(Context& context, const pb::Author& author, const Json& request);

}  // namespace corrow::dataset

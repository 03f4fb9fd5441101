#pragma once

#include "live/live_steps.h"

// Compares records of a live run, which may be of different histories. Two that name the same appender at
// some watermark have the same tries up to it, and so have two with the same sum of tries. Nothing else shows
// it.
namespace corrow::dataset {

// How often the run has had a new writer.
uint32_t takeovers_of(const pb::Version& state);
// Orders the states of one history.
inline auto progress_of(const pb::Version& state) {
  return std::pair(watermark_of(state), takeovers_of(state));
}

// Whether `later` accepts the snapshot id that `state` has.
bool has_id_of(const pb::Version& later, const pb::Version& state);
// Whether `later` is known to begin with the very tries that `state` has. True if that has none.
bool leads_to(const pb::Version& state, const pb::Version& later);
inline bool same_history(const pb::Version& a, const pb::Version& b) {
  return leads_to(a, b) || leads_to(b, a);
}
// Up to this watermark, they are known to have the same tries.
Nanos shared_until(const pb::Version& a, const pb::Version& b);

// Makes `later`, which begins with the tries of `state`, accept all its snapshot ids too.
void keep_ids_of(pb::Version& later, const pb::Version& state);

}  // namespace corrow::dataset

#include "recovery/run_states.h"

#include <algorithm>

#include "snapshots/snapshot_id.h"

namespace corrow::dataset {
namespace {

using Appender = pb::Version::Appender;
using Live = pb::Version::Live;

bool any_naming(const pb::Version& state, const auto& holds) {
  return holds(state.live()) || std::ranges::any_of(state.live().originals(), holds);
}

bool accepts(const pb::Version& later, const Live& naming) {
  const Nanos end = naming.span().end();
  return !naming.has_span() || any_naming(later, [&](const Live& live) {
    return live.has_span() && live.span().end() >= end && process_at(live, end) == process_at(naming, end);
  });
}

}  // namespace

uint32_t takeovers_of(const pb::Version& state) {
  return state.live().forgotten() + state.live().fenced_size();
}

bool has_id_of(const pb::Version& later, const pb::Version& state) { return accepts(later, state.live()); }

bool leads_to(const pb::Version& state, const pb::Version& later) {
  const auto stands_for_it = [&](const Live& live) {
    return std::ranges::any_of(live.appenders(), [&](const Appender& appender) {
      return std::ranges::contains(appender.stands_for(), state.tries_digest());
    });
  };
  const auto is_accepted = [&](const Live& live) {
    return live.span().end() == state.live().span().end() && accepts(later, live);
  };
  return any_naming(state, is_accepted) || any_naming(later, stands_for_it) ||
         (state.tries_digest() != 0 && state.tries_digest() == later.tries_digest());
}

// Every process is new after a restore, so histories part where their appenders do.
Nanos shared_until(const pb::Version& a, const pb::Version& b) {
  const Nanos end = std::min(watermark_of(a), watermark_of(b)).value_or(kNoWatermark);
  if (same_history(a, b)) return end;
  const auto& first = a.live().appenders();
  const auto& second = b.live().appenders();
  const auto [one, other] = std::ranges::mismatch(first, second, {}, &Appender::process, &Appender::process);
  if (one == first.begin()) return kNoWatermark;
  const auto start = [](auto at) { return at->has_after() ? at->after() : std::prev(at)->first_until(); };
  return std::min({end, one == first.end() ? end : start(one), other == second.end() ? end : start(other)});
}

void keep_ids_of(pb::Version& later, const pb::Version& state) {
  const auto keep = [&](const Live& live) {
    if (accepts(later, live)) return;
    Live& original = *later.mutable_live()->add_originals();
    *original.mutable_span() = live.span();
    *original.mutable_appenders() = live.appenders();
  };
  keep(state.live());
  std::ranges::for_each(state.live().originals(), keep);
}

}  // namespace corrow::dataset

#include "friends/old_steps.h"

#include <spdlog/spdlog.h>

#include "base/text.h"
#include "load/lost_index.h"
#include "load/slips.h"
#include "snapshots/snapshot_id.h"

namespace corrow::dataset {
namespace {

bool has_slipped(Context& context, uint32_t run, const Pedigree::Doubt& doubt,
                 const std::function<void()>& step) {
  const VersionId made{doubt.made, run};
  if (const auto known = find_slip(context.catalog.view(), made)) return *known;
  try {
    context.catalog.sync();  // A search's gateway has only just entered its verdict.
  } catch (const Error& error) {
    spdlog::warn("two versions of run {} may have been compared already: {}", run, error.what());
  }
  if (const auto known = find_slip(context.catalog.view(), made)) return *known;
  const Sequence earlier = as_left(context.catalog.view(), {doubt.earlier, run}).segments;
  const Sequence later = as_left(context.catalog.view(), {doubt.later, run}).segments;
  const bool slipped = have_slipped(context.reader, earlier, later, step);
  try {
    context.catalog.transact([&](Transaction& transaction) { put_slip(transaction, made, slipped); });
  } catch (const Error& error) {
    // A search needs no catalog that takes writes.
    spdlog::warn("two versions of run {} will have to be compared again: {}", run, error.what());
  }
  return slipped;
}

}  // namespace

bool any_has_slipped(Context& context, uint32_t run, const Pedigree::Doubts& doubts,
                     const std::function<void()>& step) {
  return std::ranges::any_of(doubts,
                             [&](const auto& doubt) { return has_slipped(context, run, doubt, step); });
}

void settle_old_steps(Context& context, const std::string& dataset, const std::function<void()>& step) {
  context.catalog.sync();
  const uint64_t revision = latest_revision(context.catalog.view(), dataset);
  const History history = read_history(context.catalog.view(), dataset, revision);
  std::map<uint32_t, Pedigree::Doubts> doubts;
  for (const auto& [run, versions] : history) {
    if (versions.size() < 2) continue;
    Pedigree::Doubts own = Pedigree(context.catalog.view(), dataset, versions).doubts();
    if (!own.empty()) doubts[run] = std::move(own);
  }
  if (doubts.empty()) return;
  std::set<uint32_t> runs;
  context.catalog.view().scan<pb::Version>(key::kVersions, [&](const std::string& key, const auto& version) {
    if (!version->freed() && version->addition().of_dataset() == dataset)
      runs.insert(leading_number<uint32_t>(key.substr(key.rfind('/') + 1), 10));
  });
  for (const uint32_t run : runs)
    for (const Pedigree::Doubt& doubt : doubts[run]) has_slipped(context, run, doubt, step);
}

}  // namespace corrow::dataset

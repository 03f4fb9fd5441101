#include "writing/affirmed.h"

#include <algorithm>

#include "catalog/restore.h"

namespace corrow::dataset {
namespace {

std::string key_of(const std::string& dataset, uint32_t epoch) {
  return std::format("affirmed/{}/{}", dataset, epoch);
}

}  // namespace

void affirm(Transaction& transaction, const std::string& dataset, const std::set<uint32_t>& runs) {
  if (runs.empty() || !last_restore(transaction.unguarded())) return;
  const std::string key = key_of(dataset, epoch_of(transaction.unguarded()));
  const auto saved = transaction.get<pb::Affirmed>(key);
  if (saved && std::ranges::includes(saved->runs(), runs)) return;
  std::set<uint32_t> all = runs;
  if (saved) all.insert_range(saved->runs());
  pb::Affirmed record;
  record.mutable_runs()->Add(all.begin(), all.end());
  transaction.put(key, std::move(record));
}

// A recovery that old images have hidden may have had the present epoch, or a later one.
std::set<uint32_t> affirmed_after(Transaction& transaction, const std::string& dataset, uint32_t epoch) {
  const uint32_t present = epoch_of(transaction.unguarded());
  std::set<uint32_t> runs;
  for (uint32_t later = std::min(epoch + 1, present); later <= present; ++later) {
    if (const auto saved = transaction.get<pb::Affirmed>(key_of(dataset, later)))
      runs.insert_range(saved->runs());
  }
  return runs;
}

}  // namespace corrow::dataset

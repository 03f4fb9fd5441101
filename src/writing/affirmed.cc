#include "writing/affirmed.h"

#include <algorithm>
#include <ranges>

#include "base/text.h"
#include "catalog/restore.h"

namespace corrow::dataset {
namespace {

using Affirmation = pb::Note::Affirmation;

std::string prefix_of(const std::string& dataset) { return std::format("affirmed/{}/", dataset); }

std::string key_of(const std::string& dataset, uint32_t epoch) {
  return std::format("{}{}", prefix_of(dataset), epoch);
}

void for_each_epoch(const CatalogView& view, const std::string& dataset,
                    const std::function<void(uint32_t, const pb::Affirmed&)>& visit) {
  const std::string prefix = prefix_of(dataset);
  view.scan<pb::Affirmed>(prefix, [&](std::string_view key, const auto& record) {
    visit(leading_number<uint32_t>(key.substr(prefix.size())), *record);
  });
}

std::map<uint32_t, std::set<uint32_t>> runs_by_epoch(const auto& affirmations) {
  std::map<uint32_t, std::set<uint32_t>> runs;
  for (const Affirmation& each : affirmations) runs[each.epoch()].insert(each.run());
  return runs;
}

// False if it had them all.
bool add_runs(pb::Affirmed& record, std::set<uint32_t> runs) {
  if (std::ranges::includes(record.runs(), runs)) return false;
  runs.insert_range(record.runs());
  record.mutable_runs()->Assign(runs.begin(), runs.end());
  return true;
}

void enter(Transaction& transaction, const std::string& key, const std::set<uint32_t>& runs) {
  const auto saved = transaction.get<pb::Affirmed>(key);
  pb::Affirmed record = saved ? *saved : pb::Affirmed();
  if (add_runs(record, runs)) transaction.put(key, std::move(record));
}

}  // namespace

void affirm(Transaction& transaction, const std::string& dataset, std::set<uint32_t> runs) {
  if (!last_restore(transaction.unguarded())) return;
  require_recovered(transaction);  // So that the epoch still holds.
  runs.insert(kWholeDataset);
  enter(transaction, key_of(dataset, epoch_of(transaction.unguarded())), runs);
}

void affirm(Catalog& catalog, const std::string& dataset) {
  if (const CatalogView view = catalog.view();
      !last_restore(view) || view.find(key_of(dataset, epoch_of(view))) != nullptr)
    return;
  catalog.transact([&](Transaction& transaction) { affirm(transaction, dataset); });
}

void carry_affirmed(Transaction& transaction, const std::string& dataset, uint32_t epoch) {
  const auto saved = transaction.get<pb::Affirmed>(key_of(dataset, epoch_of(transaction.unguarded())));
  if (saved) enter(transaction, key_of(dataset, epoch), {std::from_range, saved->runs()});
}

void affirm_again(Transaction& transaction, const std::string& dataset,
                  std::span<const Affirmation> affirmations) {
  for (const auto& [epoch, runs] : runs_by_epoch(affirmations))
    enter(transaction, key_of(dataset, epoch), runs);
}

bool is_entered(const CatalogView& view, const std::string& dataset, const Affirmation& affirmation) {
  const auto saved = view.get<pb::Affirmed>(key_of(dataset, affirmation.epoch()));
  return saved && std::ranges::binary_search(saved->runs(), affirmation.run());
}

std::vector<Affirmation> unnoted_affirmations(const CatalogView& view, const std::string& dataset,
                                              const pb::Noted& noted) {
  std::vector<Affirmation> owed;
  for_each_epoch(view, dataset, [&](uint32_t epoch, const pb::Affirmed& record) {
    const auto known = noted.affirmed().find(epoch);
    for (const uint32_t run : record.runs()) {
      if (known != noted.affirmed().end() && std::ranges::binary_search(known->second.runs(), run)) continue;
      owed.emplace_back().set_epoch(epoch);
      owed.back().set_run(run);
    }
  });
  return owed;
}

void add_noted_affirmations(pb::Noted& noted, const pb::Note& note) {
  for (const auto& [epoch, runs] : runs_by_epoch(note.affirmations()))
    add_runs((*noted.mutable_affirmed())[epoch], runs);
}

std::set<uint32_t> affirmed_after(Transaction& transaction, const std::string& dataset, uint32_t epoch) {
  const CatalogView& view = transaction.unguarded();
  transaction.get<pb::Affirmed>(key_of(dataset, epoch_of(view)));
  std::set<uint32_t> runs;
  for_each_epoch(view, dataset, [&](uint32_t each, const pb::Affirmed& record) {
    if (each > epoch) runs.insert_range(record.runs());
  });
  return runs;
}

}  // namespace corrow::dataset

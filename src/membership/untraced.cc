#include "membership/untraced.h"

#include "base/release.h"
#include "base/text.h"
#include "catalog/restore.h"
#include "membership/node_state.h"

namespace corrow::cluster {
namespace {

constexpr std::string_view kUntraced = "untraced/";

bool ran_untraced(const CatalogView& view, const std::string& key) {
  const Record* record = view.find(key);
  const auto lineage = last_restore(view);
  if (record == nullptr || !lineage || record->changed() <= lineage->restore().revision()) return false;
  const auto member = record->as<Member>();
  return member->incarnation() != 0 && (member->level() < kLevel7 || member->release() == "0.7.0");
}

}  // namespace

void remember_untraced(Transaction& transaction, NodeId node) {
  if (const CatalogView& view = transaction.unguarded(); ran_untraced(view, member_key(node)))
    transaction.put(std::format("{}{}", kUntraced, epoch_of(view)), Mark());
}

bool is_untraced_after(const CatalogView& view, uint32_t epoch) {
  bool is = false;
  view.scan<Mark>(kUntraced, [&](std::string_view key, const auto&) {
    is |= leading_number<uint32_t>(key.substr(kUntraced.size())) > epoch;
  });
  view.scan<Member>(kMemberPrefix, [&](const std::string& key, const auto&) {
    is |= epoch_of(view) > epoch && ran_untraced(view, key);
  });
  return is;
}

}  // namespace corrow::cluster

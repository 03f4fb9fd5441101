#include "accounts/grants.h"

#include <algorithm>

#include "base/hex.h"
#include "catalog/restore.h"
#include "catalog/rights_fence.h"

namespace corrow {
namespace {

constexpr std::string_view kGrants = "grant/";
constexpr std::string_view kRestrictions = "grant/dataset/";
// A line starts otherwise than its key, since an earlier release stores each line as a key.
constexpr std::string_view kLineMark = "=";

std::pair<uint32_t, uint64_t> order_of(const proto::Grant& grant) { return {grant.epoch(), grant.count()}; }

std::pair<std::string, proto::Grant> parse_line(std::string_view line) {
  line.remove_prefix(kLineMark.size());
  const size_t space = line.find(' ');
  proto::Grant grant;
  check(grant.ParseFromString(from_hex(line.substr(space + 1)).value()), "a memo's grant can be parsed");
  return {std::string(line.substr(0, space)), std::move(grant)};
}

auto records_under(const CatalogView& view, std::string_view prefix) {
  return view.from(prefix) |
         std::views::take_while([prefix](const auto& record) { return record->key().starts_with(prefix); });
}

}  // namespace

std::string restriction_key(std::string_view dataset) { return std::string(kRestrictions).append(dataset); }

std::string rights_key(std::string_view account) { return std::format("{}user/{}", kGrants, account); }

void put_grant(Transaction& transaction, const std::string& key, proto::Grant grant, const Json& request) {
  require_recovered(transaction);  // Until then the epoch may not be the last.
  const CatalogView& view = transaction.unguarded();
  const auto saved = transaction.get<proto::Grant>(key);
  if (saved && view.find(key)->changed() > request.value("revision", INT64_MAX)) {
    grant.set_epoch(saved->epoch());
    grant.set_count(saved->count());
    if (grant.SerializeAsString() == saved->SerializeAsString()) return;
    fail(Fault::kConflict, "those rights have just been changed otherwise; ask again if this is to stand");
  }
  grant.set_epoch(std::max(epoch_of(view), saved ? saved->epoch() : 0));
  grant.set_count(saved ? saved->count() + 1 : 1);
  transaction.put(key, std::move(grant));
  raise_rights_fence(transaction);
}

std::vector<std::string> barred_to(const CatalogView& view, const Caller& caller) {
  std::vector<std::string> datasets;
  if (caller.role == Role::kAdmin) return datasets;
  for (const auto& record : records_under(view, kRestrictions)) {
    const auto grant = record->as<proto::Grant>();
    if (grant->restricts() && !std::ranges::binary_search(grant->readers(), caller.account))
      datasets.emplace_back(record->key().substr(kRestrictions.size()));
  }
  return datasets;
}

std::vector<std::string> grants_in(const CatalogView& view) {
  std::vector<std::string> lines;
  for (const auto& record : records_under(view, kGrants))
    lines.push_back(std::format("{}{} {}", kLineMark, record->key(), to_hex(record->value())));
  return lines;
}

bool is_grant(std::string_view line) { return line.starts_with(kLineMark); }

bool lacks_grant(const CatalogView& view, const std::string& line) {
  const auto [key, grant] = parse_line(line);
  const auto saved = view.get<proto::Grant>(key);
  return !saved || order_of(*saved) < order_of(grant);
}

void grant_again(Transaction& transaction, const std::string& line) {
  auto [key, grant] = parse_line(line);
  const auto saved = transaction.get<proto::Grant>(key);
  if (saved && order_of(*saved) >= order_of(grant)) return;
  transaction.put(key, std::move(grant));
  raise_rights_fence(transaction);
}

}  // namespace corrow

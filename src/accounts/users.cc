#include "accounts/users.h"

#include <openssl/sha.h>

#include <expected>
#include <regex>

#include "accounts/grants.h"
#include "base/broadcast.h"
#include "base/hex.h"
#include "base/rights.h"
#include "base/threads.h"
#include "catalog/restore.h"
#include "catalog/rights_fence.h"

namespace corrow {
namespace {

constexpr std::string_view kAdmin = "admin";
constexpr std::string_view kRefresh = "refresh_users";
constexpr std::string_view kRemovals = "removed/";
constexpr size_t kTokenDigits = 64;

std::string sha256(std::string_view text) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(text.data()), text.size(), digest.data());
  return to_hex({reinterpret_cast<const char*>(digest.data()), digest.size()});
}

Role parse_role(std::string_view name) {
  for (Role role : {Role::kRead, Role::kWrite, Role::kAdmin}) {
    if (name == role_name(role)) return role;
  }
  fail(Fault::kInput, "role: '{}' is none of read, write and admin", name);
}

// A paused gateway may carry out a request to add the user long after another has, and after the removal.
std::string removal_key(const proto::User& user) {
  return std::format("{}{}/{}/{}", kRemovals, user.name(), user.role(), user.token_sha256());
}

bool was_removed_after(const CatalogView& view, const std::string& name, Kv::Revision revision) {
  const std::string prefix = std::format("{}{}/", kRemovals, name);
  for (const auto& record : view.from(prefix)) {
    if (!record->key().starts_with(prefix)) break;
    if (record->changed() > revision) return true;
  }
  return false;
}

// Tells a user from a later one of the same name, and gives away nothing of the token.
std::string account_of(const proto::User& user) { return sha256(removal_key(user)).substr(0, 32); }

// As they stand now.
proto::User rights_of(const CatalogView& view, const proto::User& user) {
  const auto grant = view.get<proto::Grant>(rights_key(account_of(user)));
  return grant ? grant->rights() : user;
}

// The token's user, or why it is refused.
std::expected<Caller, std::string_view> admit(const CatalogView& view, const std::string& token_key) {
  const Record* record = view.find(token_key);
  if (!record) return std::unexpected("the credential is wrong, or its user has been removed");
  if (account_awaits_review(view, *record)) {
    return std::unexpected(
        "the catalog was restored from a backup, and this account is suspended until an administrator has "
        "agreed to `corrow catalog review`");
  }
  const auto user = record->as<proto::User>();
  const proto::User rights = rights_of(view, *user);
  if (rights.has_expires() && std::chrono::system_clock::now().time_since_epoch() / 1ns >= rights.expires())
    return std::unexpected("this account has expired; an administrator can extend it with `corrow user set`");
  return Caller{.user = user->name(),
                .role = static_cast<Role>(rights.role()),
                .datasets = {std::from_range, rights.datasets()},
                .quota = rights.quota(),
                .account = account_of(*user)};
}

// Those of the keys "role", "write", "quota" and "expires" that are given. Null clears the last three.
void set_rights(proto::User& user, const Json& request) {
  constexpr size_t kMostPatterns = 100;
  if (request.contains("role"))
    user.set_role(std::to_underlying(parse_role(request["role"].get<std::string>())));
  if (request.contains("write")) user.clear_datasets();
  if (request.contains("quota")) user.clear_quota();
  if (request.contains("expires")) user.clear_expires();
  if (const Json patterns = request.value("write", Json()); !patterns.is_null()) {
    if (!patterns.is_array() || patterns.size() > kMostPatterns ||
        !std::ranges::all_of(patterns, &Json::is_string))
      fail(Fault::kInput, "write: it must be a list of up to {} patterns, as in [\"ana.*\"]", kMostPatterns);
    for (const Json& pattern : patterns)
      check_dataset_pattern(*user.add_datasets() = pattern.get<std::string>());
  }
  if (const Json quota = request.value("quota", Json()); !quota.is_null()) {
    if (!quota.is_number_integer() || quota <= 0)
      fail(Fault::kInput, "quota: it must be a whole number of bytes above 0, not {:.60}", quota.dump());
    user.set_quota(quota.get<uint64_t>());
  }
  if (const Json expires = request.value("expires", Json()); !expires.is_null()) {
    if (!expires.is_number_integer() || expires < 0 || expires.get<uint64_t>() > INT64_MAX)
      fail(Fault::kInput, "expires: it must be integer nanoseconds since the Unix epoch, not {:.60}",
           expires.dump());
    user.set_expires(expires.get<Nanos>());
  }
  if (user.quota() > 0 && (user.datasets().empty() || user.role() != std::to_underlying(Role::kRead)))
    fail(Fault::kInput,
         "quota: it bounds a user's own datasets, so it needs 'write', and the role read; any other role may "
         "write everywhere");
}

std::shared_ptr<const proto::User> user_named(Transaction& transaction, const std::string& name) {
  auto user = transaction.get<proto::User>("user/" + name);
  if (!user) fail(Fault::kInput, "there is no user {:.80?}", name);
  return user;
}

void erase_user(Transaction& transaction, const proto::User& user) {
  transaction.erase("user/" + user.name());
  transaction.erase("token/" + user.token_sha256());
  raise_rights_fence(transaction);
}

}  // namespace

std::optional<Caller> find_admin(std::string_view token, std::string_view admin_token_sha256) {
  if (sha256(token) != admin_token_sha256) return std::nullopt;
  return Caller{
      .user = std::string(kAdmin), .role = Role::kAdmin, .may_read = [](const std::string&) { return true; }};
}

std::set<std::string> accounts_of(Transaction& transaction, std::span<const std::string> names) {
  std::set<std::string> accounts;
  for (const std::string& name : names)
    if (name != kAdmin) accounts.insert(account_of(*user_named(transaction, name)));
  return accounts;
}

std::vector<std::string> names_of(const CatalogView& view, const std::set<std::string>& accounts) {
  std::vector<std::string> names;
  view.scan<proto::User>("user/", [&](const std::string&, const auto& user) {
    if (accounts.contains(account_of(*user))) names.push_back(user->name());
  });
  return names;
}

bool was_ever_removed(const CatalogView& view, const std::string& name) {
  return was_removed_after(view, name, 0);
}

std::vector<std::string> removals_in(const CatalogView& view) {
  std::vector<std::string> keys = grants_in(view);
  view.scan<proto::User>(kRemovals, [&](const std::string& key, const auto&) { keys.push_back(key); });
  return keys;
}

void remove_again(Transaction& transaction, const std::string& removal) {
  if (is_grant(removal)) return grant_again(transaction, removal);
  if (transaction.get<proto::User>(removal)) return;
  transaction.put(removal, proto::User());
  const std::string token_key = "token/" + removal.substr(removal.rfind('/') + 1);
  const auto user = transaction.get<proto::User>(token_key);
  if (!user || removal_key(*user) != removal) return;
  erase_user(transaction, *user);
}

void recall_removal(Catalog& catalog, const std::string& removal) {
  if (is_grant(removal) ? lacks_grant(catalog.view(), removal) : catalog.view().find(removal) == nullptr)
    catalog.transact([&](Transaction& transaction) { remove_again(transaction, removal); });
}

Users::Users(std::string admin_token_sha256, Duration trust, Catalog& catalog, Transport& transport,
             const Directory& directory, MemberUntil member_until)
    : admin_token_sha256_(std::move(admin_token_sha256)),
      trust_(trust),
      catalog_(catalog),
      transport_(transport),
      directory_(directory),
      member_until_(std::move(member_until)) {
  transport.serve(std::string(kRefresh), [this](const Bytes&, const std::stop_token&) {
    refresh();
    return Bytes();
  });
  refresher_ = run_periodically("users", trust / 4, [this](const std::stop_token&) { refresh(); });
}

void Users::refresh() {
  const auto start = Clock::now();
  catalog_.sync();
  refreshed_at_ = start;
}

Caller Users::authenticate(std::string_view token) {
  if (auto admin = find_admin(token, admin_token_sha256_)) return *admin;
  const std::string key = "token/" + sha256(token);
  auto admission = admit(catalog_.view(), key);
  if (!admission || is_cut_off()) {
    refresh();
    admission = admit(catalog_.view(), key);
  }
  if (!admission) fail(Fault::kDenied, "{}", admission.error());
  return *admission;
}

void Users::add(const Json& request) {
  const std::string name = request.at("name");
  const std::string token = request.at("token");
  if (name.size() > 64 || !std::regex_match(name, std::regex(R"([\w][\w.@-]*)"))) {
    fail(Fault::kInput, "name: a user's name is up to 64 letters, digits and the signs _ . @ -");
  }
  if (token.size() != kTokenDigits || !from_hex(token)) {
    fail(Fault::kInput, "token: it must be {} random hexadecimal digits", kTokenDigits);
  }
  proto::User user;
  user.set_name(name);
  user.set_role(std::to_underlying(parse_role(request.at("role").get<std::string>())));
  user.set_token_sha256(sha256(token));
  set_rights(user, request);
  catalog_.transact([&](Transaction& transaction) {
    auto old = transaction.get<proto::User>("user/" + name);
    if (old && old->SerializeAsString() == user.SerializeAsString()) return;
    if (old || name == kAdmin) fail(Fault::kConflict, "user '{}' exists already", name);
    if (transaction.get<proto::User>("token/" + user.token_sha256()))
      fail(Fault::kConflict, "the token is in use");
    if (transaction.get<proto::User>(removal_key(user)))
      fail(Fault::kConflict, "user '{}' was removed with this token; add them with a new one", name);
    const Kv::Revision ordered = request.value("revision", INT64_MAX);
    if (last_change_of_rights(transaction) > ordered &&
        was_removed_after(transaction.unguarded(), name, ordered))
      fail(Fault::kConflict, "user '{}' has just been removed; add them again if this is to stand", name);
    transaction.put("user/" + name, user);
    transaction.put("token/" + user.token_sha256(), user);
  });
}

void Users::set(const Json& request) {
  const std::string name = request.at("name");
  if (name == kAdmin) fail(Fault::kInput, "the rights of 'admin' can't be changed");
  catalog_.transact([&](Transaction& transaction) {
    const auto user = user_named(transaction, name);
    const std::string account = account_of(*user);
    if (request.value("account", account) != account)
      fail(Fault::kConflict, "user '{}' has just been removed, and added again", name);
    proto::Grant grant;
    proto::User& rights = *grant.mutable_rights() = rights_of(transaction.unguarded(), *user);
    rights.clear_name();
    rights.clear_token_sha256();
    set_rights(rights, request);
    put_grant(transaction, rights_key(account), std::move(grant), request);
  });
}

void Users::remove(const std::string& name, std::string account) {
  if (name == kAdmin)
    fail(Fault::kInput, "the token of 'admin' is set in the nodes' configuration; change it there");
  catalog_.transact([&](Transaction& transaction) {
    auto user = transaction.get<proto::User>("user/" + name);
    if (!user && account.empty()) fail(Fault::kInput, "there is no user '{}'", name);
    if (account.empty()) account = account_of(*user);
    if (!user || account_of(*user) != account) return;
    erase_user(transaction, *user);
    transaction.put(removal_key(*user), proto::User());
  });
}

void Users::spread() {
  const auto changed_at = Clock::now();
  const auto confirmed = broadcast(transport_, directory_, kRefresh, {});
  for (const NodeAddress& node : directory_.all()) {
    if (!confirmed.contains(node.id))
      std::this_thread::sleep_until(std::min(changed_at, member_until_(node.id)) + trust_);
  }
}

Json Users::list() {
  catalog_.sync();
  Json users = {{kAdmin, role_name(Role::kAdmin)}};
  Json accounts = Json::object();
  Json rights = Json::object();
  Json expiries = Json::object();
  const CatalogView view = catalog_.view();
  view.scan<proto::User>("user/", [&](const std::string&, const auto& user) {
    const proto::User now = rights_of(view, *user);
    users[user->name()] = role_name(static_cast<Role>(now.role()));
    accounts[user->name()] = account_of(*user);
    if (now.has_expires()) expiries[user->name()] = now.expires();
    if (now.datasets().empty()) return;
    rights[user->name()] = {{"write", std::vector(std::from_range, now.datasets())},
                            {"quota", now.quota() > 0 ? Json(now.quota()) : Json()}};
  });
  return {{"users", users}, {"accounts", accounts}, {"rights", rights}, {"expires", expiries}};
}

void Users::add_operations(Api& api) {
  api.actions["add_user"] = {Role::kAdmin, [this](const Caller&, const Json& request) {
                               add(request);
                               return Json::object();
                             }};
  api.actions["set_user"] = {Role::kAdmin, [this](const Caller&, const Json& request) {
                               set(request);
                               return Json::object();
                             }};
  api.actions["remove_user"] = {Role::kAdmin, [this](const Caller&, const Json& request) {
                                  remove(request.at("name"), request.value("account", ""));
                                  return Json::object();
                                }};
  api.actions["users"] = {Role::kAdmin, [this](const Caller&, const Json&) { return list(); }};
}

}  // namespace corrow

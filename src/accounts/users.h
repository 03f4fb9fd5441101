#pragma once

#include <atomic>
#include <thread>

#include "base/api.h"
#include "base/directory.h"
#include "base/transport.h"
#include "catalog/catalog.h"

namespace corrow {

// The user `admin`, if `token` is the one of the node's configuration. Needs no catalog.
std::optional<Caller> find_admin(std::string_view token, std::string_view admin_token_sha256);

// Of those users, but for `admin`. Throws kInput if one does not exist.
std::set<std::string> accounts_of(Transaction& transaction, std::span<const std::string> names);
// Of those that have not been removed.
std::vector<std::string> names_of(const CatalogView& view, const std::set<std::string>& accounts);

// Whether any account of that name was.
bool was_ever_removed(const CatalogView& view, const std::string& name);

// Names each user who was ever removed, in a way that gives away no token. It has the lines of
// accounts/grants.h too, since those take rights away as well.
std::vector<std::string> removals_in(const CatalogView& view);
// For a restored catalog, which may not know of that one.
void remove_again(Transaction& transaction, const std::string& removal);
// The same for a node that the recovery may not have heard. Throws kRetry.
void recall_removal(Catalog& catalog, const std::string& removal);

// Accounts. The catalog holds only a hash of each token. Close `transport` before destroying it.
class Users {
 public:
  // A node's last moment as a member, or now. One that sees its own removal stops.
  using MemberUntil = std::function<Clock::time_point(NodeId)>;

  // Cut off from the catalog, a node hears of no removal. It goes by its old copy for at most `trust`, and a
  // removal that some member has not confirmed takes that long.
  Users(std::string admin_token_sha256, Duration trust, Catalog& catalog, Transport& transport,
        const Directory& directory, MemberUntil member_until);

  // Throws kDenied, or kRetry if it can't tell.
  Caller authenticate(std::string_view token);

  // Whether it has gone without the catalog for longer than `trust`.
  bool is_cut_off() const { return Clock::now() - refreshed_at_.load() > trust_; }

  void add_operations(Api& api);
  // Returns once no node that has missed a commit so far still serves users.
  void spread();

 private:
  void add(const Json& request);
  void set(const Json& request);
  // Only that account, unless it is empty.
  void remove(const std::string& name, std::string account);
  Json list();
  void refresh();

  const std::string admin_token_sha256_;
  const Duration trust_;
  Catalog& catalog_;
  Transport& transport_;
  const Directory& directory_;
  const MemberUntil member_until_;
  std::atomic<Clock::time_point> refreshed_at_{};
  std::jthread refresher_;
};

}  // namespace corrow

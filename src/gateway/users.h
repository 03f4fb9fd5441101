#pragma once

#include "base/api.h"
#include "base/directory.h"
#include "base/transport.h"
#include "catalog/catalog.h"

namespace corrow {

// The user `admin`, if `token` is the one of the node's configuration. Needs no catalog.
std::optional<Caller> find_admin(std::string_view token, std::string_view admin_token_sha256);

// Accounts. The catalog holds only a hash of each token. Close `transport` before destroying it.
class Users {
 public:
  Users(std::string admin_token_sha256, Catalog& catalog, Transport& transport, const Directory& directory);

  // Throws kDenied.
  Caller authenticate(std::string_view token);

  void add_operations(Api& api);

 private:
  void add(const std::string& name, const std::string& role, const std::string& token);
  void remove(const std::string& name);
  Json list();

  const std::string admin_token_sha256_;
  Catalog& catalog_;
  Transport& transport_;
  const Directory& directory_;
};

}  // namespace corrow

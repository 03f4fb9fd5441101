#pragma once

#include "base/api.h"
#include "catalog/catalog.h"

namespace corrow::cluster {

// An operator's request that has an `undo`. Either of the two may be held up, as in a paused gateway, and
// must not then overrule the other. So each names the catalog's revision at which it was given.
class Order {
 public:
  // Syncs the catalog. Orders contradict each other only within one `subject`.
  Order(Catalog& catalog, const Json& request, std::string_view subject);

  bool undoes() const { return undoes_; }

  // Like Catalog::transact, but throws kConflict once the opposite order has been carried out after this one
  // was given.
  void carry_out(const std::function<void(Transaction&)>& body) const;

 private:
  std::string key(bool undoes) const;

  Catalog& catalog_;
  const std::string subject_;
  const bool undoes_;
  const Kv::Revision given_;
};

// Of every commit so far. Throws kRetry.
Kv::Revision current_revision(Catalog& catalog);

}  // namespace corrow::cluster

#pragma once

#include "accounts.pb.h"
#include "base/api.h"
#include "catalog/catalog.h"

// The records that say who may read a dataset, and what rights a user has been given since being added.
// Memos keep them as they keep removals of users, so a restore takes none back.
namespace corrow {

std::string restriction_key(std::string_view dataset);
std::string rights_key(std::string_view account);

// For a request with the key "revision". Throws kConflict if another grant has come since, so that a try that
// was held up overrules none.
void put_grant(Transaction& transaction, const std::string& key, proto::Grant grant, const Json& request);

// The restricted datasets whose readers do not include the caller.
std::vector<std::string> barred_to(const CatalogView& view, const Caller& caller);

// Each grant as a line of a memo.
std::vector<std::string> grants_in(const CatalogView& view);
bool is_grant(std::string_view line);
// Whether the catalog has neither that grant nor a later one.
bool lacks_grant(const CatalogView& view, const std::string& line);
void grant_again(Transaction& transaction, const std::string& line);

}  // namespace corrow

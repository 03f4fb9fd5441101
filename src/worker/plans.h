#pragma once

#include <map>
#include <mutex>

#include "search/search.h"
#include "worker/slice_call.h"

namespace corrow {

// Plans the searches that a node is asked for. Safe to use from many threads.
class Plans {
 public:
  // Plans a search of this node's gateway, and gives `query` its id. While the result lives, the calls with
  // that id need no plan of their own. Throws kInput.
  std::shared_ptr<const Search> begin(Query& query, const Json& request,
                                      const std::shared_ptr<const Timeline>& timeline);

  // Throws kRetry if the query's gateway plans it by other rules, which then asks another node, or itself.
  std::shared_ptr<const Search> of(const Query& query, const std::shared_ptr<const Timeline>& timeline);

 private:
  std::mutex mutex_;
  std::map<std::pair<uint64_t, const Timeline*>, std::weak_ptr<const Search>> own_;
};

}  // namespace corrow

#pragma once

#include <map>
#include <mutex>
#include <set>

#include "base/api.h"
#include "base/threads.h"
#include "volumes/objects.h"

namespace corrow::dataset {

// Whom a restriction hides what from. It also hides all that has ever been made from its dataset: friends,
// published results, and the copies of late writes. Safe to use from many threads.
class Readers {
 public:
  bool may_read(const CatalogView& view, const Caller& caller, const std::string& dataset);
  // The same for what one write has stored there. Of a published name, one version may be open and another
  // not.
  bool may_read_write(const CatalogView& view, const Caller& caller, const std::string& dataset,
                      uint64_t write);
  // Throws kDenied if one of them is hidden. It reads the label of each pack whose volume has hidden ones,
  // and throws kRetry if it can't.
  void require_records(Catalog& catalog, ObjectReader& reader, ThreadPool& threads, const Caller& caller,
                       std::span<const Address> records);

 private:
  // What the changes of a dataset show, up to a revision.
  struct Past {
    uint64_t revision = 0;
    // What it has been a friend of, has held or has used: datasets, and published versions as NAME@VERSION.
    std::set<std::string> sources;
    std::map<uint64_t, std::set<std::string>> holds;  // The sources of each published version, by its write.
    std::map<uint32_t, uint64_t> writes;              // Of each published version, by its number.
    std::set<uint64_t> volumes;                       // Of its packs, but for the latest of a live run.
    bool holds_events = false;  // It was last written to as a dataset, and not as a published name.
    uint64_t live_write = 0;    // Of the last run that was opened.
  };
  struct Owner {
    std::string dataset;
    uint64_t write = 0;
  };

  // The caller of these two holds `mutex_`.
  const Past& past_of(const CatalogView& view, const std::string& dataset);
  bool are_open(const CatalogView& view, const std::vector<std::string>& barred,
                std::set<std::string> sources);

  std::set<ObjectId> packs_in_doubt(const CatalogView& view, const Caller& caller,
                                    std::span<const Address> records);
  Owner owner_of(ObjectReader& reader, ObjectId pack);

  std::mutex mutex_;
  std::shared_ptr<const void> restore_;  // The catalog's last, when `pasts_` were begun.
  std::map<std::string, Past> pasts_;
  std::map<ObjectId, Owner> owners_;
};

}  // namespace corrow::dataset

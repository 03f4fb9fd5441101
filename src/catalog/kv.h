#pragma once

#include <functional>
#include <optional>
#include <stop_token>
#include <vector>

#include "base/types.h"

namespace corrow {

// The replicated key-value store under the catalog: etcd, or a stand-in in tests. Safe to use from many
// threads. Every call is bounded in time, and throws kRetry when no quorum answers.
class Kv {
 public:
  // Counts commits. Every revision changes at least one key that watch() reports.
  using Revision = int64_t;

  struct Change {
    std::string key;
    std::optional<Bytes> value;  // nullopt: erased.
    bool operator==(const Change&) const = default;
  };
  struct Entry {
    std::string key;
    Bytes value;
    Revision changed;
  };
  struct Listing {
    Revision revision;
    std::vector<Entry> entries;
  };
  // Holds if the key was last changed at exactly this revision; 0 means that it does not exist.
  struct Guard {
    std::string key;
    Revision changed;
  };

  // Tells a store from one that was restored from its backup, whose revisions name other commits.
  struct Lineage {
    uint64_t id = 0;
    bool restored = false;
    uint64_t declaration = 0;  // Names a start without voters that were declared lost, and may have had more.
  };

  // The most guards, and the most changes, in one commit; and the most bytes in it.
  static constexpr size_t kMaxOperations = 4096;
  static constexpr size_t kMaxCommitBytes = 4 << 20;

  // The record of the cluster's level. Releases up to 0.3.0 can't read a catalog that has it, and name it in
  // their log.
  static constexpr std::string_view kLevelKey = "level/needs-0.4.0-or-later";

  virtual ~Kv() = default;

  // At least every revision that list() or watch() had reported, anywhere, before this call.
  virtual Revision revision() = 0;

  // Every key, at one revision that is at least revision().
  virtual Listing list() = 0;

  // Applies all changes at one new revision if all guards hold; nullopt if one did not. After kRetry the
  // commit may have landed, or may still land. So may an earlier try of a commit that returns nullopt.
  // The answer is one replica's, which damage may have misled. A commit is certain once watch() reports it.
  virtual std::optional<Revision> commit(const std::vector<Guard>& guards,
                                         const std::vector<Change>& changes) = 0;

  // Calls `apply` for each revision after `after`, whole and in order, until `stop` is set. Moves between
  // members by itself. Throws kMissing if that history is gone, and then the caller must list() again.
  virtual void watch(Revision after, const std::stop_token& stop,
                     const std::function<void(Revision, std::vector<Change>)>& apply) = 0;
};

}  // namespace corrow

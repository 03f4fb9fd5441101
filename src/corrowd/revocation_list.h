#pragma once

#include <openssl/types.h>

#include <filesystem>
#include <mutex>
#include <set>

#include "net/credentials.h"

namespace corrow {

// In hexadecimal.
std::string own_serial(const Credentials& credentials);

// The revoked certificates, kept in a file so that they are known before the catalog is. It is an X.509 list,
// which etcd reads at each handshake. The authority's key is on no node, and etcd checks no signature, so the
// node signs it. Safe to use from many threads.
class RevocationList {
 public:
  // It starts with `otherwise` if the file is missing or damaged.
  RevocationList(std::filesystem::path file, const Credentials& credentials,
                 const std::set<std::string>& otherwise);

  bool has(const X509& certificate) const;
  // Also mends the file, without which etcd admits nobody. Throws if it can't be written. Call from one
  // thread at a time. True if the file now refuses a key that it did not before.
  bool set(const std::set<std::string>& serials);

 private:
  const std::filesystem::path file_;
  const Credentials& credentials_;
  std::string text_;             // What the file should hold.
  std::set<std::string> filed_;  // What the file has refused.
  mutable std::mutex mutex_;
  std::set<std::string> serials_;
};

}  // namespace corrow

#include "corrowd/key_file.h"

#include "base/error.h"
#include "base/read_file.h"
#include "etcd/seal.h"
#include "etcd/write_file.h"

namespace corrow {
namespace {

std::optional<Bytes> content_of(const std::filesystem::path& file) try {
  return etcd::unsealed("", read_file(file, Fault::kMissing));
} catch (const Error&) {
  return std::nullopt;
}

}  // namespace

proto::KeyBook read_key_file(const std::filesystem::path& file, const std::string& cluster) {
  proto::KeyBook book;
  if (!book.ParseFromString(content_of(file).value_or("")) ||
      (!book.cluster().empty() && book.cluster() != cluster))
    book.Clear();
  return book;
}

void write_key_file(const std::filesystem::path& file, const std::string& cluster, proto::KeyBook book) {
  book.set_cluster(cluster);
  const Bytes content = book.SerializeAsString();
  if (content_of(file) != content) etcd::write_file(file, etcd::sealed("", content));
}

}  // namespace corrow

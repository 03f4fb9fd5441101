// The file is one of bbolt: a B+ tree of buckets, each another such tree.
#include "etcd/database_file.h"

#include <cstring>
#include <functional>
#include <set>
#include <stdexcept>

#include "etcd.pb.h"
#include "etcd/seal.h"

namespace corrow::etcd {
namespace {

struct Page {
  static constexpr uint16_t kBranch = 1;
  static constexpr uint16_t kLeaf = 2;
  uint64_t id;
  uint16_t kind;
  uint16_t elements;
  uint32_t overflow;
};
struct Bucket {
  uint64_t root;  // 0 if its only page follows.
  uint64_t sequence;
};
// The first two pages are written in turn.
struct Meta {
  Page page;
  uint32_t magic;
  uint32_t version;
  uint32_t page_bytes;
  uint32_t flags;
  Bucket buckets;
  uint64_t free_list;
  uint64_t pages;
  uint64_t transaction;
};
struct BranchElement {
  uint32_t key_offset;
  uint32_t key_bytes;
  uint64_t child;
};
struct LeafElement {
  uint32_t flags;
  uint32_t key_offset;  // From the element. The value follows the key.
  uint32_t key_bytes;
  uint32_t value_bytes;
};

constexpr size_t kRevisionBytes = 17;  // The key of a record. That of an erasure has one more.

template <class T>
T read(std::string_view bytes) {
  if (bytes.size() < sizeof(T)) throw std::out_of_range("the file ends");
  T value;
  std::memcpy(&value, bytes.data(), sizeof(T));
  return value;
}

// Its methods throw std::out_of_range for a damaged tree.
class Tree {
 public:
  using Visit = std::function<void(std::string_view key, std::string_view value)>;

  explicit Tree(std::string_view file) : file_(file), meta_(read<Meta>(file)) {
    const auto second = read<Meta>(file.substr(meta_.page_bytes));
    if (second.transaction > meta_.transaction) meta_ = second;
  }

  void visit_bucket(std::string_view name, const Visit& visit) {
    visit_pages(page(meta_.buckets.root), [&](std::string_view key, std::string_view value) {
      if (key != name) return;
      const uint64_t root = read<Bucket>(value).root;
      visit_pages(root == 0 ? value.substr(sizeof(Bucket)) : page(root), visit);
    });
  }

 private:
  std::string_view page(uint64_t id) {
    const std::string_view bytes = file_.substr(id * meta_.page_bytes);
    if (read<Page>(bytes).id != id || !seen_.insert(id).second) throw std::out_of_range("a wrong page");
    return bytes;
  }

  void visit_pages(std::string_view root, const Visit& visit) {
    for (std::vector pending = {root}; !pending.empty();) {
      const std::string_view bytes = pending.back();
      pending.pop_back();
      const auto head = read<Page>(bytes);
      if (head.kind != Page::kBranch && head.kind != Page::kLeaf) throw std::out_of_range("a wrong page");
      for (size_t i = 0; i < head.elements; ++i) {
        const std::string_view at = bytes.substr(sizeof(Page) + i * sizeof(LeafElement));
        if (head.kind == Page::kBranch) {
          pending.push_back(page(read<BranchElement>(at).child));
        } else {
          const auto leaf = read<LeafElement>(at);
          const std::string_view pair = at.substr(leaf.key_offset);
          visit(pair.substr(0, leaf.key_bytes), pair.substr(leaf.key_bytes, leaf.value_bytes));
        }
      }
    }
  }

  const std::string_view file_;
  Meta meta_;
  std::set<uint64_t> seen_;
};

}  // namespace

bool is_intact(std::string_view database) try {
  bool intact = true;
  Tree(database).visit_bucket("key", [&](std::string_view revision, std::string_view stored) {
    etcdserverpb::KeyValue record;
    intact = intact && record.ParseFromString(stored) &&
             (revision.size() > kRevisionBytes || unsealed(record.key(), record.value()));
  });
  return intact;
} catch (const std::out_of_range&) {
  return false;
}

}  // namespace corrow::etcd

// The file is one of bbolt: a B+ tree of buckets, each another such tree.
#include "etcd/database_file.h"

#include <openssl/sha.h>
#include <unistd.h>

#include <bit>
#include <fstream>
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
  uint64_t checksum;  // FNV-1a, from `magic` on.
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

constexpr size_t kRevisionBytes = 17;  // A record's key starts with its revision. An erasure's has one more.

void require(bool sound) {
  if (!sound) throw std::out_of_range("the database is damaged");
}

template <class T>
T read(std::string_view bytes) {
  require(bytes.size() >= sizeof(T));
  T value{};
  bytes.copy(reinterpret_cast<char*>(&value), sizeof(T));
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
    require(read<Page>(bytes).id == id && seen_.insert(id).second);
    return bytes;
  }

  // In order. A page's key in its parent is above all earlier keys, and above none of its own.
  void visit_pages(std::string_view root, const Visit& visit) {
    std::string_view last;
    for (std::vector pending = {std::pair(std::string_view(), root)}; !pending.empty();) {
      const auto [least, bytes] = pending.back();
      pending.pop_back();
      const auto head = read<Page>(bytes);
      require((head.kind == Page::kBranch || head.kind == Page::kLeaf) && (last.empty() || last < least));
      const auto element = [&](size_t i) { return bytes.substr(sizeof(Page) + i * sizeof(LeafElement)); };
      for (size_t i = 0; i < head.elements; ++i) {
        if (head.kind == Page::kBranch) {
          const std::string_view at = element(head.elements - 1 - i);
          const auto branch = read<BranchElement>(at);
          pending.emplace_back(at.substr(branch.key_offset, branch.key_bytes), page(branch.child));
        } else {
          const auto leaf = read<LeafElement>(element(i));
          const std::string_view pair = element(i).substr(leaf.key_offset);
          const std::string_view key = pair.substr(0, leaf.key_bytes);
          require(least <= key && std::exchange(last, key) < key);
          visit(key, pair.substr(leaf.key_bytes, leaf.value_bytes));
        }
      }
    }
  }

  const std::string_view file_;
  Meta meta_;
  std::set<uint64_t> seen_;
};

}  // namespace

bool is_intact(std::string_view backup) try {
  std::array<char, SHA256_DIGEST_LENGTH> digest{};
  const std::string_view database = backup.substr(0, backup.size() - digest.size());
  SHA256(reinterpret_cast<const unsigned char*>(database.data()), database.size(),
         reinterpret_cast<unsigned char*>(digest.data()));
  require(backup.substr(database.size()) == std::string_view(digest));
  Tree(database).visit_bucket("key", [&](std::string_view revision, std::string_view stored) {
    etcdserverpb::KeyValue record;
    require(record.ParseFromString(stored));
    if (revision.size() > kRevisionBytes) return;
    require(std::byteswap(read<int64_t>(revision)) == record.mod_revision() &&
            unsealed(record.key(), record.value()));
  });
  return true;
} catch (const std::out_of_range&) {
  return false;
}

bool has_a_head(const std::filesystem::path& database) {
  for (const int offset : {0, getpagesize()}) {
    std::string page(sizeof(Meta), '\0');
    std::ifstream(database, std::ios::binary).seekg(offset).read(page.data(), sizeof(Meta));
    uint64_t hash = 0xcbf29ce484222325;
    for (const char byte : page.substr(sizeof(Page), offsetof(Meta, checksum) - sizeof(Page)))
      hash = (hash ^ static_cast<uint8_t>(byte)) * 0x100000001b3;
    if (hash == read<Meta>(page).checksum) return true;
  }
  return false;
}

}  // namespace corrow::etcd

#include "catalog/long_reviews.h"

#include <algorithm>

#include "base/address.h"
#include "base/mix.h"
#include "catalog/restore.h"

namespace corrow {
namespace {

constexpr std::string_view kPages = "review/";
constexpr std::string_view kFolded = "the review is long, and only a client of 0.10.0 or later shows it: ";

std::string pages_of(std::string_view folded) {
  return std::format("{}{}/", kPages, folded.substr(kFolded.size()));
}

}  // namespace

ReviewLines fold_review(Catalog& catalog, std::span<const std::string> lines, size_t most_bytes,
                        const std::function<void(Transaction&)>& precondition) {
  std::vector<proto::ReviewPage> pages(1);
  size_t bytes = 0;
  uint64_t digest = 0;
  for (const std::string& line : lines) {
    if (bytes > 0 && bytes + line.size() > most_bytes) {
      pages.emplace_back();
      bytes = 0;
    }
    pages.back().add_lines(line);
    bytes += line.size();
    digest = mix(digest + checksum(line));
  }
  if (pages.size() == 1) return pages.front().lines();
  ReviewLines shown;
  shown.Add(std::format("{}{:016x}", kFolded, mix(digest + most_bytes)));
  for (const auto [number, page] : std::views::enumerate(pages)) {
    const std::string key = std::format("{}{:08}", pages_of(shown[0]), number);
    if (catalog.view().find(key) != nullptr) continue;
    catalog.transact([&](Transaction& transaction) {
      precondition(transaction);
      transaction.put(key, page);
    });
  }
  return shown;
}

bool is_folded(std::string_view line) { return line.starts_with(kFolded); }

std::vector<std::string> unfold_review(const CatalogView& view, const ReviewLines& shown) {
  std::vector<std::string> lines;
  for (const std::string& line : shown) {
    if (!is_folded(line)) {
      lines.push_back(line);
      continue;
    }
    const size_t before = lines.size();
    view.scan<proto::ReviewPage>(
        pages_of(line), [&](const std::string&, const auto& page) { lines.append_range(page->lines()); });
    if (lines.size() == before)
      fail(Fault::kConflict, "the review has changed; run `corrow catalog review` again");
  }
  return lines;
}

std::set<std::string> agreed_lines(const CatalogView& view) {
  return {std::from_range, unfold_review(view, last_restore(view)->restore().doubts_agreed())};
}

void drop_old_reviews(Catalog& catalog, const std::function<void(Transaction&)>& precondition) {
  std::vector<std::string> old;
  {
    const CatalogView view = catalog.view();
    const auto lineage = last_restore(view);
    const proto::Lineage::Restore& restore = lineage->restore();
    std::set<std::string, std::less<>> wanted;
    for (const ReviewLines* lines : {&restore.doubts(), &restore.doubts_agreed(), &restore.late_doubts()})
      wanted.insert_range(*lines | std::views::filter(is_folded) | std::views::transform(pages_of));
    for (const auto& record : view.from(kPages)) {
      const std::string_view key = record->key();
      if (!key.starts_with(kPages)) break;
      if (!wanted.contains(key.substr(0, key.rfind('/') + 1))) old.emplace_back(key);
    }
  }
  for (const std::string& key : old) {
    catalog.transact([&](Transaction& transaction) {
      precondition(transaction);
      transaction.erase(key);
    });
  }
}

}  // namespace corrow

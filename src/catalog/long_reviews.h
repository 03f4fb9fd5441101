#pragma once

#include <span>

#include "catalog.pb.h"
#include "catalog/catalog.h"

// A review has a line for each dataset, so it may outgrow the one record that shows it. A long review is
// kept in pages, and that record has a single line that stands for them all.
namespace corrow {

using ReviewLines = google::protobuf::RepeatedPtrField<std::string>;

// Returns `lines` if they have at most `most_bytes`. Otherwise saves their pages, and returns the line that
// stands for them. `precondition` begins each commit. Throws kRetry.
ReviewLines fold_review(Catalog& catalog, std::span<const std::string> lines, size_t most_bytes,
                        const std::function<void(Transaction&)>& precondition);

bool is_folded(std::string_view line);

// The lines that `shown` stands for. Throws kConflict if their pages have been dropped.
std::vector<std::string> unfold_review(const CatalogView& view, const ReviewLines& shown);

// All that an administrator has agreed to since the latest restore.
std::set<std::string> agreed_lines(const CatalogView& view);

// Erases the pages of each review that is neither shown nor agreed to. Call it where fold_review() is called,
// and never between that call and the commit that shows its result.
void drop_old_reviews(Catalog& catalog, const std::function<void(Transaction&)>& precondition);

}  // namespace corrow

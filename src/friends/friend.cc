#include "friends/friend.h"

#include "snapshots/request.h"

namespace corrow::dataset {

SnapshotName SnapshotName::parse(const Json& text, std::string_view place) {
  if (!text.is_string()) {
    fail(Fault::kInput, R"({}: write a dataset's name, or one of its snapshots as "NAME@TAG", not {:.60})",
         place, text.dump());
  }
  const auto& whole = text.get_ref<const std::string&>();
  const size_t mark = whole.find('@');
  return {whole.substr(0, mark), mark == std::string::npos ? "latest" : whole.substr(mark + 1)};
}

Friend::Friend(const CatalogView& view, const std::string& dataset, const Snapshot& snapshot)
    : name{dataset, snapshot.id.text()} {
  for (const RunTable::Entry& entry : snapshot.table->closed) {
    const auto version = version_of(view, entry.id);
    of_dataset = version->addition().of_dataset();
    const Run& run = runs[entry.id.run] = {version->numbered_by(), parts_of(view, entry.id)};
    for (const Part& part : run.parts) add_columns_to(columns, part.columns);
  }
}

}  // namespace corrow::dataset

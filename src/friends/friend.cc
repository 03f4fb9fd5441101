#include "friends/friend.h"

#include <ranges>

#include "friends/column_types.h"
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

Friend::Friend(Context& context, const std::string& dataset, const Snapshot& snapshot)
    : name{dataset, snapshot.id.text()} {
  AddedTypes types;
  std::vector<const Run*> unrecorded;
  for (const CatalogView view = context.catalog.view();
       const RunTable::Entry& entry : snapshot.table->closed) {
    const auto version = version_of(view, entry.id);
    of_dataset = version->addition().of_dataset();
    const Run& run = runs[entry.id.run] = {parts_of(view, entry.id)};
    if (const auto own = recorded_types(*version)) {
      join_types(types, *own);
    } else {
      unrecorded.push_back(&run);
    }
  }
  std::map<std::string, std::set<Type>> came_in;
  for (const Run& run : runs | std::views::values) {
    for (const Field& field : run.parts | std::views::transform(&Part::columns) | std::views::join) {
      std::set<Type>& own = came_in[field.name];
      if (own.empty()) columns.push_back(field);
      own.insert(field.type);
    }
  }
  OwnCache reads(context);
  for (Field& field : columns) {
    const std::set<Type>& own = came_in[field.name];
    const auto known = types.find(field.name);
    if (own.size() == 1 && (known == types.end() || known->second.common == field.type)) continue;
    const uint32_t wanted = own.contains(Type::kUInt64) ? AddedType::kNegative : 0;
    for (const Run* run : unrecorded) {
      if (std::ranges::any_of(run->parts, [&](const Part& part) { return part.find(field.name) != nullptr; }))
        join_types(types, {{field.name, find_type(run->parts, field.name, wanted, reads.cache, [] {})}});
    }
    field.type = types.at(field.name).settled();
  }
}

}  // namespace corrow::dataset

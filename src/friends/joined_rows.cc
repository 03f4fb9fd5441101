#include "friends/joined_rows.h"

#include "search/pipeline/common_schema.h"

namespace corrow::dataset {

Lent JoinedRows::lend(size_t column, uint32_t first, uint32_t count) {
  const Source& source = sources_[column];
  if (!source.stored || stored_.index().schema[*source.stored].type != source.field.type) return nullptr;
  return stored_.values(*source.stored, first, count);
}

void JoinedRows::gather(size_t column, std::span<const uint32_t> entries, void* out) {
  const Source& source = sources_[column];
  if (!source.stored) return look_up(source, entries, static_cast<char*>(out), nullptr);
  const Type type = stored_.index().schema[*source.stored].type;
  if (type == source.field.type) return stored_.gather(*source.stored, entries, out);
  // Only positions, for which the nearest float will do.
  Buffer values(entries.size() * width(type));
  stored_.gather(*source.stored, entries, values.as<char>().data());
  convert_values(values.data(), entries.size(), type, source.field.type, out, [](size_t, expr::Wide) {});
}

void JoinedRows::gather_given(size_t column, std::span<const uint32_t> entries, uint8_t* out) {
  look_up(sources_[column], entries, nullptr, out);
}

void JoinedRows::look_up(const Source& source, std::span<const uint32_t> entries, char* values,
                         uint8_t* given) {
  std::vector<uint64_t> events(source.parts.empty() ? 0 : entries.size());
  if (!events.empty()) stored_.gather(kEventColumn, entries, events.data());
  PartReader& reader = readers_.try_emplace(source.parts.data(), source.parts, cache_).first->second;
  reader.read(reader.find(events), entries.size(), {{source.field.name, {&source.field, values, given}}});
}

}  // namespace corrow::dataset

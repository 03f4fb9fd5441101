#include "load/copy.h"

#include <charconv>

#include "base/time_set.h"
#include "snapshots/request.h"

namespace corrow::dataset {

Copies::Copies(const CatalogView& /*view*/, const Json& request) {
  constexpr uint32_t kHighestVersion = 1'000'000'000;  // Leaves numbers for those that follow.
  if (!has(request, "copies")) return;
  for (const Json& said : request["copies"].get_ref<const Json::array_t&>()) {
    const uint32_t version = number_of(said, "version");
    if (version == 0 || version > kHighestVersion)
      fail(Fault::kInput, "a copy's 'version' is from 1 to {}", kHighestVersion);
    by_run_[number_of(said, "run")] = {version, flag_of(said, "declared"), flag_of(said, "vouched"),
                                       copied_numbering(said),
                                       united(live_intervals_of(said).value_or(std::vector<Interval>()))};
  }
}

const Copy* Copies::of(uint32_t run) const {
  if (by_run_.empty()) return nullptr;
  const auto found = by_run_.find(run);
  if (found == by_run_.end()) fail(Fault::kInput, "'copies' lacks run {}", run);
  return &found->second;
}

std::string version_text(uint64_t write) { return std::format("{:016x}", write); }

uint64_t version_in(const Json& request, const char* key) {
  if (!has(request, key)) return 0;
  const std::string text = text_of(request, key);
  uint64_t write = 0;
  std::from_chars(text.data(), text.data() + text.size(), write, 16);
  if (write == 0 || text != version_text(write))
    fail(Fault::kInput, "'{}' must be the id of a version, not {:.60?}", key, text);
  return write;
}

pb::Numbering copied_numbering(const Json& request) {
  pb::Numbering numbering;
  numbering.set_same_as(version_in(request, "numbering"));
  numbering.set_is_vouched(numbering.same_as() != 0);
  numbering.set_times_mislead(flag_of(request, "renumbered"));
  return numbering;
}

}  // namespace corrow::dataset

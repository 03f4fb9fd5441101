#include "snapshots/import_marks.h"

#include <regex>

#include "base/text.h"

namespace corrow::dataset {

std::optional<ImportMark> import_mark(const pb::Author& author, uint32_t run) {
  static const std::regex kMark("import of ([0-9a-f]{16}) at revision ([0-9]{1,18}): (.+)");
  std::smatch match;
  if (!std::regex_match(author.message(), match, kMark)) return std::nullopt;
  std::string original = match.str(3);
  if (const size_t at = (" " + original).find(std::format(" {}=", run)); at != std::string::npos) {
    original.erase(0, original.find('=', at) + 1);
    original = original.substr(0, original.find(' '));
  }
  return ImportMark{leading_number<uint64_t>(match.str(1), 16), leading_number<int64_t>(match.str(2)),
                    original};
}

}  // namespace corrow::dataset

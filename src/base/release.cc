#include "base/release.h"

#include <cstring>

namespace corrow {

const Release& this_release() {
  static constexpr Release kRelease{
      .name = CORROW_VERSION, .oldest = kLevel8, .level = kLevel9, .oldest_name = "0.9.0"};
  return kRelease;
}

bool Release::has_outgrown(std::string_view other) const {
  return strverscmp(std::string(other).c_str(), std::string(oldest_name).c_str()) < 0;
}

NeedsUpgrade::NeedsUpgrade(std::string_view feature)
    : Error(Fault::kConflict,
            std::format(
                "{} needs the upgrade to be finished; an administrator does that with `corrow finalise {}`",
                feature, this_release().name)) {}

}  // namespace corrow

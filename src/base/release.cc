#include "base/release.h"

namespace corrow {

const Release& this_release() {
  static constexpr Release kRelease{.name = CORROW_VERSION, .oldest = 4, .level = kLevel5};
  return kRelease;
}

}  // namespace corrow

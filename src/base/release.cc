#include "base/release.h"

namespace corrow {

const Release& this_release() {
  static constexpr Release kRelease{
      .name = CORROW_VERSION, .oldest = kLevel5, .level = kLevel6, .oldest_name = "0.5.0"};
  return kRelease;
}

}  // namespace corrow

#include "base/release.h"

namespace corrow {

const Release& this_release() {
  static constexpr Release kRelease{
      .name = CORROW_VERSION, .oldest = kLevel7, .level = kLevel8, .oldest_name = "0.8.0"};
  return kRelease;
}

}  // namespace corrow

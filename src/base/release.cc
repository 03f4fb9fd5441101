#include "base/release.h"

namespace corrow {

const Release& this_release() {
  static constexpr Release kRelease{
      .name = CORROW_VERSION, .oldest = kLevel6, .level = kLevel7, .oldest_name = "0.6.2"};
  return kRelease;
}

}  // namespace corrow

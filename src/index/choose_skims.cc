#include "index/choose_skims.h"

namespace corrow {

ChosenSkims choose_skims(const Table& /*segment*/, ThreadPool* /*helpers*/) { return {}; }

}  // namespace corrow

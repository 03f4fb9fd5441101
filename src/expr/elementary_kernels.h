#pragma once

#include "expr/code.h"

namespace corrow::expr::elementary {

// The function of elementary.h that `op` names, on kReal operands; null if there is none. It gives the very
// same results, about ten times as quickly on a processor that can fuse a product with a sum.
Kernel kernel_for(Op op);

}  // namespace corrow::expr::elementary

#pragma once

#include "snapshots/context.h"

namespace corrow::dataset {

// What a write says about the present. One that ended in the future would shut out the live run until then.
class Present {
 public:
  explicit Present(const Json& request);

  // Throws kInput if `end` is past `watermark`, and in the future. It is not if most nodes' clocks say so, or
  // the client's and this node's both. So no one wrong clock refuses anything, or admits it.
  void refuse_future(const Context& context, uint32_t run, Nanos end, Nanos watermark) const;
  // The same for a batch of the live run, whose own `watermark` this is.
  void refuse_future_step(const Context& context, uint32_t run, Nanos end,
                          std::optional<Nanos> watermark) const;
  // By this node's clock or the client's, whichever is later.
  Nanos latest() const { return std::max(wall_clock(), client_clock_.value_or(kNoWatermark)); }

 private:
  bool future_is_meant_;
  std::optional<Nanos> client_clock_;
};

}  // namespace corrow::dataset

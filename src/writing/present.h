#pragma once

#include "snapshots/context.h"

namespace corrow::dataset {

// What a write says about the present. One that ended in the future would shut out the live run until then.
class Present {
 public:
  explicit Present(const Json& request);

  // Throws kInput if `end` is past `watermark`, and in the future by the clocks of this node, the client and
  // most nodes alike. So no wrong clock refuses anything.
  void refuse_future(const Context& context, uint32_t run, Nanos end, Nanos watermark) const;
  // The same for a batch of the live run, whose own `watermark` this is.
  void refuse_future_step(const Context& context, uint32_t run, Nanos end,
                          std::optional<Nanos> watermark) const;

 private:
  bool future_is_meant_;
  std::optional<Nanos> client_clock_;
};

}  // namespace corrow::dataset

#pragma once

#include "snapshots/context.h"

namespace corrow::dataset {

// What a write says about the present. One that ended in the future would shut out the live run until then.
class Present {
 public:
  // `writer` is the live run's, or 0 for a load.
  explicit Present(const Json& request, uint64_t writer = 0);

  // Throws kInput if `end` is past `watermark`, and in the future. It is not if most nodes' clocks say so.
  // Nor if the client's does, and an earlier writer's sides with it. If there is none, a live writer is
  // believed, and a load if the nodes' clocks have gone back.
  void refuse_future(const Context& context, uint32_t run, Nanos end, Nanos watermark) const;
  // The same for a batch of the live run, whose own `watermark` this is.
  void refuse_future_step(const Context& context, uint32_t run, Nanos end,
                          std::optional<Nanos> watermark) const;
  // By this node's clock or the client's, whichever is later.
  Nanos latest() const { return std::max(wall_clock(), client_clock_.value_or(kNoWatermark)); }

 private:
  // A load may have taken hours since it gave its clock.
  Nanos client_now() const;
  void note_if_agreed(const Context& context, Nanos now) const;
  bool believes_client(const Context& context, Nanos end, Nanos now) const;

  std::string dataset_;
  uint64_t writer_;
  bool future_is_meant_;
  std::optional<Nanos> client_clock_;
  Clock::time_point arrived_ = Clock::now();
};

}  // namespace corrow::dataset

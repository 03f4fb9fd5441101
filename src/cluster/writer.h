#pragma once

#include "cluster/open_volumes.h"

namespace corrow::cluster {

class Writer : public ObjectWriter {
 public:
  explicit Writer(Context context) : context_(context) {}

  ObjectId write_segment(std::string_view bytes) override;
  Pack write_pack(std::span<const std::string_view> records) override;

 private:
  // One try, on one volume. Throws kRetry.
  ObjectId write(OpenVolumes& volumes, Code code, std::span<const std::string_view> fragments,
                 Duration patience);
  Code raw_code() const;

  Context context_;
  Shunned shunned_;
  OpenVolumes segments_{context_, kIndex, shunned_};
  OpenVolumes packs_{context_, kRaw, shunned_};
};

}  // namespace corrow::cluster

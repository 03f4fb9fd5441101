#pragma once

#include "volumes/open_volumes.h"

namespace corrow::cluster {

class Writer : public ObjectWriter {
 public:
  explicit Writer(Context context) : context_(context) {}

  ObjectId write_segment(std::string_view bytes, const Persistence& persistence) override;
  Pack write_pack(std::span<const std::string_view> records, std::string_view label,
                  const Persistence& persistence) override;
  uint32_t data_fragments() const override { return raw_code().data; }
  // How packs would be written now.
  Code raw_code() const;

 private:
  // One try, on one volume. Throws kRetry.
  ObjectId write(OpenVolumes& volumes, Code code, std::span<const std::string_view> fragments, int tries,
                 const Persistence& persistence);

  Context context_;
  Stragglers stragglers_;
  OpenVolumes segments_{context_, kIndex};
  OpenVolumes packs_{context_, kRaw};
};

}  // namespace corrow::cluster

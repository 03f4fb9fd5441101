#pragma once

#include "volumes/reader.h"
#include "volumes/writer.h"

namespace corrow::cluster {

// It holds packs as copies, and none is written off.
bool can_recode(uint64_t id, const Volume& volume);

// Writes the volume's live objects again as coded stripes, and then puts those in its place in one
// transaction. Until then the copies count, and a later try releases what this one wrote. Throws kRetry.
void recode(Context context, Reader& reader, Writer& writer, uint64_t id, const std::stop_token& stop);

}  // namespace corrow::cluster

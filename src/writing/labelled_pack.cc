#include "writing/labelled_pack.h"

#include "base/plain.h"
#include "snapshots/events.h"
#include "volumes/pack.h"
#include "writing/pack_label.h"

namespace corrow::dataset {

std::optional<LabelledPack> read_labelled_pack(ByteSource& source, ObjectId pack, uint32_t data_fragments) {
  cluster::PackHead head;
  source.read({pack.volume, pack.number, 0, 0, sizeof(head), cluster::PackHead::kResidue},
              room_in(std::span(&head, 1)));
  if (head.data_fragments != data_fragments) return std::nullopt;
  const cluster::PackContents contents = cluster::read_pack_contents(source, {pack.volume, pack.number});
  pb::PackLabel label;
  check(label.ParseFromString(contents.label), "a label with a sound checksum can be parsed");
  LabelledPack found{.write = label.write()};
  for (const Table& events : split_by_run(events_in_pack(label, contents.addresses)))
    append_to(found.events[runs_of(events)[0]], events);
  return found;
}

}  // namespace corrow::dataset

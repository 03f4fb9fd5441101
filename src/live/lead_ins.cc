#include "live/lead_ins.h"

namespace corrow::dataset {

// Appends take turns by the run's record, which guards these too.
void put_lead_in(Transaction& transaction, const std::string& dataset, VersionId run, Interval step,
                 std::optional<Nanos> first_event) {
  const Interval lead_in{step.start, first_event ? *first_event + 1 : step.end};
  if (lead_in.start >= lead_in.end || lead_in.start + 1 == lead_in.end) return;
  const CatalogView& view = transaction.unguarded();
  pb::LeadIns latest;
  if (const auto saved = transaction.get<pb::LeadIns>(key::lead_ins(dataset));
      saved && saved->write() == run.write)
    latest = *saved;
  latest.set_write(run.write);
  *latest.add_lead_ins() = to_record(lead_in);
  if (latest.lead_ins_size() == kLeadInsInPage) {
    const std::string page = key::lead_in_page(dataset, latest.pages() % kLeadInPages);
    if (const auto oldest = view.read<pb::LeadIns>(page); oldest && oldest->write() == run.write)
      latest.set_forgotten_until(oldest->lead_ins().rbegin()->end());
    transaction.put(page, latest);
    latest.clear_lead_ins();
    latest.set_pages(latest.pages() + 1);
  }
  transaction.put(key::lead_ins(dataset), std::move(latest));
}

EarlierStart start_before(const CatalogView& view, const std::string& dataset, VersionId run, Nanos time) {
  EarlierStart found;
  view.scan<pb::LeadIns>(key::lead_ins(dataset), [&](const std::string&, const auto& page) {
    if (page->write() != run.write) return;
    found.is_forgotten |= page->has_forgotten_until() && time < page->forgotten_until();
    for (const pb::Interval& lead_in : page->lead_ins())
      if (lead_in.start() < time && time < lead_in.end()) found.time = lead_in.start();
  });
  return found;
}

}  // namespace corrow::dataset

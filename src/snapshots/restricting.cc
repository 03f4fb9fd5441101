#include "snapshots/restricting.h"

#include "accounts/grants.h"
#include "accounts/users.h"
#include "base/rights.h"
#include "catalog/restore.h"
#include "snapshots/request.h"

namespace corrow::dataset {
namespace {

constexpr size_t kMostReaders = 1000;

// Before stored format 3, nothing but the index said whose a pack is.
void require_known_packs(const CatalogView& view, const std::string& dataset) {
  for (const auto& [run, changes] : read_history(view, dataset, latest_revision(view, dataset))) {
    const VersionId first{changes.front().write(), run};
    const std::string uses = key::uses(first.write);
    const auto next = view.from(uses);
    if (!next.empty() && next.front()->key().starts_with(uses)) continue;
    const auto version = view.read<pb::Version>(key::version(first));
    if (version && version->raw_digest() != 0 && !version->has_inherits_from() && !version->freed())
      fail(Fault::kInput,
           "run {} was stored by so early a release that its raw records can't be hidden; load it into a new "
           "dataset, and restrict that",
           run);
  }
}

}  // namespace

void restrict_dataset(Context& context, const Caller& caller, const Json& request) {
  const std::string dataset = dataset_of(request);
  context.catalog.sync();
  context.catalog.transact([&](Transaction& transaction) {
    if (!context.readers.may_read(transaction.unguarded(), caller, dataset)) fail_as_hidden(caller, dataset);
    if (!request.contains("readers"))
      fail(Fault::kInput, "the request lacks 'readers': a list, or null for all");
    const std::vector<std::string> names = texts_of(request, "readers");
    if (names.size() > kMostReaders) fail(Fault::kInput, "'readers' lists at most {} users", kMostReaders);
    if (has(request, "readers")) require_known_packs(transaction.unguarded(), dataset);
    proto::Grant grant;
    grant.set_restricts(has(request, "readers"));
    for (const std::string& account : accounts_of(transaction, names)) grant.add_readers(account);
    put_grant(transaction, restriction_key(dataset), std::move(grant), request);
  });
}

Json report_readers(Context& context, const Json& request) {
  context.catalog.sync();
  const CatalogView view = context.catalog.view();
  require_recovered(view);
  const std::string dataset = dataset_of(request);
  Json answer = {{"readers", nullptr}, {"open", context.readers.may_read(view, Caller(), dataset)}};
  if (const auto grant = view.get<proto::Grant>(restriction_key(dataset)); grant && grant->restricts())
    answer["readers"] = names_of(view, {std::from_range, grant->readers()});
  return answer;
}

}  // namespace corrow::dataset

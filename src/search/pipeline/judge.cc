#include "search/pipeline/judge.h"

#include "search/pipeline/near.h"
#include "search/pipeline/shifted_pairs.h"

namespace corrow {

void Judge::take(Candidates found, Convoy* convoy) {
  pager_.begin_batch();
  Page& page = pager_.page;
  if (plan_.search().shifts && found.pairs.size() > 0) found = under_shifts(found);
  if (found.pairs.size() == 0) return;
  if (thirds_ != nullptr) return thirds_->add(std::move(found), page, convoy);
  if (plan_.request.stands_for_several) return output_.add_unvetoed(found, page);
  if (plan_.near_where) {
    found.pairs.near = near_columns(found.pairs, plan_);
    found.keep(found.pairs.select(*plan_.near_where));
  }
  page.count(kWhereStepKey, found.pairs.size());
  Tuples pairs = apply_vetoes(std::move(found), page);
  if (pairs.size() == 0) return;
  if (output_.needs_near() && !plan_.near_where) pairs.near = near_columns(pairs, plan_);
  page.count(kCountKey, pairs.size());
  output_.add(pairs, page);
  if (convoy) convoy->note(pairs);
}

}  // namespace corrow

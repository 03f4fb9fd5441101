#include "search/shortlists/shortlists.h"

#include <algorithm>
#include <ranges>

#include "search/exact/prompt_rows.h"
#include "search/shortlists/margins.h"
#include "search/shortlists/shortlist_making.h"
#include "search/spec/implication.h"

namespace corrow {
namespace {

// A list covers its whole segment, so it is made only for a search that asks for this much of that.
constexpr double kLeastShareInScope = 0.25;

bool holds_all_pairs(const Envelope& envelope, const Question& question) {
  const SearchSpec& asked = question.search;
  const SearchSpec& wide = envelope.search;
  auto is_implied = [&](expr::Expression SearchSpec::* cut) {
    return implies(asked.*cut, asked.classes, wide.*cut, wide.classes);
  };
  auto drops_no_more = [&](const LookSpec& strict) {
    return question.drops_vetoed() && std::ranges::any_of(asked.vetoes, [&](const LookSpec& veto) {
             return sees_no_more(strict, wide.classes, veto, asked.classes);
           });
  };
  return asked.window.has_value() == wide.window.has_value() &&
         (!asked.window || lies_within(*asked.window, *wide.window)) && is_implied(&SearchSpec::prompt) &&
         is_implied(&SearchSpec::delayed) && is_implied(&SearchSpec::where) &&
         std::ranges::all_of(wide.vetoes, drops_no_more);
}

Fit fit(const Recipe& recipe, const Plan& plan, const Question& question, const Outline& outline) {
  const Envelope& envelope = recipe.envelope;
  if (recipe.schema != plan.schema() || !holds_all_pairs(envelope, question)) return {};
  const SearchSpec& asked = plan.search();
  const SearchSpec& wide = envelope.search;
  auto first_wider = [&](const LookSpec& look, size_t among) -> size_t {
    auto is_wider = [&](const NearSpec& loose) {
      return sees_no_more(look, asked.classes, loose.look, wide.classes);
    };
    return std::find_if(wide.near.begin(), wide.near.begin() + among, is_wider) - wide.near.begin();
  };
  auto has_wider = [&](const LookSpec& look) {
    return first_wider(look, wide.near.size()) < wide.near.size();
  };

  Fit found{.serves = true,
            .suffices = envelope.is_for(outline) &&
                        std::ranges::all_of(question.possible_vetoes(), has_wider) &&
                        std::ranges::all_of(question.search.near, has_wider, &NearSpec::look)};
  if (question.use == Question::kRole) return found;
  for (const LookSpec& veto : plan.possible_vetoes()) {
    const size_t loose = first_wider(veto, envelope.loose_vetoes);
    found.doubts.push_back(loose < envelope.loose_vetoes ? doubt_of(loose) : 0);
  }
  found.witnesses = witness_roles(plan, recipe);
  return found;
}

// Of two lists that serve, whether the first is likely to take less time.
bool is_better(const Listed& a, const Listed& b) {
  auto rank = [](const Listed& listed) {
    const Shortlist& list = *listed.list;
    return std::pair(!listed.fit->suffices,
                     static_cast<double>(list.prompts.size()) / (list.end - list.first));
  };
  return rank(a) < rank(b);
}

}  // namespace

Shortlists::Shortlists(const Plan& plan, Question question, size_t role)
    : plan_(plan), question_(std::move(question)), role_(role), outline_(Outline::of(question_)) {}

Shortlists::~Shortlists() = default;

const Fit& Shortlists::fit_of(const std::shared_ptr<const Recipe>& recipe) {
  const std::lock_guard lock(mutex_);
  const auto known = fits_.find(recipe);
  return known != fits_.end() ? known->second : fits_[recipe] = fit(*recipe, plan_, question_, outline_);
}

Shortlists::Found Shortlists::choose(const Timeline::Segment& segment, uint64_t row,
                                     const DerivedCache::Entries& entries) {
  const uint64_t segment_end = segment.first_row + segment.rows;
  Found found{.end = segment_end, .unsought_from = segment.first_row, .unsought_end = segment_end};
  uint64_t next_start = segment_end;
  const auto now = Clock::now();
  for (const auto& entry : entries) {
    const auto* each = dynamic_cast<const Shortlist*>(entry.get());
    if (!each) continue;
    const Shortlist& list = *each;
    const Fit& fit = fit_of(list.recipe);
    if (!fit.serves || (list.crowded && (!fit.suffices || list.expiry < now))) continue;
    const auto around = Surroundings::of(*plan_.timeline, segment, list.recipe->reach);
    if (!around || around->segments != list.surroundings) continue;

    const uint64_t first = segment.first_row + list.first;
    const uint64_t end = segment.first_row + list.end;
    if (end <= row) {
      if (fit.suffices) found.unsought_from = std::max(found.unsought_from, end);
    } else if (first > row) {
      if (fit.suffices) found.unsought_end = std::min(found.unsought_end, first);
      next_start = std::min(next_start, first);
    } else {
      found.sought |= fit.suffices;
      found.in_making |= list.in_making;
      Listed listed{{entry, &list}, &fit, &segment, around->first_row};
      if (list.crowded)
        next_start = std::min(next_start, end);
      else if (!found.listed || is_better(listed, *found.listed))
        found.listed = std::move(listed);
    }
  }
  if (found.listed) found.end = segment.first_row + found.listed->list->end;
  const bool suffices = found.listed && found.listed->fit->suffices;
  if (!suffices) found.end = std::min(found.end, next_start);
  found.in_making &= !suffices;
  return found;
}

Shortlists::Found Shortlists::look_up(Reader& reader, uint64_t row) {
  const Timeline::Segment& segment = reader.segment_at(row);
  return choose(segment, row, *reader.cache().derived().beside(segment.stored));
}

// Null if another page has begun there. Should its list be evicted at once, no later page makes it again.
const ListMaker* Shortlists::maker_for(RowRange rows, Reader& reader) {
  std::unique_lock lock(mutex_);
  if (!begun_.insert(rows.first).second) return nullptr;
  if (!maker_) {
    const bool of_sweep = plan_.request.stands_for_several;
    std::vector<const Envelope*> relatives;
    for (const auto& recipe : fits_ | std::views::keys)
      if (recipe->envelope.is_for(outline_) && recipe->envelope.of_sweep == of_sweep)
        relatives.push_back(&recipe->envelope);
    lock.unlock();
    Envelope envelope = envelope_for(question_, relatives, rows, reader);
    envelope.of_sweep = of_sweep;
    auto made = std::make_unique<ListMaker>(plan_, role_, std::move(envelope));
    lock.lock();
    if (!maker_) maker_ = std::move(made);
  }
  lock.unlock();
  return fit_of(maker_->recipe).suffices ? maker_.get() : nullptr;
}

bool Shortlists::is_made_by_another(DerivedCache& cache) {
  std::unique_lock lock(mutex_);
  const auto own = maker_ ? maker_->recipe : nullptr;
  lock.unlock();
  const auto notices = cache.beside(kAnySegment);
  return std::ranges::any_of(*notices, [&](const auto& entry) {
    const auto& notice = static_cast<const Shortlist&>(*entry);
    return notice.recipe != own && notice.expiry > Clock::now() && fit_of(notice.recipe).suffices;
  });
}

Shortlists::Found Shortlists::obtain(Reader& reader, uint64_t row, bool may_wait) {
  const Timeline::Segment& segment = reader.segment_at(row);
  DerivedCache& cache = reader.cache().derived();
  Found found = look_up(reader, row);
  DerivedCache::Entries made;  // The cache may not keep them.
  while (!found.sought && share_in_scope(plan_, segment) >= kLeastShareInScope) {
    found.in_making = may_wait && is_made_by_another(cache);
    if (found.in_making) return found;
    const RowRange rows{found.unsought_from, found.unsought_end};
    const ListMaker* maker = maker_for(rows, reader);
    const auto around =
        maker ? Surroundings::of(*plan_.timeline, segment, maker->recipe->reach) : std::nullopt;
    if (!around) break;
    made.append_range(maker->make(*around, rows, reader));
    DerivedCache::Entries entries = *cache.beside(segment.stored);
    entries.append_range(made);
    found = choose(segment, row, entries);
  }
  if (found.listed) cache.note_use(*found.listed->list);
  return found;
}

}  // namespace corrow

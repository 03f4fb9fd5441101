#include "search/shortlists/listed_pairs.h"

#include <algorithm>
#include <ranges>

namespace corrow {
namespace {

using expr::Subject;

// The blocks in which some of a list's pairs are open.
struct Blocks {
  uint32_t prompts;
  std::optional<uint32_t> delayed;

  Blocks(Reader& reader, const Listed& listed, size_t first)
      : prompts(reader.open({&listed, &listed.list->prompts}, first)) {
    if (reader.plan().search().window) delayed = reader.open({&listed, &listed.list->delayed}, first);
  }

  Tuples pairs(Reader& reader, const Indices& indices) const {
    auto in = [&](uint32_t block) {
      std::vector<Place> places = indices;
      for (Place& place : places) place += block * kBlockRows;
      return Events(reader, std::move(places));
    };
    Tuples made(Subject::kPrompt, in(prompts));
    if (delayed) made.add(Subject::kDelayed, in(*delayed));
    return made;
  }
};

}  // namespace

Cursor cursor_of_pair(const Listed& listed, size_t pair) {
  const Shortlist& list = *listed.list;
  return {listed.first_row + list.prompts.rows[pair],
          list.delayed.size() > 0 ? listed.first_row + list.delayed.rows[pair] : 0};
}

size_t first_pair_from(const Listed& listed, Cursor cursor) {
  const Shortlist& list = *listed.list;
  if (cursor <= Cursor{listed.segment->first_row + list.first}) return 0;
  if (cursor.prompt >= listed.segment->first_row + list.end) return list.prompts.size();
  const auto pairs = std::views::iota(size_t{0}, list.prompts.size());
  return std::ranges::partition_point(pairs,
                                      [&](size_t pair) { return cursor_of_pair(listed, pair) < cursor; }) -
         pairs.begin();
}

Tuples open_pairs(Reader& reader, const Listed& listed, size_t first, size_t count) {
  return Blocks(reader, listed, first).pairs(reader, all_below(count));
}

Candidates passing_pairs(Reader& reader, const Listed& listed, size_t first, size_t count) {
  const Plan& plan = reader.plan();
  const Blocks blocks(reader, listed, first);
  reader.cache().listed_rows += static_cast<int64_t>(count);
  Indices passed;
  std::vector<expr::Values> inputs;
  for (const expr::Input& input : plan.listed_cut->inputs())
    inputs.push_back(
        {reader.values<char>(input.subject == Subject::kPrompt ? blocks.prompts : *blocks.delayed,
                             index_of(plan.schema(), input.name))});
  plan.listed_cut->select(inputs, count, passed);

  Candidates found{blocks.pairs(reader, passed), {}, listed.fit->doubts};
  if (!listed.list->doubts.empty()) {
    found.doubts.resize(passed.size());
    std::ranges::transform(passed, found.doubts.begin(),
                           [doubts = &listed.list->doubts[first]](uint32_t pair) { return doubts[pair]; });
  }
  if (plan.listed_class_cut) found.keep(found.pairs.select(*plan.listed_class_cut));
  return found;
}

}  // namespace corrow

#include "search/listed_pairs.h"

#include <algorithm>

#include "index/guides.h"
#include "search/layer_choice.h"

namespace corrow {
namespace {

using expr::Subject;

// Pairs of one block, by their events' indices in it.
struct Candidates {
  Indices prompts;
  Indices delayed;
  bool surely_close = true;  // The keys show that all lie within the sphere.

  size_t size() const { return prompts.size(); }
  // `kept` ascend.
  void keep(const Indices& kept) {
    for (size_t i = 0; i < kept.size(); ++i) {
      prompts[i] = prompts[kept[i]];
      delayed[i] = delayed[kept[i]];
    }
    prompts.resize(kept.size());
    delayed.resize(kept.size());
  }
};

kernels::KeyTest energy_test(std::span<const uint16_t> keys, const Role& role) {
  if (role.energies.nan) return {keys.data(), 0, 0xffff};
  auto [low, high] = role.energies.hull();
  return {keys.data(), PairList::energy_key(low), PairList::energy_key(high)};
}

// The listed pairs that the keys don't rule out, with prompts from index `first` to before `end`. After about
// `most` it stops, and moves `end` there.
Candidates candidates(const Plan& plan, const PairList& list, uint32_t first, uint32_t& end, uint32_t rows,
                      size_t most) {
  std::span<const uint16_t> firsts = list[PairList::kFirst];
  const size_t from = first == 0 ? 0 : std::ranges::lower_bound(firsts, first) - firsts.begin();
  const size_t to = end == rows ? firsts.size() : std::ranges::lower_bound(firsts, end) - firsts.begin();
  const Offsets window = *plan.search().window;
  const std::array<kernels::KeyTest, PairList::kKeys> tests = {
      energy_test(list[PairList::kFirstEnergy], plan.roles[Plan::kPromptRole]),
      energy_test(list[PairList::kSecondEnergy], plan.roles[Plan::kDelayedRole]),
      {list[PairList::kDt].data(), PairList::dt_key(window.low), PairList::dt_key(window.high)},
      {list[PairList::kDistance].data(), 0, PairList::distance_key(plan.pair_condition.sphere->radius)}};
  Buffer scratch((to - from + kernels::kSlack) * sizeof(uint16_t));
  std::span<uint16_t> found = scratch.as<uint16_t>();
  found = found.first(kernels::select_by_keys(tests, from, to, found.data()));
  if (found.size() > most) {
    end = firsts[found[most - 1]] + 1;
    found = {found.begin(),
             std::ranges::lower_bound(found, end, {}, [&](uint16_t pair) { return firsts[pair]; })};
  }
  const kernels::KeyTest& distances = tests[PairList::kDistance];
  Candidates listed{Indices(found.size()), Indices(found.size())};
  std::span<const uint16_t> seconds = list[PairList::kSecond];
  for (size_t i = 0; i < found.size(); ++i) {
    listed.prompts[i] = firsts[found[i]];
    listed.delayed[i] = seconds[found[i]];
    listed.surely_close &= distances.keys[found[i]] < distances.high;
  }
  return listed;
}

Events events_at(Reader& reader, uint32_t block, Indices indices) {
  for (uint32_t& index : indices) index += block * kBlockRows;
  return {reader, std::move(indices)};
}

// Tests exactly all that the keys only tested roughly, and the rest of the cuts.
Tuples confirmed(Reader& reader, uint32_t block, Candidates listed) {
  const Plan& plan = reader.plan();
  const Offsets window = *plan.search().window;
  const std::array<const Indices*, 2> members = {&listed.prompts, &listed.delayed};
  Indices kept;
  for (size_t role : {Plan::kPromptRole, Plan::kDelayedRole}) {
    const auto& cut = plan.roles[role].own_cut;
    if (!cut || listed.size() == 0) continue;
    cut->select(reader.bind(block, *cut, 0, members[role]->data()), listed.size(), kept);
    listed.keep(kept);
  }
  if (listed.size() > 0) {
    const auto* times = reader.values<Nanos>(block, kTimeColumn);
    kept.resize(listed.size());
    size_t count = 0;
    for (uint32_t i = 0; i < listed.size(); ++i) {
      Nanos dt = times[listed.delayed[i]] - times[listed.prompts[i]];
      kept[count] = i;
      count += window.low <= dt && dt <= window.high;
    }
    kept.resize(count);
    listed.keep(kept);
  }
  for (size_t role : {Plan::kPromptRole, Plan::kDelayedRole}) {
    if (const auto& cut = plan.roles[role].class_cut)
      listed.keep(Tuples(Subject::kEvent, events_at(reader, block, *members[role])).select(*cut));
  }
  Tuples pairs(Subject::kPrompt, events_at(reader, block, std::move(listed.prompts)));
  pairs.add(Subject::kDelayed, events_at(reader, block, std::move(listed.delayed)));
  const auto& left = listed.surely_close ? plan.pair_condition.sphere->rest : plan.pair_condition.program;
  if (!left) return pairs;
  kept = pairs.select(*left);
  return kept.size() == pairs.size() ? std::move(pairs) : pairs.take(kept);
}

}  // namespace

// A skim that serves the prompt as a neighbour serves the delayed event too, and its lists reach as far as it
// does. So a block's list has every pair of a prompt whose window ends before any later block or segment can
// begin.
ListedPairs listed_pairs(Reader& reader, RowRange rows, size_t most) {
  const Plan& plan = reader.plan();
  const Timeline::Segment& segment = reader.segment_at(rows.first);
  if (!plan.roles[Plan::kPromptRole].needs_lone_events.empty() || plan.search().events ||
      segment.rows < segment.stored.rows)
    return {std::nullopt, rows.end};
  std::shared_ptr<const Footer> footer = reader.footer(segment);
  const Layers layers = layers_for(plan, Plan::kPromptRole, *footer);
  if (layers.size() != 1 || !is_neighbour_skim(layers.front()->kind)) return {std::nullopt, rows.end};
  reader.stop_if_abandoned();

  const Layer& skim = *layers.front();
  const uint64_t base = segment.first_row;
  auto bounds = std::ranges::lower_bound(skim.blocks, rows.first - base, {}, &BlockBounds::last_row);
  if (bounds == skim.blocks.end()) return {std::nullopt, rows.end};
  const size_t index = bounds - skim.blocks.begin();
  const bool is_last = index + 1 == skim.blocks.size();
  if (!is_last) rows.end = std::min(rows.end, base + bounds[1].first_row);
  const uint32_t block = reader.open(segment, footer, skim, index);
  const PairList list(reader.pair_list(block));
  if (!list.complete()) return {std::nullopt, rows.end};

  const uint32_t size = skim.block_rows(index);
  auto index_at = [&](uint64_t row) -> uint32_t {
    if (row <= base + bounds->first_row) return 0;
    if (row > base + bounds->last_row) return size;
    const uint32_t* numbers = reader.local_rows(block);
    return std::lower_bound(numbers, numbers + size, row - base) - numbers;
  };
  const uint32_t first = index_at(rows.first);
  const uint32_t wanted_end = index_at(rows.end);
  uint32_t end = wanted_end;
  const Nanos open_from =
      shifted(is_last ? segment.stored.last_time : bounds[1].first_time, -plan.search().window->high);
  if (bounds->last_time >= open_from) {
    const auto* times = reader.values<Nanos>(block, kTimeColumn);
    while (end > first && times[end - 1] >= open_from) --end;
  }
  if (end == first) return {std::nullopt, rows.end};

  Candidates listed = candidates(plan, list, first, end, size, most);
  reader.cache().count_rows(skim, end - first);
  return {confirmed(reader, block, std::move(listed)),
          end == wanted_end ? rows.end : reader.row(block * kBlockRows + end)};
}

}  // namespace corrow

#include "search/coarse/screen.h"

namespace corrow::coarse {

CloseTest::CloseTest(Pass& pass, const Match& match) : bounds_(pass.bounds()) {
  if (match.same) same_ = bounds_.coded(match.same->column);
  has_sphere_ =
      match.sphere && bounds_.axes() && closeness_.set_radius(bounds_.steps_in(match.sphere->radius).high);
}

Closeness::Columns CloseTest::columns_of(Layer& layer) const {
  Closeness::Columns columns{};
  if (has_sphere_) std::ranges::copy(bounds_.positions(layer), columns.begin());
  if (has_same()) columns[3] = layer.plain_codes(same_);
  return columns;
}

void CloseTest::gather(const Entries& entries, Gathered& out) const {
  const Closeness::Columns all = columns_of(*entries.layer);
  for (size_t column = 0; column < all.size(); ++column) {
    if (!all[column]) continue;
    out.codes[column].resize(entries.size() + kWordEntries);
    std::ranges::transform(entries.entries, out.codes[column].begin(),
                           [codes = all[column]](uint32_t entry) { return codes[entry]; });
    out.columns[column] = out.codes[column].data();
  }
}

Screen::Screen(Pass& pass, const Match& match, const Anchors& anchors, const Entries& visitors)
    : sketch_(pass.sketch()), match_(match), anchors_(anchors), close_(pass, match) {
  close_.gather(visitors, visitors_);
  if (!match.tube) return;
  std::ranges::transform(match.tube->columns, tube_columns_.begin(),
                         [&](size_t column) { return pass.bounds().coded(column); });
  if (!std::ranges::contains(tube_columns_, Bounds::kNoCodes)) add_lines(visitors);
}

Lines::Ball Screen::ball_of(const Event& event, size_t first_column) const {
  Lines::Ball ball{};
  for (size_t axis = 0; axis < 3; ++axis) {
    const size_t column = tube_columns_[first_column + axis];
    const Book::Entry& entry = sketch_.book(column)[event.code(column)];
    const double middle = ball.centre[axis] = (entry.least + entry.greatest) / 2;
    const double half = std::max(entry.greatest - middle, middle - entry.least);
    ball.radius += half * half;
  }
  ball.radius = std::sqrt(ball.radius);
  return ball;
}

void Screen::add_lines(const Entries& visitors) {
  lines_.emplace(visitors.size());
  for (size_t index = 0; index < visitors.size(); ++index)
    lines_->set(index, ball_of(visitors[index], 3), ball_of(visitors[index], 6), match_.tube->radius);
}

void Screen::aim_at(size_t anchor) {
  if (close_.has_sphere()) {
    const Event centre = (*anchors_.part(match_.sphere->centre))[anchor];
    std::ranges::copy(close_.bounds().point_of(centre), own_.begin());
  }
  if (close_.has_same()) own_[3] = (*anchors_.part(match_.same->other))[anchor].code(close_.same());
  if (lines_) point_ = ball_of((*anchors_.part(match_.tube->centre))[anchor], 0);
}

Mask Screen::passes(size_t first, size_t count) const {
  const Mask close =
      bits_below(count) & kernels_.close_to(close_.closeness(), own_, visitors_.columns, first);
  return lines_ && close != 0 ? close & kernels_.near_lines(point_, *lines_, first, count) : close;
}

}  // namespace corrow::coarse

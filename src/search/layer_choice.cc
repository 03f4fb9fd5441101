#include "search/layer_choice.h"

namespace corrow {

std::vector<const Layer*> choose_layers(const Plan& /*plan*/, size_t /*role*/, const Footer& footer) {
  std::vector<const Layer*> bands;
  for (LayerKind kind : kBands)
    if (const Layer* band = footer.layer(kind)) bands.push_back(band);
  return bands;
}

}  // namespace corrow

#include "search/pipeline/layer_choice.h"

#include "search/pipeline/plan.h"

namespace corrow {

struct LayerChooser::Demands {};

LayerChooser::LayerChooser(const Plan& plan) : plan_(plan) {}
LayerChooser::~LayerChooser() = default;

std::vector<RoleLayers> LayerChooser::choose(const SegmentIndex& /*index*/) const {
  return std::vector<RoleLayers>(plan_.roles.size());
}

}  // namespace corrow

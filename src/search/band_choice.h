#pragma once

#include "index/footer.h"
#include "search/role.h"

namespace corrow {

// False only if the band's summary shows that none of its rows passes the role's cut.
bool may_pass(const Role& role, const Footer& footer, const Band& band);

}  // namespace corrow

// A report as one page of HTML. It has no script, loads nothing, and forbids the browser both.
#pragma once

#include "overview/views/findings.h"

namespace tessera::overview {

std::string page_of(const Json& report);

}  // namespace tessera::overview

// report.html: one page with no script and no outside resource.
#pragma once

#include "check/verdict.h"

namespace tessera::lab {

std::string render_report(const check::Verdict& verdict);

}  // namespace tessera::lab

// A *misfit* is a block with real work that breaks a rule of the roster's `[chain]`. Clients would
// refuse it, so no relay can carry it. But with an external validator, the roster may be what is
// wrong. So only the validator condemns a misfit, and the relay names the setting meanwhile.
#pragma once

#include "ledger/header_tree.h"

namespace tessera::store {

inline std::string misfit_because(ledger::HeaderVerdict verdict) {
  switch (verdict) {
    case ledger::HeaderVerdict::bad_bits:
      return R"(its difficulty is not by the roster's rule; if the ledger has its own, set )"
             R"(difficulty = "validator" in [chain])";
    case ledger::HeaderVerdict::bad_version:
      return "its version is below the roster's min_version";
    default:
      return std::string(to_string(verdict));
  }
}

}  // namespace tessera::store

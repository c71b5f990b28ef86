#include "validator/node_words.h"

namespace tessera::validator {
namespace {

struct Phrase {
  std::string_view start;
  Meaning meaning;
};

// The first that fits decides.
constexpr Phrase kPhrases[] = {
    {"duplicate-invalid", Meaning::fault},
    {"duplicate", Meaning::taken},
    {"inconclusive", Meaning::taken},
    {"already have block", Meaning::taken},

    {"prev-blk-not-found", Meaning::parent_missing},
    {"bad-prevblk", Meaning::parent_missing},  // in bcoin; in Core the parent is invalid
    {"time-too-new", Meaning::too_early},

    {"bad-witness-", Meaning::witness_fault},
    {"unexpected-witness", Meaning::witness_fault},
    {"bad-no-segwit", Meaning::witness_fault},

    {"bad-encoding", Meaning::fault_in_bytes},
    {"bad-blk-length", Meaning::fault_in_bytes},
    {"bad-blk-weight", Meaning::fault_in_bytes},

    {"bad-blk-sigops", Meaning::fault},
    {"bad-cb-", Meaning::fault},
    {"bad-diffbits", Meaning::fault},
    {"bad-txnmrklroot", Meaning::fault},
    {"bad-txns-", Meaning::fault},
    {"bad-version", Meaning::fault},
    {"mandatory-script-verify-flag-failed", Meaning::fault},
    {"non-mandatory-script-verify-flag", Meaning::fault},
    {"block-script-verify-flag-failed", Meaning::fault},
    {"time-too-old", Meaning::fault},
    {"high-hash", Meaning::fault},

    {"block contains ", Meaning::fault_in_prose},
    {"coinbase transaction ", Meaning::fault_in_prose},
    {"failed to parse input ", Meaning::fault_in_prose},
    {"failed to validate input ", Meaning::fault_in_prose},
    {"first transaction in block is not a coinbase", Meaning::fault_in_prose},
    {"the coinbase signature script ", Meaning::fault_in_prose},
    {"total value of all transaction ", Meaning::fault_in_prose},
    {"transaction contains duplicate inputs", Meaning::fault_in_prose},
    {"transaction has no inputs", Meaning::fault_in_prose},
    {"transaction has no outputs", Meaning::fault_in_prose},
    {"transaction output ", Meaning::fault_in_prose},
    {"tried to overwrite transaction ", Meaning::fault_in_prose},
    {"tried to spend coinbase ", Meaning::fault_in_prose},
};

}  // namespace

Meaning meaning_of(std::string_view words) {
  if (words.empty()) return Meaning::taken;
  for (const auto& [start, meaning] : kPhrases) {
    if (!words.starts_with(start)) continue;
    const bool about_witnesses =
        meaning == Meaning::fault_in_prose && words.find("witness commitment") != words.npos;
    return about_witnesses ? Meaning::witness_fault : meaning;
  }
  return Meaning::unknown;
}

}  // namespace tessera::validator

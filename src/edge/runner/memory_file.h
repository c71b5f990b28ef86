// The content of a state directory's file `memory`, in the formats of all releases.
#pragma once

#include "client/client.h"
#include "runner/header_log.h"

namespace tessera::runner {

Bytes encode_memory(const client::Memory& memory);
// Throws InputError, naming `path`. Versions 1 and 2 name blocks by their hashes alone, so their
// record is converted by the `headers` that lay beside them.
client::Memory decode_memory(ByteView bytes, const std::filesystem::path& path,
                             const HeaderLog::Content& headers = {});

}  // namespace tessera::runner

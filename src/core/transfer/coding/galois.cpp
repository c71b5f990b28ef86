#include "transfer/coding/galois.h"

#include <isa-l/erasure_code.h>

#include <cassert>

namespace tessera::transfer::galois {

uint8_t coefficient(uint32_t row, uint32_t column) {
  return gf_inv(static_cast<uint8_t>((255 - row) ^ column));
}

void multiply(Bytes matrix, std::span<const uint8_t* const> inputs,
              std::span<uint8_t* const> outputs, size_t bytes) {
  assert(matrix.size() == inputs.size() * outputs.size());
  if (matrix.empty()) return;
  const auto columns = static_cast<int>(inputs.size());
  const auto rows = static_cast<int>(outputs.size());
  Bytes tables(32 * matrix.size());
  ec_init_tables(columns, rows, matrix.data(), tables.data());
  ec_encode_data(static_cast<int>(bytes), columns, rows, tables.data(),
                 const_cast<uint8_t**>(inputs.data()), const_cast<uint8_t**>(outputs.data()));
}

Bytes inverse(Bytes matrix, size_t rows) {
  Bytes result(matrix.size());
  const int singular = gf_invert_matrix(matrix.data(), result.data(), static_cast<int>(rows));
  assert(singular == 0);
  return result;
}

}  // namespace tessera::transfer::galois

// The arithmetic of the Reed-Solomon codes, over the field of 256 elements.
#pragma once

#include "base/bytes.h"

namespace tessera::transfer::galois {

// A Cauchy matrix: every square part of it can be inverted. Rows and columns are 256 at most
// together.
uint8_t coefficient(uint32_t row, uint32_t column);

// outputs = matrix * inputs, where each has so many bytes. A matrix is given row by row.
void multiply(Bytes matrix, std::span<const uint8_t* const> inputs,
              std::span<uint8_t* const> outputs, size_t bytes);
// Of a matrix that has one.
Bytes inverse(Bytes matrix, size_t rows);

}  // namespace tessera::transfer::galois

// Eight points of secp256k1 at once, or of a curve y^2 = x^3 + b that is isomorphic to it.
//
// The formulas are the short ones, which are wrong for the sum of a point and itself or its
// negative. There they give z = 0, and so does every later step. A result whose z is not zero is
// therefore exact, and no other may be used.
#pragma once

#include "ledger/field_lanes.h"

namespace tessera::ledger::lanes {

struct Affine {
  Field x;
  Field y;
};

// Stands for (x / z^2, y / z^3).
struct Jacobian {
  Field x;
  Field y;
  Field z;
};

// The same point on the curve whose coordinates are scaled by z.
struct Scale {
  TESSERA_LANES explicit Scale(const Field& z) : zz(square(z)), zzz(zz * z) {}
  TESSERA_LANES_INLINE Affine operator()(const Affine& a) const { return {a.x * zz, a.y * zzz}; }

  Field zz;
  Field zzz;
};

TESSERA_LANES inline void double_point(Jacobian& a) {
  const Field xx = square(a.x);
  const Field yy = square(a.y);
  a.z = carried(twice(a.y)) * a.z;
  const Field slope = carried(twice(xx) + xx);
  const Field yy2 = carried(twice(yy));
  const Field s = carried(twice(a.x)) * yy2;
  const Field slope_squared = square(slope);
  const Field yyyy4 = square(yy2);
  a.x = carried(slope_squared + twice(-s));
  a.y = carried(slope * carried(s - a.x) + twice(-yyyy4));
}

// Returns the factor by which z grew.
TESSERA_LANES inline Field add_point(Jacobian& a, const Affine& b) {
  const Affine scaled = Scale(a.z)(b);
  const Field dx = carried(scaled.x - a.x);
  const Field dy = carried(scaled.y - a.y);
  const Scale by_dx(dx);
  const Field dy_squared = square(dy);
  a.z = a.z * dx;
  const Affine old = by_dx({a.x, a.y});
  a.x = carried(dy_squared - by_dx.zzz + twice(-old.x));
  a.y = carried(dy * carried(old.x - a.x) - old.y);
  return dx;
}

// a^(2^squarings) * b
TESSERA_LANES inline Field shift_in(Field a, unsigned squarings, const Field& b) {
  for (unsigned i = 0; i < squarings; ++i) a = square(a);
  return a * b;
}

// a^((p + 1) / 4): a square root, if there is one. In binary that power is 223 ones, a zero, 22
// ones and 00001100, and onesN is a to the power of N ones.
TESSERA_LANES inline Field root(const Field& a) {
  const Field ones2 = shift_in(a, 1, a);
  const Field ones3 = shift_in(ones2, 1, a);
  const Field ones11 = shift_in(shift_in(shift_in(ones3, 3, ones3), 3, ones3), 2, ones2);
  const Field ones22 = shift_in(ones11, 11, ones11);
  const Field ones44 = shift_in(ones22, 22, ones22);
  const Field ones88 = shift_in(ones44, 44, ones44);
  const Field ones223 = shift_in(shift_in(shift_in(ones88, 88, ones88), 44, ones44), 3, ones3);
  return square(square(shift_in(shift_in(ones223, 23, ones22), 6, ones2)));
}

// Sets y from x and from whether it is odd. Returns the lanes that surely hold that point.
TESSERA_LANES inline Mask decompress(Affine& point, Mask odd) {
  const Field yy = carried(square(point.x) * point.x + broadcast({7}));
  const Field y = root(yy);
  point.y = negate_where(is_odd(y) ^ odd, y);
  return is_surely_reduced(point.x) & is_surely_reduced(y) & is_zero(carried(square(y) - yy));
}

// Fills `table` with 1, 3, 5, ... times the point, all with one z, which is returned. They are
// then affine points of the curve scaled by that z.
template <size_t Size>
TESSERA_LANES Field odd_multiples(const Affine& point, std::array<Affine, Size>& table) {
  Jacobian step{point.x, point.y, broadcast({1})};
  double_point(step);
  table[0] = Scale(step.z)(point);
  Jacobian sum{table[0].x, table[0].y, broadcast({1})};
  std::array<Field, Size> growth;
  for (size_t i = 1; i < Size; ++i) {
    growth[i] = add_point(sum, {step.x, step.y});
    table[i] = {sum.x, sum.y};
  }
  Field behind = broadcast({1});
  for (size_t i = Size - 1; i > 0; --i) {
    behind = behind * growth[i];
    table[i - 1] = Scale(behind)(table[i - 1]);
  }
  return sum.z * step.z;
}

}  // namespace tessera::ledger::lanes

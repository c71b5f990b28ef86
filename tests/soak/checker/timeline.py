"""Sets of moments. Time is cut into slices of 0.1 s, and a set of slices is an integer's bits."""
import functools
import operator

STEP = 0.1
SLACK = 0.25  # For each deadline: a slice at either end, and a line's way to the recorder.


def union(sets):
    return functools.reduce(operator.or_, sets, 0)


def lasting(moments, seconds):
    """Those that end a stretch of that length."""
    wanted, have = round(seconds / STEP) + 1, 1
    while have < wanted:
        step = min(have, wanted - have)
        moments &= moments << step
        have += step
    return moments


def overdue(moments, seconds):
    return lasting(moments, seconds + SLACK)


def widened(moments):
    return moments | moments << 1 | moments >> 1


def length(moments):
    return round(moments.bit_count() * STEP, 1)


def first(moments):
    return ((moments & -moments).bit_length() - 1) * STEP


def stretches(moments):
    while moments:
        rest = moments & (moments + (moments & -moments))
        yield moments ^ rest
        moments = rest


class Timeline:
    def __init__(self, end):
        self.end, self.slices = end, int(end / STEP)
        self.always = (1 << self.slices) - 1

    def _before(self, time, more=0):
        return (1 << max(0, min(self.slices, int(time / STEP) + more))) - 1

    def inside(self, start, end):
        return self._before(end) & ~self._before(start, 1)

    def touching(self, start, end):
        return self._before(end, 1) & ~self._before(start)

    def since(self, start):
        return self.always & ~self._before(start)

    def lately(self, moments, seconds):
        return union(moments << shift for shift in range(round(seconds / STEP) + 1)) & self.always

    def at_least(self, count, sets):
        """The moments that so many of the sets have."""
        reached = [self.always] + [0] * count
        for moments in sets:
            reached[1:] = [more | fewer & moments for fewer, more in zip(reached, reached[1:])]
        return reached[count]

"""Written numbers with more digits than a float has, as Unix seconds to the nanosecond are."""

import math
from decimal import Decimal
from fractions import Fraction


def float_loses(number: Decimal, size: int | Fraction = 10**9) -> bool:
    """Whether the nearest float prints as another nanosecond, in a unit of that many."""
    if not 2**51 <= abs(near := float(number)) * size < math.inf:
        return False
    return 2 * abs(Fraction(number) - Fraction(repr(near))) * size >= 1


def prints_a_float(number: Decimal) -> bool:
    """Whether its digits are just those of the nearest float, as `numpy.savetxt` writes them."""
    digits = "".join(map(str, number.as_tuple().digits)).rstrip("0")
    return Decimal(f"{float(number):.{max(len(digits) - 1, 0)}e}") == number


def read_number(text: str) -> float | Decimal:
    """A float, unless it would lose the nanoseconds of that many seconds."""
    near = float(text)
    return Decimal(text) if 1 < abs(near) < math.inf and float_loses(Decimal(text)) else near

from collections import OrderedDict
from decimal import Decimal
from enum import IntEnum


def test_percent_formats_an_int_subclass():
    class Zone(IntEnum):
        NORTH = 10

    template = "%02X %x %o %c %*d"
    return template % ((Zone.NORTH,) * 6)


def test_copy_of_an_ordered_dict_calls_getitem():
    results = []
    for base in OrderedDict, dict:

        class Doubled(base):
            def __getitem__(self, key):
                return 2 * super().__getitem__(key)

        source = Doubled(a=1)
        results.append([dict(source), {**source}, list(source.copy().items())])
    return results


def test_integer_power_of_a_decimal():
    bases = [Decimal(1439843657085370023 + 7919**3 * index) / 1000 for index in range(300)]
    bases += [Decimal(text) for text in ("-1.50", "2", "10", "1.00", "-1", "0.5", "1E+3", "1.0425")]
    return [str(base**exponent) for base in bases for exponent in (-360, -17, -3, -2, -1, 0, 1, 2, 5, 12, 360)]

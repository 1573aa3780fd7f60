# B267: three expressions differed from CPython

Found by the independent test of the clients. 0.2.0 has them too.

| Symptom and cause | Fix |
|---|---|
| `"%02X" % member` of an `IntEnum` raised `TypeError`: only `%d` unwrapped an instance | `%x`, `%o`, `%c` and `*` do too |
| A copy of an `OrderedDict` ignored the `__getitem__` of its subclass, as that of a `dict` does | It calls the method |
| A negative power of a `Decimal` differed in its last digit: decNumber inverts last, and CPython first | CPython's algorithm |

Test: `subclass_conversions.py`. The fixes cost nothing.

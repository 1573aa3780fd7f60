# The library modules: libraries, gas and testing

## Problem

An accepted program must give CPython's answer or a clear error, at a gas cost that is the same on every node. Crates
for regular expressions, decimals and Unicode each have their own semantics, and none counts its steps.

## Regular expressions

Only the last option was built; the others were rejected from their documentation.

- The `regex` crate as it is. `$` does not match before a final newline, `\w` and `\b` use other character sets, and
  iteration treats empty matches differently. It reports no step count, and charging the worst case for every match
  makes an ordinary `findall` quadratic in gas.
- A plain backtracking engine. It has all of CPython's features and its exponential cases.
- A parser for Python's syntax, the NFA compiler of `regex-automata`, and a memoized walk over that NFA. The walk counts
  its steps, evaluates assertions as CPython does, and is linear. Lookaround, backreferences and loops over a group that
  can be empty are refused.

Compilation is charged once per pattern and stop. Charging per call would cost thousands of gas for a 20-byte match, and
charging per cache miss would make gas depend on what the node ran before.

## Decimal

decNumber (the `dec` crate) implements the specification that CPython's `decimal` implements, so exponents, signed zeros
and traps agree without code of ours. Random calls found one difference, a fractional power of `-Infinity`. A value is
stored as its text: raw digits would be faster, but a corrupt state would then reach C code unchecked.

## Unicode

The tables of `regex-syntax`, intersected with `Age=14.0`, plus a few listed characters whose properties changed later.
Rust's `char` predicates were not used, because they follow the toolchain and define "alphabetic" differently.

## Gas

About 170 expressions each ran in a loop for 10 million gas, in a release build, best of 3, on a heavily loaded machine
where an empty loop took 2.3 ns per gas. The first estimates were wrong where the cost depends on the values:

| Expression | ns per gas, first | After the fix | Cause |
|---|---|---|---|
| `math.remainder(1e300, 1.1e-300)` | 36 | 1.2 | One step per bit of the quotient |
| `math.hypot` of 600 floats of all magnitudes | 35 | 1.8 | An exact sum has many terms; it is now a compensated sum |
| Compiling `(?i)` with wide ranges | 27 | 1.1 | Case folding visits every cased letter |
| `json.loads` of a long invalid text | 25 | 2.7 | The second pass that finds CPython's message |
| `log10` of a `Decimal` with 190 digits | 20 | 0.9 | The series uses all digits of the operand |
| `math.fsum` of 600 floats of all magnitudes | 9.7 | 1.2 | Many terms |
| `1e300 % 1.1e-300` | 9 | 13 | Not changed: a charge would slow every `%` |

Apart from other cases of those causes, the rest took at most 5.2 ns per gas.

## Testing

`generate_library_calls.py` makes 20 random calls per seed, many of them invalid. The first run, of 20,000 calls, had 20
differences with 3 causes: the power above, a zero flag in the format of a `Decimal`, and the exception class for an
enormous timestamp. A later run of 200,000 other calls had 8, with 2 causes: `astimezone` in year 1, and the exception
class for a non-ASCII format character in bytes. The first is now refused. The second is a bug in CPython, which raises
`OverflowError` instead of `ValueError` when the byte follows a point; imitating it broke other cases, so the generator
no longer produces it. With exception messages compared too, 1% of calls differ, nearly all in the wording of a
`TypeError`, an `OverflowError` or a `re.error`.

# Deterministic floating-point functions

## Problem

A stop can run again on another node, so `math.exp` and `**` must not depend on the machine's C library. Users compare
results with CPython, which does use that library.

## Options

Share of 200,000 uniform arguments for which the result differs from glibc 2.36 on x86-64. `libm` 0.2.16 is the port of
musl; `pxfm` 0.2.6 rounds correctly. The chosen one is bold.

| Function | libm | pxfm | | Function | libm | pxfm |
|---|---|---|---|---|---|---|
| pow | 9.7% | **0.08%** | | log10 | 7.1% | 7.1% |
| exp | 9.7% | **0.08%** | | log1p | **0.06%** | 8.8% |
| exp2 | 0.09% | **0.09%** | | expm1 | **0.13%** | 10% |
| log | 3.4% | **0.01%** | | sinh | **0.12%** | 26% |
| log2 | 0.25% | **0.03%** | | cosh | **7.9%** | 19% |
| sin | 3.0% | **0.15%** | | tanh | **13%** | 18% |
| cos | 3.1% | **0.12%** | | asinh | **3.5%** | 21% |
| tan | 3.7% | **0.25%** | | acosh | **4.0%** | 17% |
| asin | 5.9% | **0.17%** | | atanh | **0.07%** | 18% |
| acos | 7.6% | **0.07%** | | erf | **3.5%** | 3.5% |
| atan | 7.0% | **0.09%** | | erfc | **9.6%** | 20% |
| atan2 | 23% | **0.03%** | | cbrt | **0%** | 0% |

The obvious choice, `libm` alone, would have changed one power in ten. Correct rounding alone is worse for the functions
in which glibc itself is not accurate. Neither agrees on `log10`, so it is computed from the correctly rounded `log`
with glibc's argument reduction: 0.01% differ. No portable implementation can agree everywhere, because CPython on
two machines does not. The manual states the difference.

import plain.even


def is_odd(n):
    return n != 0 and plain.even.is_even(n - 1)

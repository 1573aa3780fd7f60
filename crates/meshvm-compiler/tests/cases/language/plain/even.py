import plain.odd


def is_even(n):
    return n == 0 or plain.odd.is_odd(n - 1)

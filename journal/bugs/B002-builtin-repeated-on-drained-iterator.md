# B2: a builtin ran again on an iterator that it had drained

Found by the independent test of the language. `math.fsum(deque([Money(150)]))` gave 0.0, and `",".join(deque([None]))`
gave `""` instead of `TypeError`.

## Cause
A native function that needs a special method fails and runs again, after its iterator arguments are rewound. Not rewound were:
- the iterator that `__iter__` had returned, which is a reply and no argument;
- any iterator when a later argument was a pending generator (`math.dist`), or after the retry with unwrapped arguments;
- iterators nested in an argument, as in `dict(map(reversed, pairs))`.

## Fix
Replies are rewound with the arguments, on every path that repeats a call. `dict` leaves a pair that is an iterator to the
class runtime before it reads it. The retry and the operators of views no longer bypass the `__iter__` of a subclass. The
other natives that repeat either have their effect last (`sort`, `heappush`, the data functions) or are idempotent (`update`).

## Test
`repeated_builtins_see_all_items_of_every_iterable` applies 39 operations to 8 kinds of iterable; 10 differed from CPython.

## Cost
A repeated call takes the general path at once, so its gas changes slightly.

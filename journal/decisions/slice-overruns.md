# Slices that overrun

[Workers](workers.md) have replaced this mechanism.

## Problem

The VM yields only between instructions. `sorted()` of a million items is one instruction of about 35 million gas,
against a slice of 200,000. A node gave a suspended stop one slice at every step, and a bystander needs several steps
on two nodes for each hop, so it waited for dozens of sorts.

## Options

Three nodes. 24 programs sort a million items in a loop. The bystander is a `meshvm run` process with one program of 5
hops, repeated for 8 s; it takes 22 to 145 ms on the idle cluster. "Alone" is the time of 24 programs with 4 sorts each
and no bystander. Other work kept the machine at a load of 65 to 105, so only neighbouring rows are comparable.

| Design | Bystander, median of each run | Bystander, worst | Alone |
|---|---|---|---|
| No pacing | 4,104, 4,131, 3,377 ms | 4,934 ms | 7.5, 6.0, 3.2 s |
| Pause 8 ns per gas of overrun if any stop was applied in the last second | 164, 120, 99 ms | 1,437 ms | 15.5, 14.9, 13.5 s |
| No pacing | 3,955, 3,238, 3,930 ms | 4,035 ms | 2.8, 3.3, 3.2 s |
| The same pause, if a stop of another job was applied (chosen) | 55, 44, 32 ms | 579 ms | 5.0, 4.7, 4.8 s |

The first design took the job's own commits for other work. The chosen one still costs 1.7 s alone. Part of that is
probably the first second, in which the job's launches count as other work because none of its stops has overrun yet;
the rest is the short pause that lets other work arrive at all.

Followers count applied stops too, because a bystander's commit waits for them. Only stops that have overrun are paused,
so an ordinary long stop is not delayed. A bystander can still wait for one sort on each node that it needs; removing
that takes builtins that can be suspended, or a second thread for long stops. Neither was built.

# Launching the longest programs first

## Problem

On 400 machines the main job is the time of the launch, which the client's link bounds, plus the 40 hops of the last programs
([the time account](time-account.md)). The last 1% of the programs had 37 hops against a median of 23, and had started only 0.16 s after the median one.

## The question for 400 machines

Does starting the long programs first shorten the job, and which length of a phase is best then? On one machine the launch has no such link, and there is no schedule.
With fewer machines the launch is shorter in proportion, while the hops take as long. So only 400 can answer it.

## Options

| Option | Decision |
|---|---|
| Order by the size of the input | The size says nothing about the hops of the main job. |
| An option that names a field | The default would stay slow. |
| Learn from the first results which field predicts the hops | The first results are those of the shortest programs, and arrive after a third of the launch. |
| Find the loop in the compiler | It must follow aliases, helpers and comprehensions, which the VM does anyway. |
| **Run stop 0 in the client, and read the iterators around the first hop** | Chosen. Stop 0 has no records. A `while` loop gives all programs the same estimate, and the order of the file stays. |
| Hold all launches in memory and sort them | 1.1 GB for the main job. |
| Launch the first eighth in file order, and estimate the rest meanwhile | Built first, and measured below. The third pass over the file left the link idle: 98% of the programs had started after 2.0 to 2.2 s instead of 1.8 to 1.9, and the longest ones only after 0.7 to 0.85 s. |
| **Estimate during the validation, and read the lines again by offset** | Chosen. |

## Measurements

400 one-core machines with TLS and uncapped disks, 1.6 million records, one cluster whose settings changed between 25 jobs with the same inputs. The answers were not checked. Times are seconds.

| Phases | File order | Longest first | Median program (ms), all jobs |
|---|---|---|---|
| 8 ms | 7.86, 7.25 | 6.61, 9.51, 7.90, 6.71 | 2,158 to 2,568 |
| 6 ms | 6.55, 6.55 | 6.51, 6.73, 7.47 | 2,127 to 2,224 |
| 11 ms | 7.39, 9.00 | 6.77, 7.57, 7.63, 6.24 | 2,596 to 2,728 |
| 8 ms, without run-ahead | 8.36, 8.01 | 7.52, 7.25 | 2,604 to 2,901 |
| 8 ms, and consensus messages are also read in the middle of a phase | 7.81, 8.46 | 10.68, 10.66 | 2,272 to 2,428 |

**The order did not decide these jobs; four machines did.** In each of the ten jobs with traces, 50 to 100 of the last 100 programs had their home on the same four machines, whose hosts took 55 to 85% of their time.
The median machine lost 2%, and the 90th percentile 23%. 90% of the programs had ended after 4.1 to 5.0 s with the new order, and after 4.3 to 5.6 s with the old one.
A hop between two machines that were not saturated took 81 ms on average with phases of 8 ms and 72 ms with 6 ms, against floors of 48 and 36.

# Slow homes and slow relays on 400 machines

## Problem

90% of the main job's programs end after 4.3 s, and the job after 6.1 s ([the time account](time-account.md)). The last programs have their homes on a few
saturated machines. Each hop needs a part of the input from the home, so theirs take 200 to 500 ms instead of 75. Another 4 to 5% of all hops take over 240 ms,
which points to those machines as relays.

## The question for 400 machines

Does the job end sooner if a late part makes a program take its whole input, if relays are chosen by their delay, or with more dimensions? The slow machines
are the 1 to 3% whose hosts are overloaded by the job itself, and a grid of three dimensions needs over 144 nodes. Neither exists in a smaller cluster.

## The second question

With both, 97% of the programs end after 4.0 s and the job after 5.3, and the last ones still have two or three homes. Does it help to move those homes' runs to their
neighbours, to work in the second half of a phase, or to have a gateway per line of the grid?

## The third question

The last homes now have a backlog of stops and timely pongs, and some hops take 1.2 s. Does the queue's delay find those homes, does an earlier repetition end those hops, and do
handovers for stolen time still gain? What is the ratio to Valkey then?

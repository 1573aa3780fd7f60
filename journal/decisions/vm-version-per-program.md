# Each program keeps the VM version of its first stop

## Problem

The fixes of B870 and B1314 to B1318 change results and gas. Until `cluster upgrade`, nodes of two releases must compute the same. After it, a program in flight must give the result of one uninterrupted run (B139).

## Options

| Who selects the version | Result |
|---|---|
| The active cluster version, at each stop | A program in flight changes its rules, and a child of version 2 would need a hash of top-level reads that its parent has not computed. |
| The compiler, in the module | A job with calls, and each client of the previous release, would keep the lost updates for ever. A client also compiles before it connects, so it does not know the active version. |
| **The node that runs the first stop, in the image** | Chosen. Only one run of that stop commits, so nodes may disagree about the activation. A node that selects version 2 knows that all nodes have this release. |

The image's format version names the VM version, so no state grows, and the previous release refuses a state that it cannot run.

## No change of the compiler

A fix in the compiler's library would be shorter: two lines for `|` of an `OrderedDict`, and the import of packages for children. But it would not reach stored jobs and old clients, and would change the gas of a released case under version 4.
So the loader finds those instructions in the bytecode (`module/observed.rs`), and gives them two opcodes that leave the inner loop only in version 2. The other opcodes are unchanged.

The price is that the VM knows seven functions of the library by name, which the seeded test of copies checks. The compiler also runs a top level for its snapshot in version 1.

## Measured

Version 1 has the results and the gas of all cases of `golden/released/vm.txt`. Version 2 differs in 28 of 414, by 4 to 649 gas. A tree that reaches most changed paths uses 42,855 gas in version 1, as on a cluster of the released build.

# Launch inputs in shared memory

## Problem

A stop of `main` reads 32 bytes of an input that [stays at its home](remote-input.md). It ran until it missed them, sent a request, waited for the
answer and ran again: 1.97 runs and 1.6 of the 2.7 messages per stop. An ablation in which an oracle supplied the input saved 22% of the CPU time.

## Options

| Option | Gain | Verdict |
|---|---|---|
| Suspend the stop instead of running it again | At most 3 to 4 µs, by estimate. In a model, half of the waiting stops had their partition written meanwhile. | Dropped |
| Carry the input | 17% more CPU time, and 6 to 8 times the bytes | Dropped |
| Read a replica of the home on the stop's own node | It serves 3 stops in 32 on 32 nodes, and two more replicas would unpack, hash and hold every input. Not timed. | Dropped |
| One process for all nodes of a host | A model saved 19%. It would end the isolation of the nodes. | Dropped |
| Map the home's memory | A node touches each page about once, so each read would be a page fault, and the mapping needs `unsafe`. Not timed. | Dropped |
| A file in `/dev/shm` | It outlives a killed node, and containers limit that directory to 64 MB. | Dropped |
| `pread` from the home's `memfd`, during the run | Below | **Built** |

## Design

- The VM asks an `InputSource` for a part that it lacks. A refusal voids the stop, as a missing part always did, so the requests remain as the fallback.
- The offset follows from the home and the serial, in a sparse file. So there is no index to share, no token changes, and a finished program punches a hole.
- There is no lock. A block's checksum covers the input's hash and the block's index, so a torn, freed, replaced or outdated block is refused, whoever wrote it.
  The simulator tears 5% of the reads and fails 5% of the writes.
- It is off between hosts, where few homes are local and each input would still be written. It is off with relays, where a node would hold hundreds of descriptors.
  It is also off under a file size limit, which would kill the writer, and if shared memory has huge pages.

## Measurements

`bench main --nodes 8 --programs 12000 -- --io-threads 0`, both builds at the same time, without LTO, on 32 vCPUs with a load of 70 to 140.

| | Requests | Shared inputs |
|---|---|---|
| Node CPU per stop, µs | 194.6, 188.1 | 152.4, 158.2 (-22%, -16%) |
| Messages per stop | 2.89 | 1.19, 1.23 |
| Bytes between nodes per stop | 7,300 | 5,340 |

In a profile of 129 µs per stop, the file itself takes 4.8: 2.7 for the read, of which 0.9 are the walk of the sparse file's tree, 1.2 for the write and 0.9 for the hole.
It does nothing for 400 machines.

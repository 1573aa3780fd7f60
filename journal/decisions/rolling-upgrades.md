# Rolling upgrades

## Problem

Every upgrade so far has stopped the cluster, for two reasons. A binary chose its own formats, and raised `node.json` at its first start. And peers compared a hash of the VM's source, so a renamed variable
separated the nodes. The handshake negotiated a wire version, but no encoder read it.

## The gate

The design was first modelled on its own: a release supports two cluster versions, produces the active one, and `cluster upgrade` marks all directories before the metadata shard activates the next.
These parts differ from that first design.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What keeps the old release out after a lost disk? | Each message names its sender's version, in one byte. | A refusal in the handshake. A wiped node can connect with the old release before its peer learns of the activation, and that connection then stays open. The simulator also has no handshake. |
| What does a node do with a later version in a message? | It marks its directory, logs the version and goes on. | Dropping messages until the map arrives: every activation would lose hops and appends, and a recovery can set the map back. |
| Does each shard log a barrier? | No. A command means the same in every version, so a changed effect is a new command. | A `Version` entry in each log. Only a command whose meaning changes needs it, and the formats never allowed that. |
| Where is the mark? | In `node.json`, written on the core's thread, once per upgrade. | A log record. The old release would open the log and the store before it saw the mark, and could take a new format for damage. |
| Who drives the phases? | The client. Both requests are idempotent, and the second names the last node that the client has seen. | A pending version in the map. It would activate the version at some later restart, without an operator. |
| How does a new cluster get the newest version? | `cluster init` and `cluster up` run `cluster upgrade`. | Activation in `Initialize`: publishing it changes the map, which the other nodes of an unfinished initialization take for data. |

The first design also links the previous VM, so that a program keeps the results and gas of the release that started it. That is not built. The contract stays that later stops use the new rules. The first release that
raises `VM_VERSION` must pass the active version to the VM and the compiler, and one that changes the Unicode tables or a pinned library must keep the old ones until the activation.

`UpgradeModel` has 2,108 states, and fails without any of its five rules. It was written after the code, because the first design's model already covered the two phases, and it found nothing new.
In the simulator, 12 of 37 consecutive seeds mix two releases. Of 150 seeds, 19 activated the version, 39 had a refused command, and in 6 the old release exited on a lost disk.

## Golden files

| Check | Chosen | Rejected, and why |
|---|---|---|
| Encodings | The definitions of all serde types, read from the source: 1,075 lines, in under a second and without a build of the core. | Sample bytes of each message, which every new variant would need by hand. A traced schema needs a list of all root types and nested enums. |
| The VM | Gas and a hash of the outcome and the records, for about 410 cases of the differential test. | The hash of the source. |

The list of types does not see a handwritten encoding, such as a key or a block of a record file. The fixtures of released data directories cover those.

## The second binary

A script edits a copy of the source, so the released binary has no code for the test. The copy has another package version and executable name, and so shares the compiled dependencies of the debug build.
A `cfg` flag would have left the test's message in the source, and a target directory of its own would have compiled all dependencies again.

On a machine with a load average of about 95, that build took 20 CPU-minutes, and the chaos run 10. CI starts the build while it waits for the installation checks. Without optimization the build took 4 CPU-minutes, but
the thread of the operations overflowed its stack of 2 MiB, and with a larger stack a smaller chaos run had not finished after 13 CPU-minutes.

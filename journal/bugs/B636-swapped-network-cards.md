# B636: Network cards that swap their names make a directory a copy

- **Symptom:** Found by reading. The host id compared each card's address by its interface name, and `eth0` and `eth1` can swap at a reboot. After a power cut, the shards could then need the operator.
- **Fix:** An address matches if any card has it.
- **Test:** `network_cards_that_swap_their_names_are_the_same_host`.

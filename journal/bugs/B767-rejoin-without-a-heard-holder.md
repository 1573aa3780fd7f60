# B767: `accept-disks --without-node` frees a restarted owner beside a running holder

An owner ignores the operator's release while it hears the holder. But a restarted owner took the same request as permission to rejoin without that holder, and the end
of a rejoin closes the pin record. So the check did nothing if the holder's answer was late, as behind a hanging disk, and the command could not reach the holder either.
It takes a false statement of the operator, and a later rollback of the owner to lose a write.

**Fix.** A replica does not rejoin without the holder of its open pin record, so `force_release` is the operator's only way to close one
(`rejoin_without_a_holder_that_is_still_heard_keeps_the_pin`).

"""Planted bugs in delegates, read caches and inputs at the home."""

from . import LEDGER_COPY_EDITS, Bug, Edit, plant

BUGS = {
    "token-takes-any-preview": Bug(
        (Edit("leader/execution/previews.rs", "hash_state(state) == transfer.state_hash", "true"),),
        test_name="token_takes_only_the_preview_that_has_its_hashes",
    ),
    "shared-input-not-verified": plant(
        "stop/shared_input.rs", "if buffer[data_end..][..CHECKSUM_BYTES] != checksum {", "if false {"
    ),
    "shared-input-checksum-omits-the-hash": Bug(
        (Edit("stop/shared_input.rs", "self.hash.to_u64().wrapping_add(block_index as u64)", "block_index as u64"),),
        test_name="block_that_is_torn_misplaced_replaced_or_discarded_is_refused",
    ),
    "delegate-version-not-checked": plant("leader/tail/versions.rs", "version == self.version,", "true,"),
    "delegate-version-ignores-epoch": Bug(
        (Edit("leader/tail/versions.rs", "version == self.version,", "version.sequence == self.version.sequence,"),),
        test_name="equal_sequence_of_another_epoch_is_another_version",
    ),
    "delegate-predecessor-not-checked": plant("leader/tail/versions.rs", "self.last_batch_id == Some(id),", "true,"),
    "delegate-version-reused": plant(
        "leader/tail/versions.rs", "let sequence = context.allocate_sequence();", "let sequence = 0;"
    ),
    "delegate-sequence-restarts-with-the-leader": Bug(
        (
            Edit("context/mod.rs", "last_sequence: u64,", "pub last_sequence: u64,"),
            Edit(
                "leader/mod.rs",
                "context.counters.leaderships_gained += 1;",
                "context.counters.leaderships_gained += 1; if IS_PLANTED { context.last_sequence = 0; }",
            ),
        )
    ),
    "delegate-version-ignores-local-writes": plant(
        "leader/tail/mod.rs",
        "self.versions.record_writes(&proposal.writes, context);",
        """if let Completion::Stop(StopCompletion { successor: Successor::Delegate(_), .. }) = proposal.completion {
            self.versions.record_writes(&proposal.writes, context);
        }""",
    ),
    "delegate-read-only-stop-not-checked": plant(
        "leader/delegation/batches.rs", "if !is_current", "if !is_current && !writes.is_empty()"
    ),
    "delegate-grant-omits-uncommitted": plant(
        "leader/delegation/updates.rs",
        "self.tail.read_partition(&prefix, 0, self.shard, context)?",
        "self.shard.table.read()",
    ),
    "delegate-admission-omits-uncommitted": plant(
        "leader/delegation/batches.rs", "self.custody.inbox.is_admitted(token.id)", "false"
    ),
    "delegate-no-prefix-rule": plant("leader/delegation/batches.rs", "is_current &= !has_writes;", ""),
    "delegate-delta-omits-deletions": plant(
        "leader/delegation/updates.rs",
        "encode_write(key, reader.get_record(&keys::extend(&prefix, key))?.as_deref(), &mut writes);",
        "reader.get_record(&keys::extend(&prefix, key))?.inspect(|value| encode_write(key, Some(value), &mut writes));",
    ),
    "delegate-delta-from-dropped-changes": plant(
        "leader/tail/versions.rs", "&& base.sequence >= self.first_sequence", ""
    ),
    "delegate-delta-ignores-epoch": Bug(
        (
            Edit("leader/tail/versions.rs", "base.epoch == self.version.epoch &&", ""),
            Edit("placement/record_cache.rs", "if version.epoch > self.version.epoch {", "if false {"),
        ),
        test_name="delta_needs_its_base_in_the_same_epoch",
    ),
    "delegate-delta-without-base": plant(
        "placement/record_cache.rs",
        "current_ranges.extend(bases.map(|(cached_range, _)| intersect_ranges(range, cached_range)));",
        "current_ranges.push(range.clone());",
    ),
    "delegate-grant-omits-absences": plant("placement/record_cache.rs", "self.remove_records(range);", ""),
    "delegate-cache-keeps-other-keys": plant(
        "placement/record_cache.rs", "any(|(_, &sequence)| sequence != self.version.sequence)", "any(|_| false)"
    ),
    "delegate-cache-keeps-own-writes": Bug(
        (
            Edit("placement/record_cache.rs", "records: PartitionCopy,", "pub records: PartitionCopy,"),
            Edit(
                "placement/runs.rs",
                "self.partition.send_batch(turn.batch, context);",
                """self.partition.send_batch(turn.batch, context);
                if IS_PLANTED && let UnconfirmedWrites::Copy(copy) = turn.writes { self.partition.cache.records = copy; }""",
            ),
        )
    ),
    "delegate-miss-reads-absent": plant(
        "placement/record_cache.rs",
        "if self.sequences.gaps(range)",
        "if !self.is_partial && self.sequences.gaps(range)",
    ),
    "delegate-scan-not-tracked": plant("stop/host.rs", "|range| !range.is_empty()", "|_| false"),
    "delegate-confirmed-before-commit": Bug(
        (
            *LEDGER_COPY_EDITS,
            Edit(
                "leader/delegation/batches.rs",
                "let inbound = Inbound::new(&token, delegate);",
                """let inbound = Inbound::new(&token, delegate); if IS_PLANTED {
                let destination = stop.destination;
                let key = (destination, self.tail.ledger.outbox.add_transfer(destination, stop.outbound, 0));
                let token = self.custody.outbox.delegate(key, stop.outbound, None, context);
                let stops = vec![CommittedStop { inbound: inbound.id, destination, token }];
                context.send(delegate, Body::Delegate(shard.id, DelegateMessage::Committed(stops))); }""",
            ),
        )
    ),
    # Each receiver checks the hash too.
    "delegate-forwards-another-run": Bug(
        (
            Edit("placement/delegate.rs", "&& hash_state(&next_state) == token.transfer.state_hash", ""),
            Edit("placement/delegate.rs", "hash_state(&state) != transfer.state_hash", "false"),
            Edit("leader/messages.rs", "hash_state(state) != token.transfer.state_hash", "false"),
        )
    ),
    "delegate-grant-never-expires": plant("leader/delegation/grants.rs", "grant.deadline <= context.now", "false"),
    "delegate-renewal-never-expires": plant("leader/delegation/renewals.rs", "transfer.expiry > now", "true"),
    "delegate-state-never-moves": plant(
        "placement/holdings.rs", "self.stops.remove(&key) else { return };", "None::<Box<Holding>> else { return };"
    ),
    "cache-used-without-refresh": plant(
        "leader/execution/cached_stops.rs",
        "cache.refreshed_sequence > progress.sequence;",
        "cache.refreshed_sequence > 0;",
    ),
    "cache-refresh-serves-later-hops": plant(
        "leader/execution/cached_stops.rs",
        "self.executor.cached_stops.programs.insert((program.home, program.serial), progress);",
        """let sequence = self.services.delegate.caches.get(key).map_or(0, |cache| cache.refreshed_sequence);
        self.executor.cached_stops.programs.insert((program.home, program.serial), Progress { sequence, ..progress });""",
    ),
    "cache-response-before-commit": Bug(
        (
            Edit(
                "leader/delegation/refreshes.rs",
                "self.tail.send_after_commit(sender, body, context);",
                "context.send(sender, body);",
            ),
        ),
        test_name="leader_without_a_quorum_refreshes_no_cache",
    ),
    "cache-goes-back-to-earlier-version": Bug(
        (Edit("placement/record_cache.rs", "self.version = self.version.max(version);", "self.version = version;"),),
        test_name="only_the_ranges_of_the_latest_update_are_current",
    ),
    "cache-takes-writing-stop": plant(
        "leader/execution/cached_stops.rs", "is_current: true } if writes.is_empty()", "is_current: true }"
    ),
    "cache-request-lacks-cut-clock": Bug(
        (Edit("leader/delegation/refreshes.rs", "self.tail.advance_cut_clock(clock, context);", ""),),
        test_name="cut_omits_a_write_that_follows_a_later_cached_read",
    ),
    "cache-response-lacks-cut-clock": Bug(
        (Edit("leader/execution/cached_stops.rs", "self.tail.advance_cut_clock(cache.clock, context);", ""),),
        test_name="cut_omits_a_write_that_depends_on_a_later_cached_record",
    ),
    "cache-hop-runs-on-own-shard": plant("leader/execution/cached_stops.rs", "owner != shard.id", "false"),
    "input-deleted-after-the-first-stop": plant(
        "state/apply.rs",
        "self.stop_count += u64::from(stop.inbound.is_some());",
        """self.stop_count += u64::from(stop.inbound.is_some());
        if stop.inbound.is_none() && matches!(stop.outbound.get_input(), crate::token::InputReference::AtHome(_)) {
            self.table.active.delete(keys::encode_launch_input(program.serial));
        }""",
    ),
    "input-part-taken-for-the-whole": plant(
        "leader/execution/remote_input.rs",
        "let PayloadId::InputPart { range, .. } = payload",
        """let get_program = |payload: &PayloadId| match *payload {
            PayloadId::InputPart { home, serial, .. } => Some((home, serial)),
            _ => None,
        };
        let awaited = self.remote_inputs.waits.keys().find(|awaited| get_program(awaited) == get_program(&payload));
        let payload = awaited.copied().unwrap_or(payload);
        let PayloadId::InputPart { range, .. } = payload""",
    ),
    "predicted-parts-of-another-program": plant(
        "stop/predicted_parts.rs",
        "Some(self.predictions.remove(&self.find_stop(transfer)?)?.parts)",
        """let stop_index = self.find_stop(transfer)?.stop_index;
        let stop = *self.predictions.keys().find(|other| other.stop_index == stop_index)?;
        Some(self.predictions.remove(&stop)?.parts)""",
    ),
    "input-part-of-another-home": Bug(
        (
            Edit(
                "leader/execution/remote_input.rs",
                "InputPart { range, .. } = payload",
                "InputPart { home, serial, range, .. } = payload",
            ),
            Edit(
                "leader/execution/remote_input.rs",
                "self.waits.insert(payload,",
                """let ProgramKey { home, serial, .. } = arrival.get_program();
                self.waits.insert(PayloadId::LaunchInput { home: meshvm_protocol::ShardId(1), serial },""",
            ),
            Edit(
                "leader/execution/remote_input.rs",
                "remote_inputs.waits.remove(&payload)",
                "remote_inputs.waits.remove(&PayloadId::LaunchInput { home: meshvm_protocol::ShardId(1), serial })",
            ),
        )
    ),
    "input-wait-ends-without-a-new-offer": Bug(
        (Edit("leader/execution/remote_input.rs", "inbox.evict_arrival(arrival);", ""),),
        test_name="stop_runs_again_after_its_last_request_for_an_input_part_times_out",
    ),
    "input-cache-never-swept": plant(
        "leader/execution/remote_input.rs", "!ledger.finished_serials.contains(serial)", "true"
    ),
}

//! The transitions. `Grant` and `Committed` depend only on a prefix of a log, so they are not stored: any that a leader
//! could have sent may reach any delegate, at any time, repeatedly or never. A batch is deliverable until it is lost.

use self::Action::*;
use super::state::*;
use super::{Defect, Defect::*, Model, Violation};

#[derive(Clone, Copy, Debug)]
pub enum Action {
    OfferState { delegate: usize, transfer: u8 },
    RequestGrant { delegate: usize },
    ReceiveGrant { delegate: usize, epoch: u8, log_length: usize, keys: u8, delta_base: Option<Version> },
    RunBatch { delegate: usize, tokens: u8 },
    ReceivePassedGrant { delegate: usize },
    // The stop of `refused` fails a check outside the model: fence, cancellation, lock, before-image or memory.
    ReceiveBatch { batch: Batch, epoch: u8, refused: Option<u8> },
    LoseBatch(Batch),
    ReceiveCommitted { delegate: usize, run: Run },
    FallBack { delegate: usize, transfer: u8 },
    // The state reaches the leader by a direct offer, by a fallback, or on the request that follows a probe.
    StartLocalStop { transfer: u8 },
    ProposeLocalStop(Run),
    CommitEntry,
    ExpireGrant,
    ExpireRenewals,
    Import { key: u8 },
    ElectLeader { kept_count: u8 },
    ElectCustodian { transfer: u8 },
    CrashDelegate { delegate: usize },
}

impl Action {
    fn is_fault(self) -> bool {
        matches!(self, Import { .. } | ElectLeader { .. } | ElectCustodian { .. } | CrashDelegate { .. })
            || matches!(self, ReceiveBatch { refused: Some(_), .. })
    }

    /// Completion must be reachable by these actions alone, which need no fault and no message that may be lost.
    pub fn is_guaranteed(self) -> bool {
        matches!(self, FallBack { .. } | StartLocalStop { .. } | ProposeLocalStop(_))
            || matches!(self, CommitEntry | ExpireGrant | ExpireRenewals)
    }
}

fn get_version(leader: &Leader, log_length: usize) -> Version {
    leader.log.get(log_length).map_or(leader.version, |entry| entry.previous_version)
}

fn drop_state(node: &mut Delegate, transfer: u8) {
    (node.tokens, node.last_runs[transfer as usize]) = (node.tokens & !(1 << transfer), None);
}

impl Model {
    fn has_defect(&self, defect: Defect) -> bool {
        self.defect == Some(defect)
    }

    /// The leader is the custodian of each outbound transfer, and rebuilds a state that no delegate sends on.
    pub fn is_finished(&self, cluster: &Cluster) -> bool {
        list_transfers(&cluster.leaders[cluster.epoch as usize].log) == self.transfers
            && (cluster.forwarded_transfers == self.transfers || !self.has_defect(NoRebuild))
    }

    pub fn list_actions(&self, cluster: &Cluster) -> Vec<Action> {
        let (mut actions, log) = (Vec::with_capacity(128), &cluster.leaders[cluster.epoch as usize].log);
        let committed_log = &log[..cluster.commit_count as usize];
        let mut add_if = |is_enabled: bool, action: Action| actions.extend(is_enabled.then_some(action));
        let is_idle = !cluster.has_open_grant && cluster.local_run.is_none();
        for transfer in (0..3).filter(|transfer| self.transfers >> transfer & 1 == 1) {
            let is_in = |transfers: u8| transfers >> transfer & 1 == 1;
            add_if(is_idle && !is_in(cluster.renewed_tokens | list_transfers(log)), StartLocalStop { transfer });
            add_if(is_in(cluster.offered_transfers), ElectCustodian { transfer });
            for (delegate, node) in cluster.delegates[..self.delegate_count].iter().enumerate() {
                add_if(self.tracks_custody && !is_in(cluster.offered_transfers), OfferState { delegate, transfer });
                add_if(is_in(node.tokens) && !self.has_defect(NoFallback), FallBack { delegate, transfer });
            }
        }
        for (delegate, node) in cluster.delegates[..self.delegate_count].iter().enumerate() {
            add_if(is_idle && node.tokens != 0, RequestGrant { delegate });
            add_if(node.tokens != 0, CrashDelegate { delegate });
            for (epoch, leader) in (0..=cluster.epoch).zip(&cluster.leaders) {
                for log_length in (0..=leader.log.len()).filter(|&length| get_version(leader, length).epoch == epoch) {
                    let other_base = self.has_defect(NoDeltaBaseCheck).then(|| Some(get_version(leader, log_length)));
                    for delta_base in [None, Some(node.version)].into_iter().chain(other_base) {
                        for keys in if self.has_partial_grants { 1..=3 } else { 3..=3 } {
                            let action = ReceiveGrant { delegate, epoch, log_length, keys, delta_base };
                            add_if(self.has_delta_grants || delta_base.is_none(), action);
                        }
                    }
                }
            }
            (1..=self.transfers).for_each(|tokens| add_if(!self.tracks_custody, RunBatch { delegate, tokens }));
            add_if(self.pipelined_batch_count > 0, ReceivePassedGrant { delegate });
            let confirmed_log = if self.has_defect(CommittedAtAppend) { log } else { committed_log };
            for run in confirmed_log.iter().flat_map(|entry| entry.run) {
                let is_match = |own_run| own_run == run || self.has_defect(NoStateHashCheck);
                add_if(node.last_runs[run.transfer as usize].is_some_and(is_match), ReceiveCommitted { delegate, run });
            }
        }
        for &batch in &cluster.batches {
            for refused in batch.runs.iter().flatten().map(|run| Some(run.transfer)).chain([None]) {
                (0..=cluster.epoch).for_each(|epoch| add_if(true, ReceiveBatch { batch, epoch, refused }));
            }
            add_if(true, LoseBatch(batch));
        }
        cluster.local_run.into_iter().for_each(|run| add_if(true, ProposeLocalStop(run)));
        add_if(self.tracks_custody && committed_log.len() < log.len(), CommitEntry);
        add_if(cluster.has_open_grant && !self.has_defect(NoGrantExpiry), ExpireGrant);
        add_if(cluster.renewed_tokens != 0 && !self.has_defect(NoRenewalExpiry), ExpireRenewals);
        (0..2).for_each(|key| add_if(true, Import { key }));
        for kept_count in cluster.commit_count..=log.len() as u8 {
            add_if(cluster.epoch == 0, ElectLeader { kept_count });
        }
        actions.retain(|action| !action.is_fault() || cluster.fault_count < self.fault_count_max);
        actions
    }

    pub fn apply_action(&self, cluster: &mut Cluster, action: Action) -> Result<(), Violation> {
        cluster.fault_count += u8::from(action.is_fault());
        let leader = &mut cluster.leaders[cluster.epoch as usize];
        let committed_log = &leader.log[..cluster.commit_count as usize];
        match action {
            OfferState { delegate, transfer } => {
                cluster.offered_transfers |= 1 << transfer;
                cluster.delegates[delegate].tokens |= 1 << transfer;
            }
            RequestGrant { delegate } => {
                cluster.renewed_tokens |= cluster.delegates[delegate].tokens;
                cluster.has_open_grant = true;
            }
            ReceiveGrant { delegate, epoch, log_length, keys, delta_base } => {
                let (leader, node) = (&cluster.leaders[epoch as usize], &mut cluster.delegates[delegate]);
                let is_base = |past| delta_base.is_some_and(|base| self.is_same_version(base, past, DeltaIgnoresEpoch));
                let base_length = (0..=log_length).find(|&length| is_base(get_version(leader, length)));
                let mut kept_keys = base_length.map_or(0, |_| keys & get_keys(node.cache));
                for entry in &leader.log[base_length.unwrap_or(0)..log_length] {
                    let is_omitted = self.has_defect(DeltaOmitsDeletions) && entry.writes[1] == Some(ABSENT);
                    kept_keys &= if is_omitted { !0 } else { !get_keys(entry.writes) };
                }
                kept_keys |= if self.has_defect(CacheKeepsOtherKeys) { !keys } else { 0 };
                let length_max = if self.has_defect(GrantOmitsUncommitted) { cluster.commit_count } else { u8::MAX };
                let values = select_keys(read_records(&leader.log[..log_length.min(length_max.into())]), keys);
                node.cache = apply_writes(values, select_keys(node.cache, kept_keys));
                node.version = get_version(leader, log_length);
                let valid_tokens = node.tokens & !list_transfers(&leader.log[..log_length]);
                self.run_batch(cluster, delegate, valid_tokens);
            }
            RunBatch { delegate, tokens } => self.run_batch(cluster, delegate, tokens),
            ReceivePassedGrant { delegate } => {
                let Delegate { cache, version, .. } = cluster.delegates[1 - delegate];
                cluster.delegates[delegate] = Delegate { cache, version, ..cluster.delegates[delegate] };
                self.run_batch(cluster, delegate, cluster.delegates[delegate].tokens);
            }
            ReceiveBatch { batch, epoch, refused } => {
                cluster.has_open_grant &= epoch < cluster.epoch;
                let leader = &mut cluster.leaders[epoch as usize];
                let is_current = self.is_same_version(batch.base, leader.version, BatchIgnoresEpoch);
                let running = cluster.local_run.filter(|_| epoch == cluster.epoch).map_or(0, |run| 1 << run.transfer);
                let mut is_valid = (is_current || self.has_defect(NoVersionCheck))
                    && (running == 0 || self.has_defect(BatchDuringLocalStop));
                let length_max = if self.has_defect(AdmissionOmitsTail) { cluster.commit_count } else { u8::MAX };
                for run in batch.runs.into_iter().flatten() {
                    let admitted = running | list_transfers(&leader.log[..leader.log.len().min(length_max.into())]);
                    if is_valid && admitted >> run.transfer & 1 == 0 && refused != Some(run.transfer) {
                        self.append_entry(leader, Some(run), compute_writes(run), batch.id);
                    } else {
                        is_valid &= self.has_defect(NoPrefixRule);
                    }
                }
            }
            // The delegate sends its state on. A crash before that send is equivalent to one before this action.
            ReceiveCommitted { delegate, run: Run { transfer, .. } } => {
                let own_run = cluster.delegates[delegate].last_runs[transfer as usize];
                if list_transfers(committed_log) >> transfer & 1 == 0 {
                    return Err(Violation::ForwardedBeforeCommit);
                } else if !committed_log.iter().any(|entry| entry.run == own_run) {
                    return Err(Violation::ForwardedOtherRun);
                }
                drop_state(&mut cluster.delegates[delegate], transfer);
                cluster.forwarded_transfers |= u8::from(self.has_defect(NoRebuild)) << transfer;
            }
            FallBack { delegate, transfer } => drop_state(&mut cluster.delegates[delegate], transfer),
            StartLocalStop { transfer } => cluster.local_run = Some(run_stop(read_records(&leader.log), transfer)),
            ProposeLocalStop(run) => {
                cluster.forwarded_transfers |= u8::from(self.has_defect(NoRebuild)) << run.transfer;
                cluster.local_run = None;
                self.append_entry(leader, Some(run), compute_writes(run), 0);
            }
            CommitEntry => cluster.commit_count += 1,
            LoseBatch(batch) => cluster.batches.retain(|other| *other != batch),
            ExpireGrant => cluster.has_open_grant = false,
            ExpireRenewals => cluster.renewed_tokens &= cluster.delegates[0].tokens | cluster.delegates[1].tokens,
            // Overwrites the counter, or inserts or deletes the marker. It interrupts a local stop.
            Import { key } => {
                let marker = if read_records(&leader.log)[1] == Some(ABSENT) { 9 } else { ABSENT };
                cluster.local_run = None;
                self.append_entry(leader, None, select_keys([Some(10), Some(marker)], 1 << key), 0);
            }
            // The new leader commits the first `kept_count` entries before it serves, and discards the others.
            ElectLeader { kept_count } => {
                let version = Version { epoch: 1, batch_id: 0, ..get_version(leader, kept_count.into()) };
                cluster.leaders[1] = Leader { log: leader.log.into_iter().take(kept_count.into()).collect(), version };
                (cluster.epoch, cluster.commit_count, cluster.local_run) = (1, kept_count, None);
                (cluster.has_open_grant, cluster.renewed_tokens) = (false, 0);
            }
            // The new custodian may offer the state to either delegate, or to the leader in spite of a renewal.
            ElectCustodian { transfer } => {
                cluster.offered_transfers &= !(1 << transfer);
                cluster.renewed_tokens &= !(1 << transfer);
            }
            CrashDelegate { delegate } => cluster.delegates[delegate] = Delegate::default(),
        }
        // Reductions: a sequence only grows, so an older batch is never accepted; a logged token needs no renewal.
        let is_live = |base: Version| base.sequence >= cluster.leaders[base.epoch as usize].version.sequence;
        cluster.batches.retain(|batch| is_live(batch.base) || self.defect.is_some());
        cluster.renewed_tokens &= !list_transfers(&cluster.leaders[cluster.epoch as usize].log);
        Ok(())
    }

    /// The one write path.
    fn append_entry(&self, leader: &mut Leader, run: Option<Run>, writes: Values, batch_id: u8) {
        leader.log.push(Entry { run, writes, previous_version: leader.version });
        if run.is_some() || !self.has_defect(ImportKeepsVersion) {
            leader.version = advance_version(leader.version, writes, batch_id);
        }
    }

    /// Ignores the epochs if the model has `epoch_defect`.
    fn is_same_version(&self, first: Version, second: Version, epoch_defect: Defect) -> bool {
        (first.epoch == second.epoch || self.has_defect(epoch_defect))
            && (first.sequence == second.sequence || first.batch_id > 0 && self.has_defect(ChainIgnoresSequence))
            && first.batch_id == second.batch_id
    }

    fn run_batch(&self, cluster: &mut Cluster, delegate: usize, tokens: u8) {
        let (node, is_pipelined) = (&mut cluster.delegates[delegate], self.pipelined_batch_count > 0);
        let id = if self.has_defect(ChainReusesBatchId) { 1 } else { cluster.batch_count + 1 };
        let id = if is_pipelined && !self.has_defect(ChainWithoutBatchId) { id } else { 0 };
        let tokens = if is_pipelined && cluster.batch_count == self.pipelined_batch_count { 0 } else { tokens };
        let (mut batch, mut version) = (Batch { base: node.version, id, runs: [None; 3] }, node.version);
        let mut records = apply_writes([self.has_defect(MissReadsAbsent).then_some(ABSENT); 2], node.cache);
        for index in (0..3).filter(|index| tokens >> index & 1 == 1) {
            let run = run_stop(records, index as u8);
            if get_keys(run.reads) == READ_KEYS[index] {
                (node.last_runs[index], batch.runs[index]) = (self.tracks_custody.then_some(run), Some(run));
                records = apply_writes(records, compute_writes(run));
                version = advance_version(version, compute_writes(run), id);
            }
        }
        if is_pipelined || self.has_defect(CacheKeepsOwnWrites) {
            (node.cache, node.version) = (records, version);
        }
        if let (Err(index), true) = (cluster.batches.binary_search(&batch), batch.runs != [None; 3]) {
            cluster.batch_count += u8::from(is_pipelined);
            if cluster.batches.len() < self.batch_capacity {
                cluster.batches.insert(index, batch);
            }
        }
    }
}

//! A model of the audit that confirms marked shards, and of `cluster accept-disks`.
//!
//! [`crate::RejoinModel`] establishes that a shard which has lost a commit is marked. Here a shard is an atomic ledger.
//! Two shards share their disks, so they are marked and rolled back together. The third is on other disks, unless the
//! cluster has only three nodes. Answers are given at different times.

use stateright::{Model, Property};

pub const EVIDENT_ROLLBACK_STALLS: &str = "a shard that has lost entries does not serve if any disk has evidence, or if a disk is empty and no shard is intact";
const SHARD_COUNT: usize = 3;
const INTACT_SHARD: usize = 2;

/// A change to the protocol that the search must refute.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ConfirmationDefect {
    /// A shard stops waiting for a silent witness.
    Timeout,
    /// The answer of an empty replica, or of a deposed leader, counts for its shard.
    AnyReplicaAnswers,
    /// Shards with an empty disk confirm each other.
    NoIntactWitness,
    /// A shard serves before the other marked shards have compared their ledgers.
    NoBarrier,
    NoOutboundCheck,
    NoInboundCheck,
}

#[derive(Clone, Copy, Debug)]
pub struct ConfirmationModel {
    pub transfer_count_max: usize,
    /// If not, all shards share their disks.
    pub has_intact_shard: bool,
    /// Whether an operator, who knows that the disks are current, accepts them.
    pub has_operator: bool,
    pub defect: Option<ConfirmationDefect>,
}

/// At most one transfer goes from each shard to each other. The arrays are indexed by the other shard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Ledger {
    has_sent: [bool; SHARD_COUNT],
    has_consumed: [bool; SHARD_COUNT],
    has_acknowledgement: [bool; SHARD_COUNT],
}

/// What a marked shard has heard from each witness.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Audit {
    is_compared: [bool; SHARD_COUNT],
    is_consistent: [bool; SHARD_COUNT],
    has_intact_witness: bool,
    is_contradicted: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct ConfirmationCluster {
    ledgers: [Ledger; SHARD_COUNT],
    /// `None` while the shard serves.
    audits: [Option<Audit>; SHARD_COUNT],
    copy: Option<[Ledger; SHARD_COUNT]>,
    has_restarted: bool,
    has_empty_disk: bool,
    /// For the properties only: the intact shard has committed the effect of an entry that `copy` lacks.
    has_evidence: bool,
    has_lost_entries: [bool; SHARD_COUNT],
}

impl ConfirmationCluster {
    pub fn is_serving(&self) -> bool {
        self.audits == [None; SHARD_COUNT]
    }

    pub fn has_lost_entries(&self) -> bool {
        self.has_lost_entries.contains(&true)
    }
}

/// The first index is the shard that acts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ConfirmationAction {
    Send(usize, usize),
    Consume(usize, usize),
    LogAcknowledgement(usize, usize),
    CopyDisks,
    Restart {
        uses_copy: bool,
        has_empty_disk: bool,
    },
    ReceiveAnswer(usize, usize),
    /// Only with a defect.
    ReceiveEmptyAnswer(usize, usize),
    /// A new leader, or one that has restarted, begins the audit again.
    RestartAudit(usize),
    Confirm(usize),
    AcceptDisks(usize),
}

impl ConfirmationModel {
    fn has_defect(&self, defect: ConfirmationDefect) -> bool {
        self.defect == Some(defect)
    }

    fn is_intact(&self, shard: usize) -> bool {
        self.has_intact_shard && shard == INTACT_SHARD
    }

    fn compare_answer(
        &self,
        cluster: &mut ConfirmationCluster,
        shard: usize,
        witness: usize,
        answer: Ledger,
    ) -> Option<()> {
        use ConfirmationDefect::{NoInboundCheck, NoOutboundCheck};
        let is_consistent = cluster.audits[witness]
            .is_none_or(|audit| audit.is_compared == [true; SHARD_COUNT] && !audit.is_contradicted);
        let (audit, ledger) = (cluster.audits[shard].as_mut()?, cluster.ledgers[shard]);
        audit.is_contradicted |= (answer.has_consumed[shard]
            && !ledger.has_sent[witness]
            && !self.has_defect(NoOutboundCheck))
            || (answer.has_acknowledgement[shard] && !ledger.has_consumed[witness] && !self.has_defect(NoInboundCheck));
        audit.is_compared[witness] = true;
        audit.is_consistent[witness] |= is_consistent || self.has_defect(ConfirmationDefect::NoBarrier);
        audit.has_intact_witness |= self.is_intact(witness) || self.has_defect(ConfirmationDefect::NoIntactWitness);
        Some(())
    }
}

impl Model for ConfirmationModel {
    type State = ConfirmationCluster;
    type Action = ConfirmationAction;

    fn init_states(&self) -> Vec<ConfirmationCluster> {
        vec![ConfirmationCluster::default()]
    }

    fn actions(&self, cluster: &ConfirmationCluster, actions: &mut Vec<ConfirmationAction>) {
        use ConfirmationAction::*;
        if cluster.copy.is_none() {
            actions.push(CopyDisks);
        } else if !cluster.has_restarted {
            for uses_copy in [false, true] {
                actions.extend([false, true].map(|has_empty_disk| Restart { uses_copy, has_empty_disk }));
            }
        }
        for shard in 0..SHARD_COUNT {
            for other in (0..SHARD_COUNT).filter(|&other| other != shard) {
                if cluster.audits[shard].is_none() {
                    actions.extend([Send(shard, other), Consume(shard, other), LogAcknowledgement(shard, other)]);
                } else if self.has_defect(ConfirmationDefect::AnyReplicaAnswers) {
                    actions.push(ReceiveEmptyAnswer(shard, other));
                }
                actions.push(ReceiveAnswer(shard, other));
            }
            actions.extend([RestartAudit(shard), Confirm(shard)]);
            actions.extend((self.has_operator && !cluster.has_lost_entries()).then_some(AcceptDisks(shard)));
        }
    }

    fn next_state(&self, previous: &ConfirmationCluster, action: ConfirmationAction) -> Option<ConfirmationCluster> {
        use ConfirmationAction::*;
        let mut cluster = *previous;
        let get_copy = |shard| previous.copy.filter(|_| self.is_intact(shard) && !previous.has_restarted);
        let begin_audit = |shard| {
            let is_own = std::array::from_fn(|witness| witness == shard);
            Some(Audit { is_compared: is_own, is_consistent: is_own, ..Audit::default() })
        };
        match action {
            Send(shard, destination) => {
                let transfers = cluster.ledgers.iter().flat_map(|ledger| ledger.has_sent).filter(|&has_sent| has_sent);
                cluster.ledgers[shard].has_sent[destination] |= transfers.count() < self.transfer_count_max;
            }
            Consume(shard, source) if cluster.ledgers[source].has_sent[shard] => {
                cluster.ledgers[shard].has_consumed[source] = true;
                cluster.has_evidence |= get_copy(shard).is_some_and(|copy| !copy[source].has_sent[shard]);
            }
            LogAcknowledgement(shard, destination) if cluster.ledgers[destination].has_consumed[shard] => {
                cluster.ledgers[shard].has_acknowledgement[destination] = true;
                cluster.has_evidence |= get_copy(shard).is_some_and(|copy| !copy[destination].has_consumed[shard]);
            }
            Consume(..) | LogAcknowledgement(..) => {}
            CopyDisks => cluster.copy = Some(cluster.ledgers),
            Restart { uses_copy, has_empty_disk } => {
                (cluster.has_restarted, cluster.has_empty_disk) = (true, has_empty_disk);
                let ledgers = if uses_copy { cluster.copy? } else { cluster.ledgers };
                for shard in (0..SHARD_COUNT).filter(|&shard| !self.is_intact(shard)) {
                    cluster.has_lost_entries[shard] = ledgers[shard] != cluster.ledgers[shard];
                    (cluster.ledgers[shard], cluster.audits[shard]) = (ledgers[shard], begin_audit(shard));
                }
            }
            ReceiveAnswer(shard, witness) => {
                self.compare_answer(&mut cluster, shard, witness, previous.ledgers[witness])?
            }
            ReceiveEmptyAnswer(shard, witness) => {
                self.compare_answer(&mut cluster, shard, witness, Ledger::default())?
            }
            RestartAudit(shard) => cluster.audits[shard] = cluster.audits[shard].and(begin_audit(shard)),
            Confirm(shard) => {
                let audit = cluster.audits[shard].take()?;
                let is_complete =
                    audit.is_consistent == [true; SHARD_COUNT] || self.has_defect(ConfirmationDefect::Timeout);
                let has_witness = audit.has_intact_witness || !cluster.has_empty_disk;
                (is_complete && has_witness && !audit.is_contradicted).then_some(())?;
            }
            AcceptDisks(shard) => cluster.audits[shard] = None,
        }
        (cluster != *previous).then_some(cluster)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(EVIDENT_ROLLBACK_STALLS, |model: &Self, cluster: &ConfirmationCluster| {
                let must_stall = cluster.has_evidence || (cluster.has_empty_disk && !model.has_intact_shard);
                let serves_old_state =
                    |shard: usize| cluster.has_lost_entries[shard] && cluster.audits[shard].is_none();
                !(must_stall && (0..SHARD_COUNT).any(serves_old_state))
            }),
            Property::sometimes("a rollback without evidence is not detected", |_, cluster: &ConfirmationCluster| {
                cluster.has_lost_entries() && cluster.is_serving()
            }),
        ]
    }
}

//! A model of an audit that proceeds although a shard is stalled, because one of its nodes is missing after a power cut.
//! journal/decisions/stalled-witnesses.md numbers the rules, and lists what the model omits.
//!
//! The audited shard and an optional intact one are atomic ledgers, as in [`crate::ConfirmationModel`]. The stalled shard has
//! a log on each replica. The audit compares each transfer by itself, so the model has one, between any two of the shards.
//! A log is a set of facts, and any replicas may have an uncommitted one. That includes all that elections and truncations can cause.

use stateright::{Model, Property};

pub const EVIDENCE_PREVENTS_CONFIRMATION: &str = "a shard that was rolled back is not confirmed against evidence";
pub const CONTRADICTED_SHARD_EXCHANGES_NOTHING: &str =
    "a shard exchanges no transfer with a witness that has committed evidence of its rollback";
pub const WATERMARKS_STALL_THE_SHARD: &str =
    "a shard does not serve once a node that has logged its lost position has answered";
pub const LOST_TRANSFER_DOES_NOT_RUN: &str =
    "the stalled shard does not serve with a transfer that its source has lost";
pub const CURRENT_SHARD_IS_NOT_CONTRADICTED: &str = "a shard that has lost nothing is not contradicted";

const REPLICA_COUNT: usize = 4;
/// A bit per replica: before a move, and after it.
const VOTER_SETS: [u8; 2] = [0b0111, 0b1011];

/// A bit for each of the entries below.
type Facts = u8;
/// At the source of the transfer.
const SENT: Facts = 1;
/// At its destination.
const CONSUMED: Facts = 2;
/// At its source.
const ACKNOWLEDGED: Facts = 4;

/// A change to the protocol that the search must refute.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StalledWitnessDefect {
    /// Rule 1: a replica reports only the entries that it has applied, which may be none.
    OnlyAppliedEntries,
    /// Rule 2: the answer of such a disk counts.
    DiskCounts(DiskCondition),
    /// Rule 3: two voters may be missing.
    OneAnswer,
    /// Rule 3: two voters of the configuration in the cluster map suffice.
    IgnoresMove,
    /// Rule 4: the stalled shard need not be consistent with the other shards.
    NoBarrier,
    /// Rule 5.
    CountsAsIntactWitness,
    /// Rule 6: the audit ends with the confirmation.
    NoDeferredComparison,
    /// Rule 6: offers pass between the two shards before that comparison.
    OffersPass,
    /// Rule 6: the deferred comparison uses the ledger of its own time.
    ComparesCurrentLedger,
    /// Rule 7: the deferred request does not fence the messages of earlier epochs.
    NoFence,
    /// Rule 8: the deferred comparison ignores watermarks.
    NoSecondWatermarkCheck,
    /// Rule 8: the audited shard's nodes supersede their watermarks before that comparison.
    EarlySupersession,
    /// Rule 9: a replica's answer counts before it has compared its disk with the watermarks of a round.
    NoOwnVerdict,
    /// Rule 10: the audited shard reports itself as consistent to the stalled shard before it has heard its leader.
    ConsistentWhileDeferring,
    /// Only a leader answers.
    OnlyLeaderAnswers,
}

#[derive(Clone, Copy, Debug)]
pub struct StalledWitnessModel {
    pub has_intact_shard: bool,
    /// How far the fourth replica gets in replacing the third: 0 omits it, 1 is the joint configuration, and 3 the end.
    pub configuration_max: u8,
    /// Of the stalled shard's disks. With 0, the audited shard has no blank disk either.
    pub damaged_disk_count_max: usize,
    pub defect: Option<StalledWitnessDefect>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum WitnessShard {
    Audited,
    Stalled,
    Intact,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum DiskCondition {
    #[default]
    Intact,
    Blank,
    /// A recognized copy, or a disk that the evidence of a peer shows to be old.
    Old,
    /// The old machine of a replica that was replaced. Only the watermarks of answering nodes show that.
    Replaced,
    /// Its last group commit is incomplete. It counts, because every power cut under load leaves such disks.
    Uncertain,
    /// Rolled back in place with the disks of the audited shard. No node can tell.
    SilentlyOld,
}

impl DiskCondition {
    fn appears_intact(self) -> bool {
        matches!(self, Self::Intact | Self::Replaced | Self::Uncertain | Self::SilentlyOld)
    }

    fn may_lose_entries_silently(self) -> bool {
        matches!(self, Self::Uncertain | Self::SilentlyOld)
    }
}

/// The node that has logged a position which the audited shard's disks have lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum WatermarkHolder {
    AnsweringNode,
    MissingNode,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskLoss {
    Everything,
    LastFact,
    Configurations,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Replica {
    logged: Facts,
    /// The last one in the log: 1 is the joint configuration, and 2 the final one. 3 means that the final one is committed.
    configuration: u8,
    condition: DiskCondition,
    /// It has compared its disk with the watermarks of a round. Only a replaced one takes a separate step for that.
    has_verdict: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Audit {
    /// A bit for each replica whose answer counts.
    senders: u8,
    /// The latest one of these answers.
    configuration: u8,
    has_consistent_replica: bool,
    has_leader_answer: bool,
    has_intact_answer: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Phase {
    BeforePowerCut,
    Auditing(Audit),
    /// The shard serves, and has logged its ledger for the comparison with the stalled shard's next leader.
    Deferring(Facts),
    Serving,
    Contradicted,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct StalledWitnessCluster {
    /// The source and the destination.
    transfer: [WitnessShard; 2],
    /// Indexed by `WitnessShard`: the committed entries.
    ledgers: [Facts; 3],
    replicas: [Replica; REPLICA_COUNT],
    /// Of the stalled shard's leader.
    configuration: u8,
    /// The power is cut, and no other step has followed yet.
    may_damage_disks: bool,
    phase: Phase,
    /// `Some` while the shard is stalled.
    missing_replica: Option<usize>,
    /// The stalled shard has resumed, and waits for its own audit.
    is_stalled_shard_marked: bool,
    watermark_holder: Option<WatermarkHolder>,
    /// The audited shard's nodes have announced that they have caught up, which voids that watermark.
    is_watermark_superseded: bool,
    /// The audited shard has a blank disk.
    has_lost_disk: bool,
    /// The entries of the audited shard's lost history whose offer or acknowledgement may still arrive.
    delayed_facts: Facts,
    /// For the properties only: the ledgers at the power cut, if the audited shard was rolled back, and what it lost.
    lost_history: Option<([Facts; 3], Facts)>,
    /// The stalled shard's entries that stem from the lost ones, and not from their repetition.
    tainted_facts: Facts,
    has_confirmed_against_evidence: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StalledWitnessAction {
    /// At the shard that the fact belongs to. The stalled shard needs it in the logs of a quorum.
    Commit(Facts),
    Log {
        replica: usize,
        fact: Facts,
    },
    ReplicateConfiguration(usize),
    AdvanceMove,
    /// With `lost_facts`, the audited shard is rolled back. It may have lost only writes that left no evidence.
    CutPower {
        missing_replica: usize,
        lost_facts: Option<Facts>,
        has_lost_disk: bool,
        watermark_holder: Option<WatermarkHolder>,
    },
    /// Empties the log, or drops only its last fact or its configurations.
    DamageDisk(usize, DiskCondition, DiskLoss),
    /// The replica compares its disk with the watermarks of the answering nodes.
    CheckDisk(usize),
    AskReplica(usize),
    AskIntactShard,
    AskLeader,
    Confirm,
    /// The missing node returns, or the operator accepts the other disks. The shard keeps the commits that any disk has.
    ResumeStalledShard,
    /// The stalled shard's own audit hears that the audited one is consistent.
    ConfirmStalledShard,
    SupersedeWatermarks,
}

impl StalledWitnessAction {
    pub fn is_audit_step(&self) -> bool {
        matches!(self, Self::AskReplica(_) | Self::AskIntactShard | Self::Confirm)
    }

    pub fn is_audit_step_or_return(&self) -> bool {
        self.is_audit_step() || matches!(self, Self::AskLeader | Self::ResumeStalledShard | Self::ConfirmStalledShard)
    }
}

/// Whether `evidence`, from the other end of the transfer, shows that `ledger` has lost an entry.
fn is_contradiction(ledger: Facts, evidence: Facts) -> bool {
    (evidence & CONSUMED != 0 && ledger & SENT == 0) || (evidence & ACKNOWLEDGED != 0 && ledger & CONSUMED == 0)
}

fn list_voter_sets(configuration: u8) -> &'static [u8] {
    [&VOTER_SETS[..1], &VOTER_SETS, &VOTER_SETS[1..]][usize::from(configuration.min(2))]
}

impl StalledWitnessCluster {
    pub fn is_confirmed(&self) -> bool {
        !matches!(self.phase, Phase::Auditing(_) | Phase::Contradicted)
    }

    pub fn has_finished_audit(&self) -> bool {
        matches!(self.phase, Phase::BeforePowerCut | Phase::Serving) && !self.is_stalled_shard_marked
    }

    pub fn has_missing_node(&self) -> bool {
        self.missing_replica.is_some()
    }

    pub fn has_damaged_disk(&self) -> bool {
        self.lost_history.is_some() || self.has_lost_disk || self.count_damaged_disks() > 0
    }

    fn merge_logs(&self) -> Facts {
        self.replicas.iter().fold(0, |facts, replica| facts | replica.logged)
    }

    fn count_damaged_disks(&self) -> usize {
        self.replicas.iter().filter(|replica| replica.condition != DiskCondition::Intact).count()
    }

    fn get_ledger(&self, shard: WitnessShard) -> Facts {
        self.ledgers[shard as usize]
    }

    fn get_owner(&self, fact: Facts) -> WitnessShard {
        self.transfer[usize::from(fact == CONSUMED)]
    }

    fn get_counterpart(&self, shard: WitnessShard) -> Option<WitnessShard> {
        self.transfer.iter().position(|&end| end == shard).map(|index| self.transfer[1 - index])
    }

    /// Whether `evidence` of `witness` contradicts `ledger` of the audited shard.
    fn contradicts(&self, witness: WitnessShard, evidence: Facts, ledger: Facts) -> bool {
        self.get_counterpart(WitnessShard::Audited) == Some(witness) && is_contradiction(ledger, evidence)
    }

    fn is_quorum(&self, has_entry: impl Fn(&Replica) -> bool) -> bool {
        let is_counted = |replica: &Replica| has_entry(replica) && replica.configuration >= self.configuration.min(2);
        let replicas =
            (0..REPLICA_COUNT).fold(0, |set, index| set | u8::from(is_counted(&self.replicas[index])) << index);
        list_voter_sets(self.configuration).iter().all(|voters| (voters & replicas).count_ones() >= 2)
    }

    /// Whether the message that justifies `fact` can arrive. By invariant 1, it follows a commit at its sender.
    /// With `is_zombie`, the stalled shard's last leader was only paused, and logs what it receives.
    fn may_log(&self, fact: Facts, is_zombie: bool, may_pass_offers: bool) -> bool {
        let (owner, cause) = (self.get_owner(fact), fact >> 1);
        let is_serving = |shard| match shard {
            WitnessShard::Audited => self.is_confirmed(),
            WitnessShard::Stalled => !self.is_stalled_shard_marked,
            WitnessShard::Intact => true,
        };
        let is_blocked = matches!(self.phase, Phase::Deferring(_))
            && !self.transfer.contains(&WitnessShard::Intact)
            && !may_pass_offers;
        let sender = self.get_owner(cause);
        // What the stalled shard has sent before the power cut may arrive at any time.
        let may_arrive = is_serving(sender) || sender == WitnessShard::Stalled;
        let is_sent = self.get_ledger(sender) & cause != 0 && may_arrive && !is_blocked;
        let has_sent = fact != ACKNOWLEDGED || self.get_ledger(owner) & SENT != 0;
        (is_serving(owner) || is_zombie) && has_sent && (fact == SENT || is_sent || self.delayed_facts & cause != 0)
    }

    /// Whether the audited shard was rolled back, and the contract says that it must not be confirmed now.
    fn has_binding_evidence(&self, has_intact_shard: bool) -> bool {
        use WitnessShard::*;
        let Some((ledgers, lost_facts)) = self.lost_history else { return false };
        let [audited, stalled, intact] = ledgers;
        let has_silently_old_disk = self.replicas.iter().any(|disk| disk.condition.may_lose_entries_silently());
        let surviving_facts = self.merge_logs();
        let is_sole_witness = self.has_lost_disk && !has_intact_shard;
        let known_facts = if has_silently_old_disk && !is_sole_witness { 0 } else { stalled & surviving_facts };
        // The stalled shard was rolled back too, and only its rollback has left evidence.
        let has_indirect_evidence = self.get_counterpart(Stalled) == Some(Intact)
            && self.missing_replica.is_some()
            && is_contradiction(surviving_facts, intact);
        self.contradicts(Intact, intact, audited & !lost_facts)
            || self.contradicts(Stalled, known_facts, audited & !lost_facts)
            || has_indirect_evidence
    }
}

impl StalledWitnessModel {
    fn has_defect(&self, defect: StalledWitnessDefect) -> bool {
        self.defect == Some(defect)
    }

    fn has_move(&self) -> bool {
        self.configuration_max > 0
    }

    fn count_replicas(&self) -> usize {
        REPLICA_COUNT - usize::from(!self.has_move())
    }

    /// Rules 1, 2, 4 and 9.
    fn ask_replica(&self, cluster: &mut StalledWitnessCluster, index: usize) -> Option<()> {
        use StalledWitnessDefect::*;
        let (Phase::Auditing(mut audit), replica) = (cluster.phase, cluster.replicas[index]) else { return None };
        let evidence = if self.has_defect(OnlyAppliedEntries) { 0 } else { replica.logged };
        if cluster.contradicts(WitnessShard::Stalled, evidence, cluster.get_ledger(WitnessShard::Audited)) {
            cluster.phase = Phase::Contradicted;
            return Some(());
        }
        let is_trusted = replica.condition.appears_intact() && (replica.has_verdict || self.has_defect(NoOwnVerdict));
        ((is_trusted || self.has_defect(DiskCounts(replica.condition))) && !self.has_defect(OnlyLeaderAnswers))
            .then_some(())?;
        let counterpart = cluster.get_counterpart(WitnessShard::Stalled);
        audit.has_consistent_replica |= self.has_defect(NoBarrier)
            || counterpart.is_none_or(|shard| !is_contradiction(replica.logged, cluster.get_ledger(shard)));
        audit.senders |= 1 << index;
        audit.configuration = audit.configuration.max(replica.configuration);
        cluster.phase = Phase::Auditing(audit);
        Some(())
    }

    /// A leader answers once it has applied its log, and fences the messages that are still on their way.
    fn ask_leader(&self, cluster: &mut StalledWitnessCluster) -> Option<()> {
        use StalledWitnessDefect::*;
        let (ledger, evidence) = (cluster.get_ledger(WitnessShard::Audited), cluster.get_ledger(WitnessShard::Stalled));
        let (compared_ledger, next_phase) = match cluster.phase {
            Phase::Auditing(audit) => (ledger, Phase::Auditing(Audit { has_leader_answer: true, ..audit })),
            Phase::Deferring(_) if self.has_defect(ComparesCurrentLedger) => (ledger, Phase::Serving),
            Phase::Deferring(logged_ledger) => (logged_ledger, Phase::Serving),
            _ => return None,
        };
        let lacks_watermark = cluster.watermark_holder.is_some()
            && !cluster.is_watermark_superseded
            && !(next_phase == Phase::Serving && self.has_defect(NoSecondWatermarkCheck));
        let is_contradicted = lacks_watermark || cluster.contradicts(WitnessShard::Stalled, evidence, compared_ledger);
        let is_fenced = next_phase != Phase::Serving || !self.has_defect(NoFence);
        if is_fenced && cluster.transfer.contains(&WitnessShard::Stalled) {
            cluster.delayed_facts = 0;
        }
        cluster.replicas.iter_mut().for_each(|replica| replica.logged &= evidence);
        cluster.phase = if is_contradicted { Phase::Contradicted } else { next_phase };
        Some(())
    }

    /// Rules 3, 5 and 6.
    fn confirm_shard(&self, cluster: &mut StalledWitnessCluster) -> Option<()> {
        use StalledWitnessDefect::*;
        let Phase::Auditing(audit) = cluster.phase else { return None };
        let voters = match audit.configuration {
            1 | 2 if !self.has_defect(IgnoresMove) => VOTER_SETS[0] | VOTER_SETS[1],
            3 => VOTER_SETS[1],
            _ => VOTER_SETS[0],
        };
        let has_replica_answers = audit.has_consistent_replica
            && (voters & !audit.senders).count_ones() <= 1 + u32::from(self.has_defect(OneAnswer));
        let has_known_damage = cluster
            .replicas
            .iter()
            .any(|replica| !matches!(replica.condition, DiskCondition::Intact | DiskCondition::SilentlyOld));
        let has_intact_witness = audit.has_intact_answer
            || (audit.has_leader_answer && !has_known_damage)
            || self.has_defect(CountsAsIntactWitness);
        let is_complete = (has_replica_answers || audit.has_leader_answer)
            && audit.has_intact_answer == self.has_intact_shard
            && (has_intact_witness || !cluster.has_lost_disk);
        is_complete.then_some(())?;
        if cluster.watermark_holder == Some(WatermarkHolder::AnsweringNode) {
            cluster.phase = Phase::Contradicted;
            return Some(());
        }
        cluster.has_confirmed_against_evidence = cluster.has_binding_evidence(self.has_intact_shard);
        cluster.phase = match audit.has_leader_answer || self.has_defect(NoDeferredComparison) {
            true => Phase::Serving,
            false => Phase::Deferring(cluster.get_ledger(WitnessShard::Audited)),
        };
        Some(())
    }

    fn list_log_actions(&self, cluster: &StalledWitnessCluster, actions: &mut Vec<StalledWitnessAction>) {
        use StalledWitnessAction::*;
        let is_before_cut = cluster.phase == Phase::BeforePowerCut;
        let may_log =
            |fact, is_zombie| cluster.may_log(fact, is_zombie, self.has_defect(StalledWitnessDefect::OffersPass));
        for fact in [SENT, CONSUMED, ACKNOWLEDGED] {
            let owner = cluster.get_owner(fact);
            if owner != WitnessShard::Stalled || !is_before_cut {
                // The next leader of the stalled shard may commit what any of its disks has.
                let is_logged = cluster.merge_logs() & fact != 0;
                let is_inherited = is_logged && cluster.missing_replica.is_none();
                actions.extend((may_log(fact, false) || is_inherited).then_some(Commit(fact)));
                let zombie = cluster.missing_replica.filter(|_| owner == WitnessShard::Stalled && may_log(fact, true));
                actions.extend(zombie.map(|replica| Log { replica, fact }));
                continue;
            }
            actions.extend(cluster.is_quorum(|replica| replica.logged & fact != 0).then_some(Commit(fact)));
            for replica in 0..self.count_replicas() {
                actions.extend(may_log(fact, false).then_some(Log { replica, fact }));
            }
        }
        if is_before_cut {
            actions.extend((0..self.count_replicas()).map(ReplicateConfiguration));
            let may_advance = cluster.configuration < self.configuration_max && cluster.is_quorum(|_| true);
            actions.extend(may_advance.then_some(AdvanceMove));
        }
    }
}

impl Model for StalledWitnessModel {
    type State = StalledWitnessCluster;
    type Action = StalledWitnessAction;

    fn init_states(&self) -> Vec<StalledWitnessCluster> {
        use WitnessShard::*;
        let pairs = [[Audited, Stalled], [Audited, Intact], [Stalled, Intact]];
        let pairs = pairs.into_iter().filter(|pair| self.has_intact_shard || !pair.contains(&Intact));
        let create_cluster = |transfer| StalledWitnessCluster {
            transfer,
            ledgers: [0; 3],
            replicas: [Replica { has_verdict: true, ..Replica::default() }; REPLICA_COUNT],
            configuration: 0,
            may_damage_disks: false,
            phase: Phase::BeforePowerCut,
            missing_replica: None,
            is_stalled_shard_marked: false,
            watermark_holder: None,
            is_watermark_superseded: false,
            has_lost_disk: false,
            delayed_facts: 0,
            lost_history: None,
            tainted_facts: 0,
            has_confirmed_against_evidence: false,
        };
        pairs.flat_map(|[first, second]| [[first, second], [second, first]]).map(create_cluster).collect()
    }

    fn actions(&self, cluster: &StalledWitnessCluster, actions: &mut Vec<StalledWitnessAction>) {
        use DiskCondition::*;
        use StalledWitnessAction::*;
        self.list_log_actions(cluster, actions);
        if cluster.phase == Phase::BeforePowerCut {
            let ledger = cluster.get_ledger(WitnessShard::Audited);
            // Replicas are interchangeable unless they move.
            for missing_replica in (1..self.count_replicas()).filter(|&index| self.has_move() || index == 2) {
                for lost_facts in [None, Some(0), Some(ledger & ACKNOWLEDGED), Some(ledger)] {
                    let cut_power = |has_lost_disk, watermark_holder| CutPower {
                        missing_replica,
                        lost_facts,
                        has_lost_disk,
                        watermark_holder,
                    };
                    actions.push(cut_power(false, None));
                    actions.extend((self.damaged_disk_count_max > 0).then(|| cut_power(true, None)));
                    // A watermark matters only if no transfer is evidence.
                    let holders = [WatermarkHolder::AnsweringNode, WatermarkHolder::MissingNode];
                    let holders = holders.into_iter().filter(|_| lost_facts == Some(0));
                    actions.extend(holders.map(|holder| cut_power(false, Some(holder))));
                }
            }
            return;
        }
        actions.extend(self.has_intact_shard.then_some(AskIntactShard));
        actions.push(Confirm);
        actions.extend(cluster.watermark_holder.map(|_| SupersedeWatermarks));
        let Some(missing_replica) = cluster.missing_replica else {
            return actions.extend([AskLeader, ConfirmStalledShard]);
        };
        actions.push(ResumeStalledShard);
        actions.extend(
            (0..self.count_replicas())
                .filter(|&index| index != missing_replica)
                .flat_map(|index| [CheckDisk(index), AskReplica(index)]),
        );
        if cluster.may_damage_disks && cluster.count_damaged_disks() < self.damaged_disk_count_max {
            let conditions =
                [Blank, Old, Replaced, Uncertain].into_iter().chain(cluster.lost_history.map(|_| SilentlyOld));
            for condition in conditions {
                let replicas = (0..self.count_replicas()).filter(|&index| cluster.replicas[index].condition == Intact);
                let losses = [DiskLoss::Everything, DiskLoss::LastFact, DiskLoss::Configurations];
                let losses = &losses[..if condition == Blank { 1 } else { losses.len() }];
                actions.extend(
                    replicas.flat_map(|index| losses.iter().map(move |&loss| DamageDisk(index, condition, loss))),
                );
            }
        }
    }

    fn next_state(&self, previous: &Self::State, action: StalledWitnessAction) -> Option<StalledWitnessCluster> {
        use StalledWitnessAction::*;
        use WitnessShard::{Audited, Intact, Stalled};
        let mut cluster = *previous;
        match action {
            Commit(fact) => {
                let is_new = previous.get_ledger(previous.get_owner(fact)) & fact == 0;
                let is_inherited = previous.merge_logs() & fact != 0;
                if is_new && !is_inherited && previous.delayed_facts << 1 & fact == 0 {
                    cluster.tainted_facts &= !fact;
                }
                cluster.ledgers[previous.get_owner(fact) as usize] |= fact;
            }
            // An entry follows all earlier commits in the log.
            Log { replica, fact } => cluster.replicas[replica].logged |= fact | previous.get_ledger(Stalled),
            ReplicateConfiguration(index) => {
                let replica = &mut cluster.replicas[index];
                (replica.configuration < previous.configuration).then_some(())?;
                replica.configuration = previous.configuration;
                replica.logged |= previous.get_ledger(Stalled);
            }
            AdvanceMove => cluster.configuration += 1,
            CutPower { missing_replica, lost_facts, has_lost_disk, watermark_holder } => {
                (cluster.is_stalled_shard_marked, cluster.watermark_holder) = (true, watermark_holder);
                (cluster.missing_replica, cluster.has_lost_disk) = (Some(missing_replica), has_lost_disk);
                cluster.phase = Phase::Auditing(Audit::default());
                cluster.lost_history = lost_facts.map(|facts| (previous.ledgers, facts));
                cluster.delayed_facts = lost_facts.unwrap_or(0);
                cluster.ledgers[Audited as usize] &= !cluster.delayed_facts;
                cluster.tainted_facts = (cluster.delayed_facts & (SENT | CONSUMED)) << 1;
            }
            DamageDisk(index, condition, loss) => {
                let Replica { logged, configuration, .. } = previous.replicas[index];
                let (logged, configuration) = match loss {
                    DiskLoss::Everything => (0, 0),
                    DiskLoss::LastFact => (logged & !(1 << logged.checked_ilog2()?), configuration),
                    DiskLoss::Configurations => (logged, 0),
                };
                cluster.replicas[index] =
                    Replica { logged, configuration, condition, has_verdict: condition != DiskCondition::Replaced };
            }
            CheckDisk(index) => {
                let replica = &mut cluster.replicas[index];
                (replica.condition == DiskCondition::Replaced).then_some(())?;
                (replica.condition, replica.has_verdict) = (DiskCondition::Old, true);
            }
            AskReplica(index) => self.ask_replica(&mut cluster, index)?,
            AskIntactShard => {
                let Phase::Auditing(audit) = previous.phase else { return None };
                cluster.phase =
                    match previous.contradicts(Intact, previous.get_ledger(Intact), previous.get_ledger(Audited)) {
                        true => Phase::Contradicted,
                        false => Phase::Auditing(Audit { has_intact_answer: true, ..audit }),
                    };
                if previous.transfer.contains(&Intact) {
                    cluster.delayed_facts = 0;
                }
            }
            AskLeader => self.ask_leader(&mut cluster)?,
            Confirm => self.confirm_shard(&mut cluster)?,
            ConfirmStalledShard => {
                let is_consistent = match previous.phase {
                    Phase::Auditing(audit) => audit.has_leader_answer,
                    Phase::Deferring(_) => self.has_defect(StalledWitnessDefect::ConsistentWhileDeferring),
                    phase => phase == Phase::Serving,
                };
                is_consistent.then_some(())?;
                cluster.is_stalled_shard_marked = false;
            }
            SupersedeWatermarks => {
                let is_early = self.has_defect(StalledWitnessDefect::EarlySupersession) && previous.is_confirmed();
                (previous.phase == Phase::Serving || is_early).then_some(())?;
                cluster.is_watermark_superseded = true;
            }
            ResumeStalledShard => {
                cluster.missing_replica = None;
                cluster.ledgers[Stalled as usize] &= previous.merge_logs();
            }
        }
        // Once no replica answers any more, only the union of their logs matters.
        let may_answer = matches!(cluster.phase, Phase::Auditing(_)) && cluster.missing_replica.is_some();
        if cluster.phase != Phase::BeforePowerCut && !may_answer {
            let logged = cluster.merge_logs();
            cluster.replicas = cluster.replicas.map(|replica| Replica { logged, configuration: 0, ..replica });
        }
        cluster.may_damage_disks = matches!(action, CutPower { .. } | DamageDisk(..));
        Some(cluster)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        type Cluster = StalledWitnessCluster;
        fn has_stalled_evidence(cluster: &Cluster) -> bool {
            cluster.get_ledger(WitnessShard::Stalled) & cluster.tainted_facts & !SENT != 0
                && cluster.get_counterpart(WitnessShard::Audited) == Some(WitnessShard::Stalled)
        }
        vec![
            Property::always(EVIDENCE_PREVENTS_CONFIRMATION, |_, cluster: &Cluster| {
                !cluster.has_confirmed_against_evidence
            }),
            Property::always(CONTRADICTED_SHARD_EXCHANGES_NOTHING, |_, cluster: &Cluster| {
                cluster.phase != Phase::Serving || !has_stalled_evidence(cluster)
            }),
            Property::always(WATERMARKS_STALL_THE_SHARD, |_, cluster: &Cluster| match cluster.watermark_holder {
                Some(WatermarkHolder::AnsweringNode) => !cluster.is_confirmed(),
                Some(WatermarkHolder::MissingNode) => cluster.phase != Phase::Serving,
                None => true,
            }),
            Property::always(LOST_TRANSFER_DOES_NOT_RUN, |_, cluster: &Cluster| {
                cluster.is_stalled_shard_marked || !has_stalled_evidence(cluster)
            }),
            Property::always(CURRENT_SHARD_IS_NOT_CONTRADICTED, |_, cluster: &Cluster| {
                cluster.phase != Phase::Contradicted || cluster.lost_history.is_some()
            }),
            Property::sometimes("an uncommitted entry contradicts the shard", |_, cluster: &Cluster| {
                let has_commit = cluster.ledgers[1..].iter().any(|&ledger| ledger & !SENT != 0);
                cluster.phase == Phase::Contradicted && !has_commit
            }),
            Property::sometimes(
                "only the missing disk has the committed evidence",
                |model: &Self, cluster: &Cluster| {
                    let is_deferring =
                        matches!(cluster.phase, Phase::Deferring(_)) && cluster.missing_replica.is_some();
                    model.damaged_disk_count_max == 0 || (is_deferring && has_stalled_evidence(cluster))
                },
            ),
            Property::sometimes("a shard is confirmed during the witness's move", |model: &Self, cluster: &Cluster| {
                !model.has_move() || (matches!(cluster.phase, Phase::Deferring(_)) && cluster.configuration == 1)
            }),
        ]
    }
}

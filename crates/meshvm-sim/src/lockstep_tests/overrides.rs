//! A crash at one exact point of an operator's override.

use meshvm_core::FatalError;
use meshvm_protocol::{
    BackupId, CatalogRequest, CatalogResponse, ClusterRequest, Incarnation, JobRequest, JobResponse, NodeState,
    OperationRequest, OperationResponse, ProgramIdentity, RecoveryLineage, RecoveryStep, RestorePhase, RestoreRequest,
    RestoreRun, RetryClaim, ShardOverride, SubmissionKey, SubmissionOpening, SubmissionRequest,
};
use rand::SeedableRng;
use rand::rngs::SmallRng;

use super::requests::JOB;
use super::*;

const RECORD_COUNT: usize = 3;

impl Cluster {
    fn get_first_node(&self) -> &Node {
        self.members[0].node.as_ref().unwrap()
    }

    fn get_log_incarnation(&self, shard: ShardId) -> Incarnation {
        let state = self.get_first_node().get_recovery_state().unwrap();
        let (_, last_index) = state.replicas.iter().find(|replica| replica.shard == shard).unwrap().last_entry;
        Incarnation::from_number(last_index)
    }

    pub(super) fn write_pending_checkpoint(&mut self, id: NodeId) {
        let Member { disk, unwritten_checkpoint, .. } = self.get_member(id);
        if let Some(checkpoint) = unwritten_checkpoint.take() {
            disk.write_checkpoint(&checkpoint).unwrap();
            let store = disk.view_store();
            self.pass_input(id, Input::CheckpointWritten(store));
        }
    }

    /// Returns the checkpoint that makes the override of `shard` on `FIRST_LEADER` durable.
    fn override_shard(&mut self, shard: ShardId) -> Checkpoint {
        let voters = [FIRST_LEADER, CANDIDATE, VOTER];
        let mut lineage = RecoveryLineage::default();
        lineage.add_recovery(self.now);
        let boot_id = self.get_first_node().get_recovery_state().unwrap().boot_id;
        let (founding, salvageable_entry) = (FoundingId(1), Default::default());
        let request = ShardOverride { boot_id, shard, founding, lineage, voters, map_version: 0, salvageable_entry };
        let id = RequestId(self.now.as_millis() as u64);
        self.pass_input(FIRST_LEADER, Input::Request { id, request: Request::OverrideShard(request) });
        self.run_until(|cluster| cluster.members[0].unwritten_checkpoint.is_some(), |_, _, _| false);
        self.members[0].unwritten_checkpoint.take().unwrap()
    }
}

/// No log has the applied entry of an overridden shard, so its records must not be stored without the rest.
#[test]
fn crash_during_the_checkpoint_of_an_override_keeps_the_previous_replica() {
    for (crash_seed, expected) in (0..8).map(|seed| (Some(seed), Incarnation(0))).chain([(None, Incarnation(1))]) {
        let mut cluster = Cluster::elect_first_leader();
        let (shard, disk) = (cluster.get_first_node().map().locate_partition("p"), cluster.members[0].disk.clone());
        disk.write_checkpoint(&cluster.override_shard(ShardId::METADATA)).unwrap();
        cluster.pass_input(FIRST_LEADER, Input::CheckpointWritten(disk.view_store()));
        (0..RECORD_COUNT).for_each(|index| cluster.import_record("p", &index.to_string(), 1));
        cluster.run_for(Duration::from_secs(1), |_, _, _| true);

        let checkpoint = cluster.override_shard(shard);
        match crash_seed.map(SmallRng::seed_from_u64) {
            Some(mut random) => {
                disk.interrupt_store_work(Some(&checkpoint), &mut random);
                disk.get_record_directory().lose_power(&mut random);
            }
            None => disk.write_checkpoint(&checkpoint).unwrap(),
        }
        cluster.start_node(FIRST_LEADER);
        assert_eq!(cluster.get_log_incarnation(shard), expected, "crash_seed is {crash_seed:?}");
    }
}

/// Returns a cluster that has completed its first recovery, which has overridden `shard`.
pub(super) fn recover_shard(shard: ShardId) -> Cluster {
    let mut cluster = Cluster::initialize(3, Config::default());
    cluster.members[0].unwritten_checkpoint = Some(cluster.override_shard(shard));
    for _ in 0..STEP_COUNT_MAX {
        [FIRST_LEADER, CANDIDATE, VOTER].into_iter().for_each(|id| cluster.write_pending_checkpoint(id));
        cluster.step_nodes(|_, _, _| true);
    }
    for shard in [1, 2, 3, 0].map(ShardId) {
        cluster.call_shard(
            shard,
            ShardRequest::Cluster(ClusterRequest::Recover {
                incarnation: Incarnation(1),
                step: RecoveryStep::DropLocks,
            }),
        );
    }
    cluster.run_for(Duration::from_secs(2), |_, _, _| true);
    cluster
}

/// The retry of a job that precedes this incarnation needs `--repeat-writes`.
#[test]
fn only_an_override_of_the_metadata_shard_advances_the_intact_incarnation() {
    for (shard, expected) in [(ShardId(1), Incarnation(0)), (ShardId::METADATA, Incarnation(1))] {
        let response = recover_shard(shard)
            .call_shard(ShardId::METADATA, ShardRequest::Catalog(CatalogRequest::GetIntactIncarnation));
        assert_eq!(response, Response::Catalog(CatalogResponse::Incarnation(expected)), "shard {shard} is overridden");
    }
}

#[test]
fn only_an_override_of_the_metadata_shard_voids_an_earlier_retry_claim() {
    for (shard, is_accepted) in [(ShardId(1), true), (ShardId::METADATA, false)] {
        let mut cluster = recover_shard(shard);
        let launch = cluster.build_launch(ShardId(1), "def main(_):\n    pass\n", &0.into());
        let ShardRequest::Jobs(JobRequest::Launch { definition: Some(definition), .. }) = launch else {
            unreachable!()
        };
        let request = ShardRequest::Catalog(CatalogRequest::CreateJob {
            name: "job".to_owned(),
            definition: definition.clone(),
            created_at_ms: 0,
        });
        cluster.call_shard(ShardId::METADATA, request);
        let opening = SubmissionOpening {
            definition,
            is_job_empty: false,
            are_ids_launched: false,
            program: ProgramIdentity { file_name: None, code_hash: 1, hash_version: ProgramIdentity::HASH_VERSION },
            created_at_ms: 0,
            key: SubmissionKey(0),
            partition_prefix: None,
            lacks_partitions: false,
            is_colocated: false,
            single_input_hash: None,
            first_upload: None,
            claim: None,
            source: None,
            submitter: None,
            input_job: None,
            retry_claim: Some(RetryClaim {
                job_name: "job".to_owned(),
                earlier_retry_count: 0,
                replaced_counts: None,
                has_partial_writes: false,
                incarnation: Incarnation(0),
            }),
        };
        let request = SubmissionRequest::Open(opening.into());
        let response = cluster.call_shard(
            ShardId::METADATA,
            ShardRequest::Catalog(CatalogRequest::Submission { job_name: "retry".to_owned(), request }),
        );
        assert_eq!(!matches!(response, Response::Error(_)), is_accepted, "{response:?}");
    }
}

/// A recovery compares this number with the last job of the catalog.
#[test]
fn data_shard_reports_the_last_job_of_a_restored_backup() {
    let mut cluster = Cluster::elect_first_leader();
    let run = RestoreRun { number: 1, ..Default::default() };
    for request in [RestoreRequest::Advance(run, RestorePhase::Loading), RestoreRequest::RecordLastJob(JOB)] {
        assert_eq!(
            cluster.call_shard(ShardId(1), ShardRequest::Operations(OperationRequest::Restore(BackupId(1), request))),
            Response::Done
        );
    }
    let request = ShardRequest::Operations(OperationRequest::Restore(BackupId(1), RestoreRequest::GetStatus));
    let response = cluster.call_shard(ShardId(1), request);
    assert!(
        matches!(&response, Response::Operations(OperationResponse::RestoreStatus(status)) if status.last_job == Some(JOB)),
        "{response:?}"
    );
}

/// The disk is that of the instant before the result left its node.
fn check_result_survives_override(cluster: &mut Cluster, shard: ShardId) {
    let launch = cluster.build_launch(shard, "def main(value):\n    return value\n", &1.into());
    assert!(matches!(cluster.call_shard(shard, launch), Response::Jobs(JobResponse::Launched { .. })));
    let (id, request) = (RequestId(2), ShardRequest::Jobs(JobRequest::ReadResults { job: JOB, first_index: 0 }));
    let leader = cluster.find_leader(shard).unwrap();
    cluster.pass_input(leader, Input::Request { id, request: Request::Shard(shard, request.clone()) });
    let mut images = cluster.copy_disks();
    for _ in 0..STEP_COUNT_MAX {
        if !cluster.responses.contains_key(&id) {
            images = cluster.copy_disks();
            cluster.step_nodes(|_, _, _| true);
        }
    }
    let extract_results = |response| match response {
        Response::Jobs(JobResponse::Results(results, _)) => Ok(results),
        response => Err(format!("{response:?}")),
    };
    let expected = extract_results(cluster.responses[&id].clone()).unwrap();

    cluster.restart_from_copy(FIRST_LEADER, &images);
    cluster.members[0].unwritten_checkpoint = Some(cluster.override_shard(shard));
    for _ in 0..STEP_COUNT_MAX {
        [FIRST_LEADER, CANDIDATE].into_iter().for_each(|id| cluster.write_pending_checkpoint(id));
        cluster.step_nodes(|_, _, _| true);
    }
    assert_eq!(
        extract_results(cluster.call_shard(shard, request)),
        Ok(expected),
        "the result of node {leader} is lost"
    );
}

#[test]
fn override_keeps_a_result_that_a_client_has_received() {
    for is_leader in [false, true] {
        let mut cluster = Cluster::initialize(3, Config::default());
        let mut shards = (1..=3).map(ShardId);
        let shard = shards
            .find(|&shard| cluster.find_leader(shard) == Some(if is_leader { FIRST_LEADER } else { CANDIDATE }))
            .unwrap();
        cluster.get_member(VOTER).node = None;
        check_result_survives_override(&mut cluster, shard);
    }
}

/// Launches the program at times around the promotion of the joiner.
fn override_during_move(leaving_voter: NodeId) {
    for step_count in (0..48).step_by(3) {
        let (mut cluster, shard) = (Cluster::elect_first_leader(), ShardId(1));
        assert_eq!(cluster.find_leader(shard), Some(CANDIDATE));
        cluster.add_joiner();
        let paused_node = cluster.get_member(JOINER).node.take();
        cluster.run_for(Duration::from_millis(200), |_, _, _| true);
        cluster.request_change(MembershipChange::SetState(leaving_voter, NodeState::Draining));
        cluster.run_for(Duration::from_millis(200), |_, _, _| true);
        cluster.responses.clear();
        cluster.get_member(JOINER).node = paused_node;
        let has_joiner_entries = |cluster: &Cluster| {
            let state = cluster.members[3].node.as_ref().unwrap().get_recovery_state().unwrap();
            state.replicas.iter().any(|replica| replica.shard == shard && replica.last_entry.1 > 0)
        };
        let deadline = cluster.now + Duration::from_secs(60);
        while !has_joiner_entries(&cluster) {
            assert!(cluster.now < deadline, "the joiner has no entry");
            cluster.step_nodes(|_, _, _| true);
            cluster.write_checkpoints(&[FIRST_LEADER, CANDIDATE, VOTER, JOINER]);
        }
        (0..step_count).for_each(|_| cluster.step_nodes(|_, _, _| true));
        println!("step_count is {step_count}");
        check_result_survives_override(&mut cluster, shard);
    }
}

#[test]
fn override_keeps_a_result_while_a_third_voter_leaves() {
    override_during_move(VOTER);
}

#[test]
fn override_keeps_a_result_while_the_leader_leaves() {
    override_during_move(CANDIDATE);
}

/// The move cannot end while `VOTER` is silent, and every commit needs the voter that leaves.
#[test]
fn override_keeps_a_result_on_the_voter_that_leaves() {
    let (mut cluster, shard) = (Cluster::elect_first_leader(), ShardId(1));
    cluster.add_joiner();
    let paused_node = cluster.get_member(JOINER).node.take();
    cluster.run_for(Duration::from_millis(200), |_, _, _| true);
    cluster.request_change(MembershipChange::SetState(FIRST_LEADER, NodeState::Draining));
    cluster.run_for(Duration::from_millis(200), |_, _, _| true);
    cluster.get_member(VOTER).node = None;
    cluster.run_for(Duration::from_secs(1), |_, _, _| true);
    cluster.responses.clear();
    cluster.get_member(JOINER).node = paused_node;
    for _ in 0..STEP_COUNT_MAX {
        cluster.step_nodes(|_, _, _| true);
        cluster.write_checkpoints(&[FIRST_LEADER, CANDIDATE, JOINER]);
    }
    let configuration = cluster.get_first_node().map().get_replica_set(shard).configuration;
    assert_eq!(configuration.get_leaving_voter(), Some(FIRST_LEADER));
    check_result_survives_override(&mut cluster, shard);
}

#[test]
fn of_two_unrelated_recoveries_only_the_earlier_one_gives_up_its_disk() {
    let mut clusters = [1, 2].map(|seconds| {
        let mut cluster = Cluster::elect_first_leader();
        cluster.run_for(Duration::from_secs(seconds), |_, _, _| true);
        cluster.members[0].unwritten_checkpoint = Some(cluster.override_shard(ShardId(1)));
        cluster.write_pending_checkpoint(FIRST_LEADER);
        cluster.run_for(Duration::from_secs(1), |_, _, _| true);
        cluster.start_node(FIRST_LEADER);
        cluster
    });
    let results = [0, 1].map(|index| {
        let message = clusters[1 - index].last_batches[&(CANDIDATE, FIRST_LEADER)].clone();
        let (now, node) = (Timestamp(clusters[index].now), clusters[index].members[0].node.as_mut().unwrap());
        node.handle(now, Input::Message { sender: CANDIDATE, message })
    });
    assert!(matches!(results, [Err(FatalError::Damaged(_)), Ok(())]), "{results:?}");
}

/// Over an older store, the entries that follow a snapshot would leave a gap, or continue a log that it has replaced.
#[test]
fn store_from_before_a_snapshot_is_reported_as_damage() {
    for has_later_entries in [true, false] {
        let mut cluster = Cluster::elect_first_leader();
        let disk = cluster.members[0].disk.clone();
        let old_store = disk.view_store();
        disk.write_checkpoint(&cluster.override_shard(ShardId(1))).unwrap();
        // A real log discards only whole segments.
        let (earlier_records, log_end) = (disk.list_records(0).unwrap(), disk.end());
        cluster.pass_input(FIRST_LEADER, Input::CheckpointWritten(disk.view_store()));
        cluster.run_for(Duration::from_secs(2), |_, _, _| has_later_entries);

        let identity = Identity { node: FIRST_LEADER, boot_id: 9, map: cluster.build_map() };
        let mut startup = Startup::new(identity, Config::default(), old_store).unwrap();
        let mut records = earlier_records.into_iter().chain(disk.list_records(log_end).unwrap());
        let result = records.try_for_each(|(position, record)| startup.replay_record(position, record));
        assert!(matches!(result, Err(FatalError::Damaged(_))), "{result:?} with has_later_entries={has_later_entries}");
    }
}

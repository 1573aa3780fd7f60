//! Requests about persisted operations that arrive late, or in an order that random faults rarely give.

use meshvm_protocol::{
    BackupId, CUT_START_TIMEOUT_MAX, CUT_TIMEOUT_MAX, CatalogEntry, ControlRequest, CoordinatorId, CoordinatorRequest,
    CutRequest, CutScope, CutSettings, ErrorKind, InstallationPart, Operation, OperationDefinition, OperationError,
    OperationKind, OperationRequest, OperationResponse, OperationState, PartContent, RecordRequest, RequestError,
    RestorePhase, RestoreRequest, RestoreRun, RestoreScope, TaskOutput,
};

use super::lost_disks::recover_cluster;
use super::*;

const STEP: &str = "step";

impl Cluster {
    fn send_control_request(&mut self, request: ControlRequest) -> Response {
        self.call_shard(ShardId::METADATA, ShardRequest::Operations(OperationRequest::Control(request)))
    }

    fn coordinate(&mut self, id: &CoordinatorId, request: CoordinatorRequest) -> Response {
        self.call_shard(ShardId::METADATA, ShardRequest::Operations(OperationRequest::Coordinate(id.clone(), request)))
    }

    /// Returns the id of its first coordinator.
    fn start_operation(&mut self, id: &str) -> CoordinatorId {
        get_coordinator(self.request_start(id, OperationKind::Export))
    }

    fn request_start(&mut self, id: &str, kind: OperationKind) -> Response {
        let definition = OperationDefinition { kind, url: None, plan: String::new() };
        self.send_control_request(ControlRequest::Start { id: id.to_owned(), nonce: 1, definition })
    }

    fn send_restore_request(&mut self, shard: ShardId, request: RestoreRequest) -> Response {
        self.call_shard(shard, ShardRequest::Operations(OperationRequest::Restore(BackupId(1), request)))
    }

    fn begin_restore(&mut self, shard: ShardId) -> Response {
        let run = RestoreRun { number: 1, scope: RestoreScope::RecordsAndJobs };
        self.send_restore_request(shard, RestoreRequest::Advance(run, RestorePhase::Loading))
    }

    fn count_outputs(&mut self, id: &CoordinatorId) -> usize {
        match self.coordinate(id, CoordinatorRequest::ReadOutputs { step: STEP.to_owned(), first_index: 0 }) {
            Response::Operations(OperationResponse::StepOutputs(outputs)) => outputs.len(),
            response => panic!("{response:?}"),
        }
    }
}

#[track_caller]
fn get_operation(response: Response) -> Operation {
    let Response::Operations(OperationResponse::Operation(operation)) = response else { panic!("{response:?}") };
    *operation
}

#[track_caller]
fn get_coordinator(response: Response) -> CoordinatorId {
    let operation = get_operation(response);
    CoordinatorId { operation_id: operation.id, epoch: operation.start_epoch }
}

#[track_caller]
fn assert_conflict(response: Response) {
    assert!(matches!(response, Response::Error(RequestError::OperationConflict(_))), "{response:?}");
}

fn record_outputs(indexes: std::ops::Range<u32>, value: &'static str) -> CoordinatorRequest {
    let outputs =
        indexes.map(|index| (index, TaskOutput { counts: Default::default(), value: value.into() })).collect();
    CoordinatorRequest::RecordOutputs { step: STEP.to_owned(), outputs, progress: None }
}

#[test]
fn coordinator_of_another_epoch_is_refused() {
    let mut cluster = Cluster::elect_first_leader();
    let coordinator = cluster.start_operation("a");
    cluster.get_member(FIRST_LEADER).node = None;
    cluster.run_for(Duration::from_secs(5), |_, _, _| true);
    let error = OperationError { kind: ErrorKind::Permanent, message: "late".to_owned(), refusal: None };
    assert_conflict(cluster.coordinate(&coordinator, CoordinatorRequest::Fail(error)));
    assert_eq!(
        get_operation(cluster.send_control_request(ControlRequest::Get("a".to_owned()))).state,
        OperationState::Running
    );
}

#[test]
fn step_keeps_its_first_output() {
    let mut cluster = Cluster::elect_first_leader();
    let coordinator = cluster.start_operation("a");
    (0..2).for_each(|_| drop(get_operation(cluster.coordinate(&coordinator, record_outputs(1..2, "first")))));
    assert_conflict(cluster.coordinate(&coordinator, record_outputs(0..2, "second")));
    assert_eq!(cluster.count_outputs(&coordinator), 1);
}

#[test]
fn cancellation_and_commit_exclude_each_other() {
    let mut cluster = Cluster::elect_first_leader();
    let [committed, cancelled] = ["committed", "cancelled"].map(|id| cluster.start_operation(id));
    let cancel = |id: &str| ControlRequest::Cancel(id.to_owned(), OperationKind::Export);
    assert!(get_operation(cluster.coordinate(&committed, CoordinatorRequest::Commit)).is_committed);
    assert_conflict(cluster.send_control_request(cancel("committed")));

    // The kind in the request has determined the role.
    let response =
        cluster.send_control_request(ControlRequest::Cancel("cancelled".to_owned(), OperationKind::BackupList));
    assert!(matches!(response, Response::Error(RequestError::Invalid(_))), "{response:?}");
    let expected = get_operation(cluster.send_control_request(cancel("cancelled")));
    for request in [CoordinatorRequest::Commit, CoordinatorRequest::Succeed("{}".to_owned())] {
        assert_eq!(get_operation(cluster.coordinate(&cancelled, request)), expected);
    }
}

#[test]
fn ended_operation_keeps_no_output_and_needs_no_coordinator() {
    let mut cluster = Cluster::elect_first_leader();
    let coordinator = cluster.start_operation("a");
    cluster.coordinate(&coordinator, record_outputs(0..5000, ""));
    cluster.coordinate(&coordinator, CoordinatorRequest::Succeed("{}".to_owned()));
    get_operation(cluster.coordinate(&coordinator, CoordinatorRequest::Purge));
    assert_eq!(cluster.coordinate(&coordinator, CoordinatorRequest::Purge), Response::Done);
    cluster.coordinate(&coordinator, record_outputs(0..1, "late"));
    assert_eq!(cluster.count_outputs(&coordinator), 0);
    let expected = Response::Operations(OperationResponse::Operations(Vec::new()));
    assert_eq!(cluster.send_control_request(ControlRequest::ListActive), expected);
}

#[test]
fn late_copy_does_not_add_a_removed_location() {
    let mut cluster = Cluster::elect_first_leader();
    let change =
        |version, url: &str| ControlRequest::ChangeLocation { version, name: "lake".to_owned(), url: url.parse().ok() };
    for (request, expected_count) in [(change(0, "s3://bucket"), 1), (change(1, ""), 0), (change(0, "s3://bucket"), 0)]
    {
        let response = cluster.send_control_request(request);
        let Response::Operations(OperationResponse::Locations(table)) = response else { panic!("{response:?}") };
        assert_eq!(table.urls.len(), expected_count);
    }
}

/// The lost entries may have ended each of them. Only an import has a cleanup, and that deletes no file.
#[test]
fn recovery_of_the_metadata_shard_ends_its_unfinished_operations() {
    let mut cluster = Cluster::elect_first_leader();
    for kind in [OperationKind::Import, OperationKind::Backup, OperationKind::Export, OperationKind::BackupPrune] {
        cluster.request_start(&kind.to_string(), kind);
    }
    cluster.send_control_request(ControlRequest::Cancel("export".to_owned(), OperationKind::Export));
    let coordinator = cluster.start_operation("finished");
    let finished = get_operation(cluster.coordinate(&coordinator, CoordinatorRequest::Succeed("{}".to_owned())));
    cluster.run_for(Duration::from_secs(1), |_, _, _| true);
    let [image, ..] = cluster.copy_disks();
    recover_cluster(&mut cluster, &[image, DiskImage::default(), DiskImage::default()]);

    let mut read_operation = |id: &str| get_operation(cluster.send_control_request(ControlRequest::Get(id.to_owned())));
    assert_eq!(read_operation("finished"), finished);
    let import = read_operation("import");
    assert!(matches!(import.state, OperationState::Aborting(_)) && import.is_committed, "{import:?}");
    for operation in ["backup", "export", "backup_prune"].map(read_operation) {
        assert!(
            matches!(operation.state, OperationState::Ended(_)) && operation.is_ended_by_recovery(),
            "{operation:?}"
        );
    }
}

#[test]
fn restore_and_import_exclude_each_other() {
    let mut cluster = Cluster::elect_first_leader();
    let coordinator = get_coordinator(cluster.request_start("first", OperationKind::Import));
    assert_conflict(cluster.begin_restore(ShardId::METADATA));
    cluster.send_control_request(ControlRequest::Cancel("first".to_owned(), OperationKind::Import));
    let response = cluster.begin_restore(ShardId::METADATA);
    assert!(matches!(response, Response::Error(RequestError::Busy { .. })), "{response:?}");
    cluster.coordinate(&coordinator, CoordinatorRequest::FinishAbort(None));
    assert_eq!(cluster.begin_restore(ShardId::METADATA), Response::Done);
    assert_eq!(
        cluster.request_start("second", OperationKind::Import),
        Response::Error(RequestError::RestoreIncomplete)
    );

    // After a recovery, only a data shard may know of the restore.
    assert_eq!(cluster.begin_restore(ShardId(1)), Response::Done);
    let part = InstallationPart { installation_id: 1, first_index: 0, content: PartContent::Close };
    let response = cluster.call_shard(ShardId(1), ShardRequest::Records(RecordRequest::Install(part)));
    assert!(matches!(response, Response::Records(_)), "{response:?}");
}

#[test]
fn restore_stores_no_catalog_value_that_does_not_decode() {
    let mut cluster = Cluster::elect_first_leader();
    cluster.begin_restore(ShardId::METADATA);
    // The key spaces of definitions, jobs, the counter, submissions, the migration, sources, the retention, writers and feeds.
    for space in [8, 10, 12, 32, 35, 38, 41, 80, 155] {
        let entry = CatalogEntry { key: vec![space].into(), value: vec![0xff].into() };
        let response = cluster.send_restore_request(ShardId::METADATA, RestoreRequest::LoadCatalog(vec![entry]));
        let is_refused =
            matches!(&response, Response::Error(RequestError::Invalid(text)) if !text.contains("not a catalog key"));
        assert!(is_refused, "key space {space}: {response:?}");
    }
}

/// The backup would take the loaded history for a part of its cut.
#[test]
fn restore_of_jobs_waits_on_each_shard_until_a_backup_has_read_the_jobs() {
    let mut cluster = Cluster::elect_first_leader();
    let settings = CutSettings { clock: 1, start_timeout: CUT_START_TIMEOUT_MAX, timeout: CUT_TIMEOUT_MAX };
    for shard in [ShardId::METADATA, ShardId(1)] {
        cluster.call_cut(shard, CutRequest::Open(settings, CutScope::RecordsAndJobs, Default::default()));
        cluster.call_cut(shard, CutRequest::Start);
        let response = cluster.begin_restore(shard);
        assert!(format!("{response:?}").contains("a backup is reading the jobs"), "shard {shard}: {response:?}");
        cluster.call_cut(shard, CutRequest::ReleaseJobs);
        assert_eq!(cluster.begin_restore(shard), Response::Done);
    }
}

//! A recovery loses writes of a cut that an export or a backup has begun to read, or its client dies.

use meshvm_protocol::{
    CUT_TIMEOUT_MAX, CutId, CutOpener, CutRequest, CutScope, OperationRequest, OperationResponse, RequestError,
};

use super::lost_disks::recover_cluster;
use super::requests::build_record;
use super::*;

const SHARD: ShardId = ShardId(1);

impl Cluster {
    /// Returns whether the cut can be read.
    fn run_cut_round(&mut self, opener: &mut CutOpener) -> bool {
        let statuses = [ShardId::METADATA, SHARD].map(|shard| match self.call_cut(shard, opener.request.clone()) {
            Response::Operations(OperationResponse::CutStatus(status)) => status,
            response => panic!("{:?} returned {response:?}", opener.request),
        });
        opener.finish_round(&statuses)
    }
}

#[test]
fn closing_a_series_closes_all_its_attempts_and_no_other_cut() {
    let mut cluster = Cluster::elect_first_leader();
    let mut call_cut = |id, request| match cluster
        .call_shard(SHARD, ShardRequest::Operations(OperationRequest::Cut(CutId(id), request)))
    {
        Response::Operations(OperationResponse::CutStatus(status)) => status,
        response => panic!("cut {id} returned {response:?}"),
    };
    let ids = [(7 << 64) + 1, (7 << 64) + 2, (8 << 64) + 1];
    for id in ids {
        let mut opener = CutOpener::new(CutId(id), CutScope::Records, CUT_TIMEOUT_MAX);
        while !opener.finish_round(&[call_cut(id, opener.request.clone())]) {}
    }
    call_cut(7 << 64, CutRequest::CloseSeries);
    assert_eq!(ids.map(|id| call_cut(id, CutRequest::Renew).is_open), [false, false, true]);
}

/// The shard would serve the cut without the record, beside what the backup has read before the recovery. The surviving
/// disk has the open cut, or a delayed request opens it again.
#[test]
fn cut_from_before_a_recovery_cannot_be_read() {
    for has_surviving_disk in [true, false] {
        let mut cluster = Cluster::elect_first_leader();
        let mut opener = CutOpener::new(CutId(1), CutScope::RecordsAndJobs, CUT_TIMEOUT_MAX);
        cluster.run_cut_round(&mut opener);
        let open_request = opener.request.clone();
        cluster.import_record("p", "first", 1);
        cluster.run_cut_round(&mut opener);
        let mut images: [DiskImage; 3] = Default::default();
        if has_surviving_disk {
            images[0] = cluster.copy_disks()[0].clone();
        }
        while !cluster.run_cut_round(&mut opener) {}
        assert_eq!(cluster.read_cut(SHARD), [build_record("p", "first", 1)]);

        recover_cluster(&mut cluster, &images);
        cluster.call_cut(SHARD, open_request);
        cluster.call_cut(SHARD, CutRequest::Start);
        let read = CutRequest::Read { partition_prefix: String::new(), start_after: None, limit: None };
        let expected = Response::Error(RequestError::CutClosed(SHARD));
        assert_eq!(cluster.call_cut(SHARD, read), expected, "has_surviving_disk is {has_surviving_disk}");

        let mut opener = CutOpener::new(CutId(1), CutScope::RecordsAndJobs, CUT_TIMEOUT_MAX);
        while !cluster.run_cut_round(&mut opener) {}
        assert_eq!(cluster.read_cut(SHARD).len(), usize::from(has_surviving_disk));
    }
}

#[test]
fn cut_expires_across_changes_of_the_leader_unless_it_is_renewed() {
    for is_renewed in [true, false] {
        let mut cluster = Cluster::elect_first_leader();
        let mut opener = CutOpener::new(CutId(1), CutScope::RecordsAndJobs, Duration::from_secs(10));
        while !cluster.run_cut_round(&mut opener) {}
        let renew_cut = |cluster: &mut Cluster| match cluster.call_cut(SHARD, CutRequest::Renew) {
            Response::Operations(OperationResponse::CutStatus(status)) => status.is_open,
            response => panic!("Renew returned {response:?}"),
        };
        for _ in 0..8 {
            cluster.cut_power(&[cluster.find_leader(SHARD).unwrap()]);
            cluster.run_connected();
            if is_renewed {
                renew_cut(&mut cluster);
            }
            cluster.run_for(10 * STEP_DURATION, |_, _, _| true);
        }
        assert_eq!(renew_cut(&mut cluster), is_renewed);
    }
}

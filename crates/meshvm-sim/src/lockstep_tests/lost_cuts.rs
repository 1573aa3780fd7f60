//! A recovery loses writes of a cut that an export or a backup has begun to read.

use meshvm_protocol::{CUT_TIMEOUT_MAX, CutId, CutOpener, CutRequest, CutScope, OperationResponse, RequestError};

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

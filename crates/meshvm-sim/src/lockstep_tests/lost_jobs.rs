//! A rollback loses a job whose number a client still has.

use meshvm_protocol::{Call, CatalogRequest, CatalogResponse, JobDefinition, JobNumber, JobRequest, JobResponse};

use super::*;

const HOME: ShardId = ShardId(1);

impl Cluster {
    fn build_call(&self, job: JobNumber) -> Call {
        let launch = self.build_launch(HOME, "def main(value):\n    return value\n", &1.into());
        let ShardRequest::Jobs(JobRequest::Launch { definition, mut launches, .. }) = launch else { unreachable!() };
        Call { job, launch: launches.remove(0), definition, searched_indexes: None, history: None }
    }

    fn send_call(&mut self, call: &Call) -> Response {
        self.call_shard(HOME, ShardRequest::Jobs(JobRequest::Call(Box::new(call.clone()))))
    }

    fn create_job(&mut self, name: &str) -> JobNumber {
        let definition: JobDefinition = self.build_call(JobNumber(0)).definition.unwrap();
        let request = CatalogRequest::CreateJob { name: name.to_owned(), definition, created_at_ms: 0 };
        match self.call_shard(ShardId::METADATA, ShardRequest::Catalog(request)) {
            Response::Catalog(CatalogResponse::Job(job)) => job.number,
            response => panic!("CreateJob returned {response:?}"),
        }
    }

    fn roll_back_disks(&mut self, images: &[DiskImage; 3]) {
        ALL_NODES.into_iter().for_each(|id| self.restart_from_copy(id, images));
        self.run_for(Duration::from_secs(5), |_, _, _| true);
    }
}

#[test]
fn no_job_gets_the_number_of_one_that_a_rollback_has_lost() {
    let mut cluster = Cluster::initialize(1, Config::default());
    let (mut images, mut numbers) = (cluster.copy_disks(), std::collections::BTreeSet::new());
    for rollback_index in 0..4 {
        let [first, second] = ["first", "second"].map(|name| cluster.create_job(&format!("{name}{rollback_index}")));
        assert_eq!(second.0, first.0 + 1, "only the first job of a history skips numbers");
        assert!(numbers.insert(first) && numbers.insert(second), "{first} or {second} is in {numbers:?}");
        // The last rollback returns to a history that has skipped numbers itself.
        if rollback_index == 1 {
            images = cluster.copy_disks();
            numbers.insert(cluster.create_job("third"));
        }
        cluster.roll_back_disks(&images);
    }
}

#[test]
fn call_launches_again_after_a_rollback_only_once_its_client_has_confirmed_the_job() {
    let mut cluster = Cluster::initialize(1, Config::default());
    let images = cluster.copy_disks();
    let job = cluster.create_job("service");
    let mut call = cluster.build_call(job);
    for _ in 0..2 {
        let response = cluster.send_call(&call);
        assert!(matches!(response, Response::Jobs(JobResponse::Results(..))), "{response:?}");
        cluster.roll_back_disks(&images);
        let response = cluster.send_call(&call);
        let Response::Jobs(JobResponse::UnknownJob { history: history @ Some(_) }) = response else {
            panic!("the call of a lost job returned {response:?}")
        };
        assert_eq!(cluster.list_temporary_keys(), []);
        call.history = history;
    }
}

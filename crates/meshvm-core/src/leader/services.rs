//! What the leaders of one node share.

use super::finished_programs::FinishedPrograms;
use crate::flow::{CallAdmission, JobQuotas, WorkerScheduler};
use crate::locks::Contention;
use crate::placement::{Delegate, NodeLoad, RunAhead};
use crate::stop::Runtime;

#[derive(Default)]
pub(crate) struct LeaderServices {
    pub runtime: Runtime,
    pub quotas: JobQuotas,
    pub call_admission: CallAdmission,
    pub workers: WorkerScheduler,
    pub delegate: Delegate,
    pub run_ahead: RunAhead,
    pub node_load: NodeLoad,
    pub contention: Contention,
    pub finished_programs: FinishedPrograms,
}

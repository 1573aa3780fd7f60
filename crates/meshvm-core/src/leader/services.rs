//! What the leaders of one node share.

use super::finished_programs::FinishedPrograms;
use crate::flow::JobQuotas;
use crate::locks::Contention;
use crate::placement::Delegate;
use crate::stop::Runtime;

#[derive(Default)]
pub(crate) struct LeaderServices {
    pub runtime: Runtime,
    pub quotas: JobQuotas,
    pub delegate: Delegate,
    pub contention: Contention,
    pub finished_programs: FinishedPrograms,
}

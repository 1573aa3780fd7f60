//! The jobs that a client has called.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use meshvm_protocol::{JobDefinition, JobNumber};
use rand::Rng;
use tokio::sync::OnceCell;
use tokio::time::Instant;
use twox_hash::XxHash3_128;

use crate::environment::Random;

/// The number of jobs whose definition a client keeps.
const TARGET_COUNT_MAX: usize = 64;
/// How often a call checks that a recovery or a restore has not removed its job from the catalog.
pub(crate) const CONFIRMATION_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct Target {
    pub job: JobNumber,
    pub definition: JobDefinition,
    pub next_confirmation: Mutex<Instant>,
}

impl Target {
    /// Returns true once per `CONFIRMATION_INTERVAL`.
    pub(crate) fn begin_confirmation(&self) -> bool {
        let (mut next_confirmation, now) = (self.next_confirmation.lock().unwrap(), Instant::now());
        let is_due = now >= *next_confirmation;
        if is_due {
            *next_confirmation = now + CONFIRMATION_INTERVAL;
        }
        is_due
    }
}

/// By the hash of `CallOptions`. Within one catalog, a job's number and definition never change, and its homes
/// refuse it once it is deleted.
#[derive(Default)]
pub(crate) struct CallTargets(Mutex<BTreeMap<u128, Arc<OnceCell<Target>>>>);

impl CallTargets {
    pub(crate) fn get_cell(&self, options: &impl serde::Serialize) -> Arc<OnceCell<Target>> {
        let key = XxHash3_128::oneshot(&postcard::to_stdvec(options).expect("the options are serializable"));
        let mut cells = self.0.lock().unwrap();
        if cells.len() >= TARGET_COUNT_MAX && !cells.contains_key(&key) {
            let evicted_key = *cells.keys().nth(Random.random_range(0..cells.len())).expect("the index is in range");
            cells.remove(&evicted_key);
        }
        cells.entry(key).or_default().clone()
    }

    pub(crate) fn remove_cell(&self, cell: &Arc<OnceCell<Target>>) {
        self.0.lock().unwrap().retain(|_, stored| !Arc::ptr_eq(stored, cell));
    }
}

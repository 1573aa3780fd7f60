//! A rolling upgrade to a release that has the next cluster version, and its checks.
//!
//! Both releases run the same code. So the checks follow what depends on the activation: a process that has handled a
//! message of the new version or has its map, and the log that such a process has written.

use std::time::Duration;

use meshvm_protocol::{INSTALLED_CLUSTER_VERSION, NodeId};

use crate::disk::DiskState;
use crate::machine::Machine;
use crate::simulation::Simulation;
use crate::violation::require;
use crate::{Scenario, Violation};

pub(crate) const NEXT_VERSION: u32 = INSTALLED_CLUSTER_VERSION + 1;
/// One of this many starts has the old release, or one of two with a disk that has lost data.
const OLD_RELEASE_PERIOD: u64 = 4;

/// What is installed on one machine.
#[derive(Clone, Copy, Default)]
pub(crate) struct Installation {
    /// Of the running process, or of the last one.
    pub(crate) is_next_release: bool,
    has_run_next_release: bool,
    /// The last process has stopped because of its release.
    pub(crate) is_outdated: bool,
}

impl Installation {
    /// Returns the installed version of a start at `now`. Where the disk refuses the old release, the operator installs
    /// the next one again.
    pub(crate) fn choose_release(
        &mut self,
        scenario: &Scenario,
        now: Duration,
        random: u64,
        has_lost_data: bool,
        format_version: u32,
    ) -> u32 {
        let period = if has_lost_data { 2 } else { OLD_RELEASE_PERIOD };
        let goes_back = now < scenario.heal_time && (random >> 32).is_multiple_of(period);
        let is_refused = std::mem::take(&mut self.is_outdated) || format_version == NEXT_VERSION;
        self.is_next_release = scenario.upgrade_time.is_some() && (is_refused || !goes_back);
        self.has_run_next_release |= self.is_next_release;
        INSTALLED_CLUSTER_VERSION + u32::from(self.is_next_release)
    }
}

impl DiskState {
    /// Call after the process has used something of `version`.
    pub(crate) fn record_version_use(&mut self, version: u32, installation: &Installation) {
        if version == NEXT_VERSION {
            self.image.next_version_start.get_or_insert(self.image.get_log_end());
            if !installation.is_next_release || self.image.format_version != NEXT_VERSION {
                self.report_misuse("the old release has data of the next version, or could open it".to_owned());
            }
        }
    }
}

impl Machine {
    /// A follower with the old release can stop for a committed activation before any node has adopted that map.
    pub(crate) fn has_applied_activation(&self) -> bool {
        let map = self.get_node().and_then(|node| node.decode_applied_map().expect("an applied map is valid"));
        map.is_some_and(|map| map.activated_version == NEXT_VERSION)
    }
}

impl Simulation<'_> {
    pub(crate) fn check_message_version(&self, sender: NodeId, version: u32) -> Result<(), Violation> {
        let has_new_data = self.machines[&sender].disk.0.borrow().image.next_version_start.is_some();
        let is_valid = version == NEXT_VERSION || !has_new_data;
        require!(is_valid, NodesStayHealthy, "node {sender} has data of the next version, and sends version {version}");
        let is_valid = version < NEXT_VERSION || self.is_upgraded;
        require!(is_valid, NodesStayHealthy, "node {sender} sends version {version} before its activation");
        Ok(())
    }

    /// Call after a step of `node`.
    pub(crate) fn check_upgrade(&mut self, node: NodeId) -> Result<(), Violation> {
        let is_prepared = |node| self.machines[&node].disk.0.borrow().image.format_version == NEXT_VERSION;
        if self.is_upgraded || !is_prepared(node) {
            return Ok(());
        }
        let map = self.context.latest_map.borrow();
        // A late request can meet a node that has joined after the client's check.
        let mut founders = self.context.map.members.keys().filter(|founder| map.members.contains_key(founder));
        let old_node = founders.find(|founder| !self.machines[founder].installation.has_run_next_release);
        require!(old_node.is_none(), CommandsKeepPromises, "node {node} cannot go back, though {old_node:?} is old");
        if map.activated_version == NEXT_VERSION {
            let may_go_back = |&&node: &&NodeId| {
                self.machines.get(&node).is_none_or(|machine| !machine.has_lost_data && !is_prepared(node))
            };
            let old_node = map.members.keys().find(may_go_back);
            require!(old_node.is_none(), CommandsKeepPromises, "{old_node:?} can go back after the activation");
            self.is_upgraded = true;
            self.count_event("upgrades");
        }
        Ok(())
    }
}

//! What a backup, a restore, a recovery and the deletion of a job do to each key space.
//!
//! The `match` in [`Space::get_policy`] is exhaustive, so a new key space compiles only once all four are decided. The code
//! that carries them out takes its lists from here.

use meshvm_protocol::JobNumber;

use super::keys::{Key, Space, extend};

/// The parts of a data shard's jobs in a backup. `JobCursor::section_index` is the discriminant, so variants are only appended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum HomeSection {
    UnfinishedPrograms,
    Results,
    AbandonedPrograms,
    ProgramIds,
    History,
    RetryOrigins,
    IncompleteJobs,
    ChildResults,
    RestoredChildren,
    CombinedValues,
    StartDeadlines,
    IdBlocks,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Backup {
    Omitted,
    /// The records of the cut.
    Records,
    /// Each key of the metadata shard is a `JobEntry::Catalog`.
    Catalog,
    Home(HomeSection),
    /// The states of the running programs are rebuilt from it.
    RunningStates,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Restore {
    /// The cluster keeps its own keys, and gets none from the backup.
    Untouched,
    /// The loads of other key spaces, or the launches of the unfinished programs, write it.
    Derived,
    /// Every restore replaces the keys that the backup has.
    Overwritten,
    /// A restore of jobs loads it. An abandoned restore deletes it with a partial catalog.
    WithJobs,
    /// Like `WithJobs`. A restore of only records also loads it for the jobs that a recovery has abandoned.
    Reloaded,
    /// A restore of jobs adds the keys that the cluster lacks, and no restore deletes one.
    Setting,
    /// Every restore adds what the cluster lacks, and neither replaces nor deletes a later state. It guards against repeats.
    Merged,
    /// Each phase of a restore deletes all keys.
    Deleted,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Recovery {
    /// It stays, and starts no work. A restarted shard may lack its last changes.
    Kept,
    /// `RecoveryStep::AbandonPrograms` deletes all keys.
    DeletedWithPrograms,
    /// `RecoveryStep::DropLocks` deletes all keys.
    DeletedWithLocks,
    /// The keys of the abandoned programs are deleted one by one, or collected later.
    Released,
    /// It stays, but names its incarnation, and a reader in a later one treats it as closed.
    Fenced,
    /// A restart of the metadata shard ends the unfinished operations (see `end_recovered_operations`).
    Ended,
    /// A restart of the metadata shard turns the setting off, because an outdated one could delete data.
    Disabled,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Purge {
    /// It outlives all jobs.
    Kept,
    /// It is deleted when its program, cut, feed or operation ends.
    Temporary,
    /// Its keys start with the job's number, and the data shards delete that prefix.
    HomePrefix,
    /// The same on the metadata shard.
    CatalogPrefix,
    /// The same on all shards.
    AllPrefixes,
    /// The deletion of a job removes its keys, but not by a prefix.
    Individual,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Policy {
    pub backup: Backup,
    pub restore: Restore,
    pub recovery: Recovery,
    pub purge: Purge,
}

impl Space {
    #[rustfmt::skip]
    pub(crate) fn get_policy(self) -> Policy {
        use Backup::{Catalog, Home, Omitted, Records, RunningStates};
        use HomeSection as Section;
        use Purge::{AllPrefixes, CatalogPrefix, HomePrefix, Individual, Temporary};
        use Recovery::{DeletedWithLocks, DeletedWithPrograms, Disabled, Ended, Fenced, Kept, Released};
        use Restore::{Deleted, Derived, Merged, Overwritten, Reloaded, Setting, Untouched, WithJobs};
        let (backup, restore, recovery, purge) = match self {
            // Records and their writers.
            Self::Record =>             (Records,                           Overwritten, Kept,                Purge::Kept),
            Self::Import =>             (Omitted,                           Deleted,     Fenced,              Purge::Kept),
            Self::Installation =>       (Omitted,                           Untouched,   Kept,                Purge::Kept),
            Self::Writer =>             (Catalog,                           Merged,      Kept,                Purge::Kept),
            // Unfinished programs.
            Self::ProgramId =>          (Home(Section::UnfinishedPrograms), Derived,     DeletedWithPrograms, Temporary),
            Self::LaunchInput =>        (Home(Section::UnfinishedPrograms), Derived,     Released,            Individual),
            Self::Link =>               (RunningStates,                     Untouched,   Released,            Temporary),
            Self::Fork =>               (RunningStates,                     Derived,     Released,            Temporary),
            Self::ParkedState =>        (RunningStates,                     Derived,     Released,            Temporary),
            Self::Attempt =>            (Omitted,                           Untouched,   DeletedWithPrograms, Temporary),
            Self::Footprint =>          (Omitted,                           Untouched,   DeletedWithLocks,    Temporary),
            Self::RestoredState =>      (Home(Section::RestoredChildren),   WithJobs,    Kept,                HomePrefix),
            Self::StartDeadline =>      (Home(Section::StartDeadlines),     WithJobs,    Kept,                HomePrefix),
            Self::HasStartDeadlines =>  (Omitted,                           Derived,     Kept,                HomePrefix),
            // Jobs at their homes.
            Self::InputHash =>          (Home(Section::AbandonedPrograms),  Reloaded,    Kept,                HomePrefix),
            Self::Result =>             (Home(Section::Results),            Reloaded,    Kept,                HomePrefix),
            Self::RetainedInput =>      (Home(Section::Results),            Reloaded,    Kept,                HomePrefix),
            Self::ChildResult =>        (Home(Section::ChildResults),       Reloaded,    Kept,                HomePrefix),
            Self::CombinedValue =>      (Home(Section::CombinedValues),     Reloaded,    Kept,                HomePrefix),
            Self::ShardIdBlock =>       (Home(Section::IdBlocks),           Reloaded,    Kept,                HomePrefix),
            Self::RetryOrigin =>        (Home(Section::RetryOrigins),       Reloaded,    Kept,                HomePrefix),
            Self::LaunchCount =>        (Omitted,                           Untouched,   Kept,                HomePrefix),
            Self::RetainsInputs =>      (Omitted,                           Derived,     Kept,                HomePrefix),
            Self::Combines =>           (Omitted,                           Derived,     Kept,                HomePrefix),
            Self::RestoredResultTime => (Omitted,                           Derived,     Kept,                HomePrefix),
            Self::ReloadedResult =>     (Omitted,                           Derived,     Kept,                HomePrefix),
            Self::FinishedJob =>        (Omitted,                           Derived,     Kept,                Individual),
            // The history. A restore of only records marks a job whose history is lost as incomplete.
            Self::History =>            (Home(Section::History),            WithJobs,    Kept,                Individual),
            Self::HistorySpan =>        (Omitted,                           Derived,     Kept,                Individual),
            Self::ProgramIdBlock =>     (Home(Section::ProgramIds),         WithJobs,    Kept,                HomePrefix),
            Self::IncompleteHistory =>  (Home(Section::IncompleteJobs),     WithJobs,    Kept,                Purge::Kept),
            Self::UndoPlan =>           (Omitted,                           Untouched,   Kept,                HomePrefix),
            // The catalog.
            Self::Catalog =>            (Catalog,                           WithJobs,    Kept,                Purge::Kept),
            Self::JobCounter =>         (Catalog,                           WithJobs,    Kept,                Purge::Kept),
            Self::JobDefinition =>      (Catalog,                           WithJobs,    Kept,                AllPrefixes),
            Self::JobSource =>          (Catalog,                           WithJobs,    Kept,                CatalogPrefix),
            Self::Submission =>         (Catalog,                           WithJobs,    Kept,                CatalogPrefix),
            Self::IdBlock =>            (Catalog,                           WithJobs,    Kept,                CatalogPrefix),
            Self::UnreleasedJob =>      (Catalog,                           WithJobs,    Kept,                Individual),
            Self::UndeletedJob =>       (Catalog,                           WithJobs,    Kept,                Individual),
            Self::DeletedJob =>         (Catalog,                           WithJobs,    Kept,                Purge::Kept),
            Self::LatestClaim =>        (Catalog,                           WithJobs,    Kept,                Purge::Kept),
            Self::Fingerprint =>        (Catalog,                           WithJobs,    Kept,                Purge::Kept),
            Self::CatalogMigration =>   (Catalog,                           WithJobs,    Kept,                Purge::Kept),
            // The retention of the backup could delete the jobs that the cluster's own setting keeps.
            Self::Retention =>          (Catalog,                           Setting,     Disabled,            Purge::Kept),
            // The age of a restored job starts again.
            Self::RetentionClock =>     (Omitted,                           Untouched,   Kept,                Purge::Kept),
            Self::JobAge =>             (Omitted,                           Untouched,   Kept,                CatalogPrefix),
            // What belongs to one cluster. A removed location may return in a recovery, which revokes all named tokens.
            Self::CatalogId =>          (Omitted,                           Untouched,   Kept,                Purge::Kept),
            Self::Locations =>          (Omitted,                           Untouched,   Kept,                Purge::Kept),
            Self::Restore =>            (Omitted,                           Derived,     Fenced,              Purge::Kept),
            // Cuts.
            Self::Cuts =>               (Omitted,                           Untouched,   Fenced,              Purge::Kept),
            Self::BeforeImage =>        (Omitted,                           Untouched,   Fenced,              Temporary),
            Self::CutTransfer =>        (RunningStates,                     Untouched,   Fenced,              Temporary),
            // Operations. A backup has only finished ones, so a restored cluster resumes none.
            Self::Operation =>          (Catalog,                           Merged,      Ended,               Purge::Kept),
            Self::OperationOrder =>     (Omitted,                           Derived,     Kept,                Purge::Kept),
            Self::ActiveOperation =>    (Omitted,                           Untouched,   Ended,               Temporary),
            Self::StepOutput =>         (Omitted,                           Untouched,   Ended,               Temporary),
            // Feeds. Each restore and recovery raises their generation, which restarts them.
            Self::FeedDefinition =>     (Catalog,                           Setting,     Kept,                Purge::Kept),
            Self::FeedTable =>          (Omitted,                           Derived,     Fenced,              Purge::Kept),
            Self::ShardFeeds =>         (Omitted,                           Derived,     Fenced,              Purge::Kept),
            Self::FeedData =>           (Omitted,                           Derived,     Fenced,              Temporary),
        };
        Policy { backup, restore, recovery, purge }
    }

    pub(crate) fn from_key(key: &[u8]) -> Option<Self> {
        Self::from_repr(*key.first()?)
    }
}

/// Yields all key spaces, in key order.
fn iter_spaces() -> impl Iterator<Item = Space> {
    (0..=u8::MAX).filter_map(Space::from_repr)
}

/// Yields, in key order, the prefixes of the key spaces whose policy `is_selected`.
pub(crate) fn iter_prefixes(is_selected: impl Fn(Policy) -> bool) -> impl Iterator<Item = Key> {
    iter_spaces().filter(move |space| is_selected(space.get_policy())).map(|space| Key::from_slice(&[space as u8]))
}

/// Yields, in key order, the prefixes of the keys of `job` that have the policy `purge` or `Purge::AllPrefixes`.
pub(crate) fn iter_job_prefixes(job: JobNumber, purge: Purge) -> impl Iterator<Item = Key> {
    iter_prefixes(move |policy| [purge, Purge::AllPrefixes].contains(&policy.purge))
        .map(move |prefix| extend(&prefix, &job.0.to_be_bytes()))
}

/// Whether a key of the metadata shard belongs in a backup.
pub(crate) fn is_catalog_data(key: &[u8]) -> bool {
    Space::from_key(key).is_some_and(|space| space.get_policy().backup == Backup::Catalog)
}

/// Returns the sections of a data shard, in their order.
pub(crate) fn list_home_sections() -> Vec<HomeSection> {
    let get_section =
        |space: Space| if let Backup::Home(section) = space.get_policy().backup { Some(section) } else { None };
    Vec::from_iter(std::collections::BTreeSet::from_iter(iter_spaces().filter_map(get_section)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn restore_loads_exactly_the_key_spaces_of_a_backup() {
        for space in iter_spaces() {
            let Policy { backup, restore, .. } = space.get_policy();
            let is_loaded = !matches!(restore, Restore::Untouched | Restore::Derived | Restore::Deleted);
            match backup {
                Backup::Omitted | Backup::RunningStates => assert!(!is_loaded, "no backup has {space:?}"),
                _ => assert!(is_loaded || restore == Restore::Derived, "no restore loads {space:?}"),
            }
        }
    }

    /// Nodes of two releases can serve the pages of one backup.
    #[test]
    fn index_of_each_section_is_its_discriminant() {
        let sections = list_home_sections();
        assert!(sections.iter().enumerate().all(|(index, &section)| section as usize == index), "{sections:?}");
    }
}

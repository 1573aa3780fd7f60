//! A shard's part in consistent cuts (see `meshvm_protocol::CutRequest`).
//!
//! Once the shard's clock has reached an open cut, the first change of each record logs its before-image. The cut is
//! the records overlaid with those images. An atomic program is in the cut if its home decided it below the cut's
//! clock, even if the decision arrives here later. The clock, the open cuts and the images are in the replicated
//! table, so a new leader continues them, unless a recovery has intervened.

use std::ops::ControlFlow;
use std::time::Duration;

use meshvm_protocol::{
    CLUSTER_VERSION_5, CUT_COPY_BYTES_MAX, CUT_START_TIMEOUT_MAX, CUT_TIMEOUT_MAX, CutId, CutScope, CutSettings,
    Incarnation, ShardId,
};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::before_images::{KEY_OVERHEAD_BYTES, collect_before_images, patch_before_images};
use super::{Proposal, Tail};
use crate::codec::{decode, decode_next, encode};
use crate::context::Context;
use crate::error::{Result, create_busy_error};
use crate::io::Timestamp;
use crate::leader::failure::{Failure, create_invalid_failure};
use crate::locks::Footprint;
use crate::state::{Command, Shard};
use crate::store::{Key, Memtable, keys};

const OPEN_CUT_COUNT_MAX: usize = 16;
/// A client may advance the clock by at most this, so that it cannot exhaust the clock by mistake.
const CLOCK_STEP_MAX: u32 = 1 << 16;
/// The number of before-images of closed cuts that one tick deletes.
const DELETION_COUNT_MAX: usize = 4096;
/// How often per timeout a leader logs the silence of a cut that it has inherited.
const SILENCE_UPDATE_COUNT: u32 = 30;

#[derive(Serialize, Deserialize)]
struct OpenCut {
    id: CutId,
    settings: CutSettings,
    /// The scopes are stored after `Cuts`, because format version 1 has none.
    #[serde(skip)]
    scope: CutScope,
    /// A new leader restarts the timeout of the start.
    #[serde(skip)]
    opened_at: Timestamp,
    #[serde(skip)]
    renewed_at: Timestamp,
    /// Until this leader gets a request for the cut: how long the leaders after the last request had none, up to `renewed_at`.
    /// From version 5 on, it is stored after the incarnation.
    #[serde(skip)]
    inherited_silence: Option<Duration>,
    /// The last request was `CutRequest::RenewStalled`.
    #[serde(skip)]
    is_stalled: bool,
    /// Above the index of every entry below the cut. `None` until this leader has seen all of those applied.
    #[serde(skip)]
    end_index: Option<u64>,
}

/// Includes the uncommitted tail.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Cuts {
    pub clock: u32,
    open_cuts: Vec<OpenCut>,
    /// That of the shard. It is stored after the scopes, because format versions before 4 have none.
    #[serde(skip)]
    incarnation: Incarnation,
    /// The before-images from this key on may belong to closed cuts.
    #[serde(skip)]
    deletion_cursor: Option<Key>,
    /// What pages count for all keys that this leader has inserted after a cut.
    #[serde(skip)]
    pub inserted_bytes: usize,
}

impl Cuts {
    pub(crate) fn load(shard: &Shard, now: Timestamp) -> Result<Self> {
        let incarnation = shard.ledger.incarnation;
        let Some(mut stored) = shard.table.read().get_inline(&keys::encode_cuts())? else {
            return Ok(Self { incarnation, ..Self::default() });
        };
        let deletion_cursor = Some(keys::get_before_image_prefix());
        let mut cuts = Self { incarnation, deletion_cursor, ..decode_next(&mut stored)? };
        for cut in &mut cuts.open_cuts {
            (cut.opened_at, cut.renewed_at) = (now, now);
            if !stored.is_empty() {
                cut.scope = decode_next(&mut stored)?;
            }
        }
        // A recovery loses writes and drops programs without before-images.
        let stored_incarnation = if stored.is_empty() { Incarnation::default() } else { decode_next(&mut stored)? };
        for cut in &mut cuts.open_cuts {
            cut.inherited_silence = Some(if stored.is_empty() { Duration::ZERO } else { decode_next(&mut stored)? });
        }
        if stored_incarnation != incarnation {
            cuts.open_cuts.clear();
        }
        Ok(cuts)
    }

    /// Counts the open cuts, and one for all closed cuts whose before-images are not deleted yet.
    pub(crate) fn count_stored(&self) -> usize {
        self.open_cuts.len() + usize::from(self.deletion_cursor.is_some())
    }

    /// Whether other shards may have passed a cut that this one has not reached. What a client starts now may follow
    /// from something after that cut, so it must not be in the cut.
    pub(crate) fn is_starting(&self) -> bool {
        self.open_cuts.iter().any(|cut| cut.settings.clock > self.clock)
    }

    /// Returns the distinct clocks of the open cuts that the shard has reached. Cuts with one clock share images.
    fn list_started_clocks(&self) -> SmallVec<[u32; 4]> {
        self.list_clocks(|_| true)
    }

    /// The same for the cuts that include jobs.
    pub(crate) fn list_job_clocks(&self) -> SmallVec<[u32; 4]> {
        self.list_clocks(|cut| cut.scope == CutScope::RecordsAndJobs)
    }

    fn list_clocks(&self, is_selected: impl Fn(&&OpenCut) -> bool) -> SmallVec<[u32; 4]> {
        let mut clocks: SmallVec<_> = self
            .open_cuts
            .iter()
            .filter(is_selected)
            .map(|cut| cut.settings.clock)
            .filter(|&clock| clock <= self.clock)
            .collect();
        clocks.dedup();
        clocks
    }

    /// Returns the started clocks of the cuts that lack a decision at `decision_clock`, and of those that have it.
    fn split_started_clocks(&self, decision_clock: u32) -> (Vec<u32>, Vec<u32>) {
        self.list_started_clocks().into_iter().partition(|&clock| clock <= decision_clock)
    }

    /// Whether an open cut includes jobs, even if the shard has not reached it.
    pub(crate) fn includes_jobs(&self) -> bool {
        self.open_cuts.iter().any(|cut| cut.scope == CutScope::RecordsAndJobs)
    }

    /// A backup may still rebuild states from the links of the entries below this index.
    pub(crate) fn get_pinned_link_end(&self) -> u64 {
        let job_cuts = self.open_cuts.iter().filter(|cut| cut.scope == CutScope::RecordsAndJobs);
        job_cuts.map(|cut| cut.end_index.unwrap_or(u64::MAX)).max().unwrap_or(0)
    }

    /// Returns the clock without the uncommitted tail.
    pub(crate) fn read_committed_clock(shard: &Shard) -> Result<u32> {
        let stored = shard.table.read().get_inline(&keys::encode_cuts())?.map(decode::<Self>).transpose()?;
        Ok(stored.map_or(0, |cuts| cuts.clock))
    }

    fn record_end_indexes(&mut self, shard: &Shard) -> Result<()> {
        for cut in self.open_cuts.iter_mut().filter(|cut| cut.end_index.is_none()) {
            if Self::read_committed_clock(shard)? >= cut.settings.clock {
                cut.end_index = Some(shard.applied.index + 1);
            }
        }
        Ok(())
    }

    /// Returns whether the silence of an inherited cut has grown. Unless that is logged, each new leader would restart the timeout.
    fn update_silences(&mut self, now: Timestamp) -> bool {
        let mut has_changed = false;
        for OpenCut { settings, renewed_at, inherited_silence, .. } in &mut self.open_cuts {
            if let Some(silence) = inherited_silence
                && now - *renewed_at >= settings.timeout / SILENCE_UPDATE_COUNT
            {
                (*silence, *renewed_at, has_changed) = (*silence + (now - *renewed_at), now, true);
            }
        }
        has_changed
    }

    /// Fails unless another cut has room, or can replace a stalled one.
    pub(crate) fn check_capacity(&self) -> Result<(), Failure> {
        if self.open_cuts.len() < OPEN_CUT_COUNT_MAX || self.open_cuts.iter().any(|cut| cut.is_stalled) {
            return Ok(());
        }
        let reason = format!("{OPEN_CUT_COUNT_MAX} exports or backups are in progress, which is the limit");
        Err(Failure::Immediate(create_busy_error(reason)))
    }

    pub(crate) fn has_open_cuts(&self) -> bool {
        !self.open_cuts.is_empty()
    }

    pub(crate) fn has_readable_jobs(&self, id: CutId) -> bool {
        !self.list_clocks(|cut| cut.id == id && cut.scope == CutScope::RecordsAndJobs).is_empty()
    }
}

/// Returns the bytes of before-images that one command may have. They are in memory twice until it is committed.
pub(crate) fn get_copy_limit(context: &Context) -> usize {
    CUT_COPY_BYTES_MAX.min(context.memory.uncommitted_stops.limit / 2)
}

impl Tail {
    /// Returns the clock of the cut, if it is open.
    pub(crate) fn renew_cut(&mut self, id: CutId, is_stalled: bool, context: &Context) -> Option<u32> {
        let cut = self.cuts.open_cuts.iter_mut().find(|cut| cut.id == id)?;
        (cut.renewed_at, cut.is_stalled) = (context.now, is_stalled);
        let clock = cut.settings.clock;
        if cut.inherited_silence.take() > Some(Duration::ZERO) {
            self.propose_cuts(context);
        }
        Some(clock)
    }

    pub(crate) fn release_cut_jobs(&mut self, id: CutId, context: &Context) {
        if let Some(cut) = self.cuts.open_cuts.iter_mut().find(|cut| cut.id == id) {
            cut.scope = CutScope::Records;
            self.propose_cuts(context);
        }
    }

    pub(crate) fn close_cut(&mut self, id: CutId, context: &Context) {
        self.close_cuts(|cut| cut.id == id, context);
    }

    pub(crate) fn close_cut_series(&mut self, id: CutId, context: &Context) {
        self.close_cuts(|cut| cut.id.get_series() == id.get_series(), context);
    }

    pub(crate) fn open_cut(
        &mut self,
        id: CutId,
        settings: CutSettings,
        scope: CutScope,
        context: &mut Context,
    ) -> Result<(), Failure> {
        // Exports do not advance the clock of the metadata shard, so it may be behind by any amount.
        let clock_max =
            if self.shard == ShardId::METADATA { u32::MAX } else { self.cuts.clock.saturating_add(CLOCK_STEP_MAX) };
        if settings.clock > clock_max
            || settings.start_timeout > CUT_START_TIMEOUT_MAX
            || settings.timeout > CUT_TIMEOUT_MAX
        {
            let limits =
                CutSettings { clock: clock_max, start_timeout: CUT_START_TIMEOUT_MAX, timeout: CUT_TIMEOUT_MAX };
            return Err(create_invalid_failure(format!("{settings:?} exceed the limits {limits:?}")));
        }
        self.cuts.check_capacity()?;
        if self.cuts.open_cuts.len() >= OPEN_CUT_COUNT_MAX {
            // This order is the same on all shards.
            let stalled_cuts = self.cuts.open_cuts.iter().filter(|cut| cut.is_stalled);
            let stalled_id = stalled_cuts.min_by_key(|cut| (cut.settings.clock, cut.id.0)).map(|cut| cut.id);
            self.close_cuts(|cut| Some(cut.id) == stalled_id, context);
        }
        context.counters.cuts_opened += 1;
        self.cuts.open_cuts.push(OpenCut {
            id,
            settings,
            scope,
            opened_at: context.now,
            renewed_at: context.now,
            inherited_silence: None,
            is_stalled: false,
            end_index: None,
        });
        self.cuts.open_cuts.sort_by_key(|cut| cut.settings.clock);
        self.propose_cuts(context);
        Ok(())
    }

    fn close_cuts(&mut self, is_selected: impl Fn(&OpenCut) -> bool, context: &Context) {
        if self.cuts.open_cuts.extract_if(.., |cut| is_selected(cut)).count() > 0 {
            self.cuts.deletion_cursor = Some(keys::get_before_image_prefix());
            self.propose_cuts(context);
        }
    }

    fn propose_cuts(&mut self, context: &Context) {
        let mut writes = Memtable::default();
        let mut encoded = encode(&self.cuts);
        encoded.extend(self.cuts.open_cuts.iter().flat_map(|cut| encode(&cut.scope)));
        encoded.extend(encode(&self.cuts.incarnation));
        if context.cluster_version >= CLUSTER_VERSION_5 {
            encoded
                .extend(self.cuts.open_cuts.iter().flat_map(|cut| encode(&cut.inherited_silence.unwrap_or_default())));
        }
        writes.put(keys::encode_cuts(), encoded[..].into());
        self.append_command(Proposal { writes, ..Proposal::default() }, context, |_, writes| Command::Write(writes));
    }

    /// Advancing is always safe: a shard that has passed a cut refuses to open it.
    pub(crate) fn advance_cut_clock(&mut self, clock: u32, context: &Context) {
        if clock > self.cuts.clock {
            self.cuts.clock = clock;
            self.propose_cuts(context);
        }
    }

    /// Logs one command's worth of the before-images that writes to `keys` need, and returns whether those are all.
    #[inline]
    pub(crate) fn preserve_records<'a>(
        &mut self,
        keys: impl Iterator<Item = &'a [u8]>,
        decision_clock: Option<u32>,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<bool> {
        Ok(!self.cuts.has_open_cuts()
            || self.log_record_images(keys, decision_clock, get_copy_limit(context), shard, context)?)
    }

    /// The same for the writes of a plain stop or an import.
    #[inline]
    pub(crate) fn preserve_written_records(
        &mut self,
        writes: &Memtable,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<bool> {
        Ok(!self.cuts.has_open_cuts()
            || self.preserve_records(writes.iter_from(&[]).map(|(key, _)| key), None, shard, context)?)
    }

    pub(super) fn log_record_images<'a>(
        &mut self,
        keys: impl Iterator<Item = &'a [u8]>,
        decision_clock: Option<u32>,
        bytes_max: usize,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<bool> {
        let clocks = self.cuts.split_started_clocks(decision_clock.unwrap_or(self.cuts.clock)).0;
        let (images, is_complete) = collect_before_images(&self.proposals.read(shard), keys, &clocks, bytes_max)?;
        self.propose_before_images(images, context);
        Ok(is_complete)
    }

    /// Returns the writes of the command that commits `footprint`, whose home decided it at `decision_clock`.
    pub(crate) fn commit_footprint(
        &mut self,
        footprint: Footprint,
        decision_clock: u32,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<Memtable> {
        if self.cuts.open_cuts.is_empty() {
            return footprint.into_writes(&self.proposals.read(shard));
        }
        let later_cuts = &self.cuts.split_started_clocks(decision_clock).1;
        let mut patches = patch_before_images(&self.proposals.read(shard), &footprint, later_cuts)?;
        if let Some(patches) = &mut patches {
            self.add_feed_corrections(&footprint, later_cuts, patches, shard, context)?;
        }
        let mut writes = footprint.into_writes(&self.proposals.read(shard))?;
        match patches.filter(|patches| patches.memory_bytes() <= CUT_COPY_BYTES_MAX) {
            Some(patches) => {
                context.counters.before_images_patched += patches.len() as u64;
                writes.absorb(patches);
            }
            None => self.abort_cuts(later_cuts, context),
        }
        Ok(writes)
    }

    /// An image that is committed without the command that follows it equals its record, so it is harmless.
    pub(super) fn propose_before_images(&mut self, images: Memtable, context: &mut Context) {
        if !images.is_empty() {
            context.counters.before_images_logged += images.len() as u64;
            let insertions = images.iter_written_values().filter(|(_, image)| image.get_document() == Some(&[]));
            self.cuts.inserted_bytes += insertions.map(|(key, _)| KEY_OVERHEAD_BYTES + key.len()).sum::<usize>();
            self.append_images(images, context);
        }
    }

    fn append_images(&mut self, writes: Memtable, context: &Context) {
        let reservation = Some(context.memory.uncommitted_stops.reserve(2 * writes.memory_bytes()));
        let proposal = Proposal { writes, reservation, ..Proposal::default() };
        self.append_command(proposal, context, |_, writes| Command::Write(writes));
    }

    fn abort_cuts(&mut self, clocks: &[u32], context: &Context) {
        tracing::warn!(
            shard = %self.shard,
            "closing the cuts of exports, because one atomic program adds to too many of their records"
        );
        self.close_cuts(|cut| clocks.contains(&cut.settings.clock), context);
    }

    /// Enforces the timeouts, and deletes before-images of closed cuts.
    pub(crate) fn expire_cuts(&mut self, shard: &Shard, context: &Context) -> Result<()> {
        let now = context.now;
        self.cuts.record_end_indexes(shard)?;
        if self.cuts.update_silences(now) && context.cluster_version >= CLUSTER_VERSION_5 {
            self.propose_cuts(context);
        }
        let measure_silence = |cut: &OpenCut| cut.inherited_silence.unwrap_or_default() + (now - cut.renewed_at);
        self.close_cuts(|cut| measure_silence(cut) >= cut.settings.timeout, context);
        let overdue_cuts = self.cuts.open_cuts.iter().filter(|cut| now - cut.opened_at >= cut.settings.start_timeout);
        self.advance_cut_clock(overdue_cuts.map(|cut| cut.settings.clock).max().unwrap_or(0), context);

        let Some(first_key) = self.cuts.deletion_cursor.take_if(|_| context.memory.can_run_stop()) else {
            return Ok(());
        };
        let (open_clocks, mut deletions) = (self.cuts.list_started_clocks(), Memtable::default());
        self.proposals.read(shard).scan(&keys::get_before_image_prefix(), &first_key, |key, _| {
            let open_prefix = open_clocks
                .iter()
                .map(|&clock| keys::encode_before_image(clock, &[]))
                .find(|prefix| key.starts_with(prefix));
            // Record keys start with a byte below 0xff, so this skips all images of an open cut.
            let next_key = open_prefix.map(|prefix| keys::extend(&prefix, &[0xff]));
            self.cuts.deletion_cursor = next_key.or((deletions.len() == DELETION_COUNT_MAX).then(|| key.into()));
            if self.cuts.deletion_cursor.is_some() {
                return Ok(ControlFlow::Break(()));
            }
            deletions.delete(key.into());
            Ok(ControlFlow::Continue(()))
        })?;
        if !deletions.is_empty() {
            self.append_images(deletions, context);
        }
        Ok(())
    }
}

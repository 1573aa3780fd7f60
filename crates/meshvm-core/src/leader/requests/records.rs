//! Dispatches reads and imports.

use meshvm_protocol::{Incarnation, PartContent, RecordRequest, RecordResponse, RequestError, Response};

use super::Admission;
use crate::context::Context;
use crate::io::RequestId;
use crate::leader::Leader;
use crate::leader::failure::Failure;
use crate::leader::records::{ImportBatch, ImportedFile, import_file, open_import};
use crate::leader::tail::{StoredRestore, refuse_during_restore};
use crate::state::Shard;

pub(super) fn get_admission(request: &RecordRequest) -> Admission {
    match request {
        RecordRequest::OpenImport { .. }
        | RecordRequest::CloseImport { .. }
        | RecordRequest::FenceWriter(_)
        | RecordRequest::EstimateRecordCount
        | RecordRequest::OpenFencedImport { .. } => Admission::default(),
        RecordRequest::Import { .. }
        | RecordRequest::Merge { .. }
        | RecordRequest::ConfirmBatch { .. }
        | RecordRequest::Install(_)
        | RecordRequest::ImportFile { .. }
        | RecordRequest::ReadRecords(_) => Admission::DATA_ACCESS,
    }
}

/// A log index names the last recovery that has restarted its shard, and that voids the import's receipts.
fn refuse_recovered_import(import_id: u128, shard: &Shard) -> Result<(), Failure> {
    if Incarnation::from_import_id(import_id) < Incarnation::from_number(shard.applied.index) {
        return Err(Failure::Confirmed(RequestError::ImportLost(shard.id)));
    }
    Ok(())
}

impl Leader {
    pub(super) fn handle_record_request(
        &mut self,
        id: RequestId,
        request: RecordRequest,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<(), Failure> {
        if let RecordRequest::Import { import_id, .. }
        | RecordRequest::Merge { import_id, .. }
        | RecordRequest::ConfirmBatch { import_id, .. }
        | RecordRequest::ImportFile { import_id, .. }
        | RecordRequest::CloseImport { import_id } = request
        {
            refuse_recovered_import(import_id, shard)?;
        }
        let is_merge = matches!(request, RecordRequest::Merge { .. });
        match request {
            RecordRequest::OpenImport { nonce } => {
                refuse_during_restore(&self.tail.read(shard), StoredRestore::is_loading)?;
                open_import(id, nonce, &mut self.tail, shard, context)?
            }
            RecordRequest::FenceWriter(token) => {
                refuse_during_restore(&self.tail.read(shard), StoredRestore::is_loading)?;
                self.imports.fence_writer(id, &token, None, &mut self.tail, shard, context)?
            }
            RecordRequest::OpenFencedImport { nonce, token } => {
                refuse_during_restore(&self.tail.read(shard), StoredRestore::is_loading)?;
                self.imports.fence_writer(id, &token, Some(nonce), &mut self.tail, shard, context)?
            }
            RecordRequest::CloseImport { import_id } => {
                self.imports.close_import(id, import_id, shard, &mut self.tail, context)?
            }
            RecordRequest::Import { import_id, batch_index, known_index, records }
            | RecordRequest::Merge { import_id, batch_index, known_index, records } => {
                let batch = ImportBatch {
                    request: id,
                    import_id,
                    batch_index,
                    known_index,
                    records,
                    is_merge,
                    is_installation: false,
                    refusal_count: 0,
                };
                self.imports.handle_import(batch, &mut self.participant.locks, &mut self.tail, shard, context)?
            }
            RecordRequest::ConfirmBatch { import_id, batch_index, known_index } => {
                match self.imports.take_retained_batch(import_id, batch_index) {
                    Some(batch) => {
                        let batch = ImportBatch { request: id, known_index, ..batch };
                        self.imports.handle_import(
                            batch,
                            &mut self.participant.locks,
                            &mut self.tail,
                            shard,
                            context,
                        )?
                    }
                    None => context.respond(id, Response::Records(RecordResponse::BatchMissing)),
                }
            }
            RecordRequest::Install(part) => {
                if !matches!(part.content, PartContent::Close) {
                    refuse_during_restore(&self.tail.read(shard), StoredRestore::is_loading)?;
                }
                self.imports.install_part(id, part, &mut self.participant.locks, &mut self.tail, shard, context)?
            }
            RecordRequest::ImportFile { import_id, batches, known_index, content } => {
                let file = ImportedFile { request: id, import_id, batches, known_index, content };
                import_file(file, &self.participant.locks, &mut self.tail, shard, context)?
            }
            RecordRequest::EstimateRecordCount => {
                let record_count = shard.table.get_record_files().count_puts();
                context.respond(id, Response::Records(RecordResponse::RecordCount(record_count)))
            }
            RecordRequest::ReadRecords(query) => {
                self.reads.handle_read(id, query, &mut self.participant.locks, &mut self.tail, shard, context)?
            }
        }
        Ok(())
    }
}

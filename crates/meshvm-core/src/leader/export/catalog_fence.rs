//! A shard's part in `meshvm_protocol::FencedRequest`.

use meshvm_protocol::{CatalogId, FencedRequest, RequestError, ShardId};

use crate::codec::{decode, encode};
use crate::context::Context;
use crate::error::Result;
use crate::leader::failure::Failure;
use crate::leader::tail::{Proposal, Tail};
use crate::state::Shard;
use crate::store::{Memtable, keys};

fn read_catalog_id(tail: &Tail, shard: &Shard) -> Result<Option<CatalogId>> {
    tail.read(shard).get_inline(&keys::encode_catalog_id())?.map(decode).transpose()
}

fn store_catalog_id(id: CatalogId, tail: &mut Tail, shard: &Shard, context: &mut Context) -> Result<CatalogId> {
    let mut writes = Memtable::default();
    writes.put(keys::encode_catalog_id(), encode(&id)[..].into());
    tail.propose_writes(Proposal { writes, ..Proposal::default() }, shard, context).map(|()| id)
}

/// For the metadata shard. The id may be uncommitted.
pub(crate) fn get_or_create_catalog_id(tail: &mut Tail, shard: &Shard, context: &mut Context) -> Result<CatalogId> {
    match read_catalog_id(tail, shard)? {
        Some(id) => Ok(id),
        None => store_catalog_id(CatalogId(context.draw_random()), tail, shard, context),
    }
}

pub(crate) fn check_catalog_fence(
    fenced: &FencedRequest,
    tail: &mut Tail,
    shard: &Shard,
    context: &mut Context,
) -> Result<(), Failure> {
    if read_catalog_id(tail, shard)? == Some(fenced.catalog) {
        return Ok(());
    }
    if shard.id == ShardId::METADATA {
        return Err(Failure::Confirmed(RequestError::CatalogReplaced));
    }
    // A process belongs to one founding, so a confirmation that is later than its start is from that founding.
    if fenced.nonce != Some(context.boot_id) {
        return Err(Failure::Immediate(RequestError::UnknownCatalog { nonce: context.boot_id }));
    }
    store_catalog_id(fenced.catalog, tail, shard, context)?;
    Ok(())
}

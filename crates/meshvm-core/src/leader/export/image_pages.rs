//! Pages of a cut's before-images, which a worker lays over the pinned files of a replica.

use std::ops::ControlFlow;

use bytes::Bytes;
use meshvm_protocol::{BATCH_BYTES, CutId, ImagePage, OperationResponse, RequestError, Response};

use crate::context::Context;
use crate::io::RequestId;
use crate::leader::failure::{Failure, check_length};
use crate::leader::tail::Tail;
use crate::state::Shard;
use crate::store::keys;

/// Answers `OperationRequest::ReadImages`.
pub(crate) fn read_image_page(
    request_id: RequestId,
    cut: CutId,
    first_key: &[u8],
    tail: &mut Tail,
    shard: &Shard,
    context: &Context,
) -> Result<(), Failure> {
    check_length("first_key", first_key.len(), meshvm_sorted_files::KEY_BYTES_MAX)?;
    let clock = tail.renew_cut(cut, false, context).filter(|&clock| clock <= tail.get_cuts().clock);
    let clock = clock.ok_or(Failure::Confirmed(RequestError::CutClosed(shard.id)))?;
    let mut page = ImagePage { applied_index: shard.applied.index, images: Vec::new(), has_more: false };
    let (prefix, mut byte_count) = (keys::encode_before_image(clock, &keys::get_record_prefix()), 0);
    let (key_offset, bytes_max) = (prefix.len() - 1, BATCH_BYTES.min(context.config.page_bytes_max));
    tail.read(shard).scan(
        &prefix,
        &keys::encode_before_image(clock, first_key).max(prefix.clone()),
        |key, image| {
            page.has_more = byte_count >= bytes_max;
            if page.has_more {
                return Ok(ControlFlow::Break(()));
            }
            byte_count += size_of::<(Bytes, Bytes)>() + key.len() + image.expect_inline().len();
            page.images
                .push((Bytes::copy_from_slice(&key[key_offset..]), Bytes::copy_from_slice(image.expect_inline())));
            Ok(ControlFlow::Continue(()))
        },
    )?;
    tail.respond_after_commit(
        request_id,
        Response::Operations(OperationResponse::ImagePage(page)),
        byte_count,
        context,
    );
    Ok(())
}

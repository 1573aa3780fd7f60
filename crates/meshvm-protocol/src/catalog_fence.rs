//! Keeps the job numbers of one catalog away from the jobs of another.
//!
//! A cluster that is founded again has the id and the addresses of its predecessor, and assigns its job numbers again.

use std::cell::Cell;

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize};

use crate::ShardRequest;

/// Random for each founding of a cluster. No backup has it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CatalogId(pub u64);

/// A request that is valid only in the cluster that has `catalog`. The metadata shard of another one returns
/// `CatalogReplaced`. A data shard that has not stored `catalog` returns `UnknownCatalog`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FencedRequest {
    pub catalog: CatalogId,
    /// From `UnknownCatalog`. It states that the metadata shard has confirmed `catalog` since, so the shard stores it.
    pub nonce: Option<u64>,
    #[serde(deserialize_with = "deserialize_unnested")]
    pub request: ShardRequest,
}

/// Bounds the recursion, which a malformed frame could otherwise use to overflow the stack.
pub(crate) fn deserialize_unnested<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    deserializer: D,
) -> Result<T, D::Error> {
    thread_local!(static IS_NESTED: Cell<bool> = const { Cell::new(false) });
    if IS_NESTED.replace(true) {
        return Err(D::Error::custom("a fenced request contains another one"));
    }
    let request = T::deserialize(deserializer);
    IS_NESTED.set(false);
    request
}

impl ShardRequest {
    /// Returns the request without its `Fenced` or `InFounding`.
    pub fn strip_fence(&self) -> &Self {
        match self {
            Self::Fenced(fenced) => &fenced.request,
            Self::InFounding(_, request) => request,
            _ => self,
        }
    }

    pub fn strip_fence_mut(&mut self) -> &mut Self {
        match self {
            Self::Fenced(fenced) => &mut fenced.request,
            Self::InFounding(_, request) => request,
            _ => self,
        }
    }
}

#[test]
fn nested_fenced_request_is_malformed() {
    let add_fence =
        |request| ShardRequest::Fenced(Box::new(FencedRequest { catalog: CatalogId(1), nonce: None, request }));
    let fenced = add_fence(ShardRequest::Catalog(crate::CatalogRequest::GetRetention));
    for (request, is_valid) in [(add_fence(fenced.clone()), false), (fenced, true)] {
        let encoded = postcard::to_stdvec(&request).unwrap();
        assert_eq!(postcard::from_bytes(&encoded).ok(), is_valid.then_some(request));
    }
}

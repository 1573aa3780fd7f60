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
    deserialize_at_depth(2, deserializer)
}

/// The same for `ShardRequest::InLayout`, which may contain a fenced request.
pub(crate) fn deserialize_outer<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    deserializer: D,
) -> Result<T, D::Error> {
    deserialize_at_depth(1, deserializer)
}

fn deserialize_at_depth<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    depth: u8,
    deserializer: D,
) -> Result<T, D::Error> {
    thread_local!(static DEPTH: Cell<u8> = const { Cell::new(0) });
    if DEPTH.get() >= depth {
        return Err(D::Error::custom("a fenced request contains another one"));
    }
    let outer_depth = DEPTH.replace(depth);
    let request = T::deserialize(deserializer);
    DEPTH.set(outer_depth);
    request
}

impl ShardRequest {
    /// Returns the request as a client with `map` sends it.
    pub fn add_layout_id(self, map: &crate::ClusterMap) -> Self {
        match map.get_layout_index() {
            0 => self,
            index => {
                let (operation_nonce, founding) = (map.get_layout().operation_nonce, map.founding);
                Self::InLayout(crate::LayoutId { index, operation_nonce, founding }, Box::new(self))
            }
        }
    }

    /// Returns the request without its `InLayout`, `Fenced` or `InFounding`.
    pub fn strip_fence(&self) -> &Self {
        match self {
            Self::InLayout(_, request) => request.strip_fence(),
            Self::Fenced(fenced) => &fenced.request,
            Self::InFounding(_, request) => request,
            _ => self,
        }
    }

    pub fn strip_fence_mut(&mut self) -> &mut Self {
        match self {
            Self::InLayout(_, request) => request.strip_fence_mut(),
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
